package meridian.reference.model;

import static meridian.reference.model.Numbers.least;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.reference.model.Settlement.Execution;

/** Section 5: how an incoming order meets the resting ones, with what section 10 adds for icebergs. */
final class Matching {
    static final int MAX_MEETINGS = 1_000;
    static final int FEW_MEETINGS = 7;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final Settlement settlement;
    private final Protections protections;
    /** The icebergs that the incoming order has caused to be refilled. */
    private final Set<Order> refilled = new HashSet<>();
    /** That the incoming order has had. */
    private int meetings;

    /** How many orders the last one to enter looked at in trimming. */
    int lookedAt;

    Matching(Venue venue, Outputs outputs, Cancelling cancelling, Settlement settlement, Protections protections) {
        this.protections = protections;
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
        this.settlement = settlement;
    }

    /** For a trader's order that has been accepted or replaced. Returns how many meetings it had. */
    int enter(Order order) {
        lookedAt = cancelling.trimBeside(order, CancelReason.ReduceOnly);
        if (order.instrument.auction != null && mayCrossItsOwn(order)) {
            return enterBesideItsOwn(order);
        }
        if (order.instrument.auction != null) {
            rest(order);
            return 0;
        }
        CancelReason stopped = match(order, price -> Long.MAX_VALUE);
        if (stopped == CancelReason.MatchLimit && venue.releasing && venue.version >= 7) {
            order.unfinished = true;
        } else if (stopped != null) {
            cancelling.cancel(order, stopped);
        } else if (order.open > 0 && order.mayRest()) {
            rest(order);
        } else if (order.open > 0) {
            cancelling.cancel(order, CancelReason.Unfilled);
        }
        return meetings;
    }

    private boolean mayCrossItsOwn(Order order) {
        return venue.version >= 5
                && order.crossed() != null
                && (order.instrument.perpetual
                        ? order.position.open(Numbers.opposite(order.side)) > 0
                        : order.account.funds(order.gainedAssetId()).holds != 0);
    }

    /** Section 16. Returns the meetings that it pays for. */
    private int enterBesideItsOwn(Order order) {
        List<Order> others = order.account.sessions.stream()
                .flatMap(session -> session.ordersOn(order.instrument.id))
                .filter(other -> other != order)
                .toList();
        if (others.size() > 10_000) {
            cancelling.cancel(order, CancelReason.MatchLimit);
            return 100;
        }
        List<Order> crossed = others.stream()
                .filter(other -> !other.waits() && other.side != order.side && order.crosses(other.price))
                .sorted(Order.BY_ID)
                .toList();
        venue.countIf(!crossed.isEmpty(), Case.OWN_ORDER_CROSSED_IN_AUCTION);
        boolean allAreVoid = crossed.stream().allMatch(other -> other.voidReason(venue) != null);
        for (Order other : crossed) {
            if (other.voidReason(venue) != null) {
                venue.count(Case.VOID_OWN_ORDER_CROSSED_IN_AUCTION);
                cancelling.cancel(other, other.voidReason(venue));
            } else if (order.selfTradeRule != SelfTradeRule.CancelIncoming) {
                cancelling.cancel(other, CancelReason.SelfTrade);
            }
        }
        if (allAreVoid || order.selfTradeRule == SelfTradeRule.CancelResting) {
            rest(order);
        } else {
            cancelling.cancel(order, CancelReason.SelfTrade);
        }
        return others.size() / 100;
    }

    /**
     * Returns why a meeting cancels the incoming order, or null if none does.
     *
     * @param wanted the most that the next execution may be for, given its price
     */
    CancelReason match(Order incoming, LongUnaryOperator wanted) {
        CancelReason stopped = meet(incoming, wanted);
        protections.afterLastMeeting();
        return stopped;
    }

    private CancelReason meet(Order incoming, LongUnaryOperator wanted) {
        refilled.clear();
        meetings = 0;
        while (incoming.open > 0) {
            Order resting = incoming.crossed();
            if (resting == null || wanted.applyAsLong(resting.price) == 0) {
                break;
            }
            if (meetings == (venue.isCutShort(incoming) ? FEW_MEETINGS : MAX_MEETINGS)) {
                return CancelReason.MatchLimit;
            }
            meetings++;
            CancelReason voidReason = resting.voidReason(venue);
            if (voidReason != null) {
                venue.count(voidReason == CancelReason.MarkMoved ? Case.LAPSED_AT_MEETING : Case.VOID_AT_MEETING);
                cancelling.cancel(resting, voidReason);
            } else if (resting.account == incoming.account) {
                if (incoming.selfTradeRule != SelfTradeRule.CancelIncoming) {
                    cancelling.cancel(resting, CancelReason.SelfTrade);
                }
                if (incoming.selfTradeRule != SelfTradeRule.CancelResting) {
                    return CancelReason.SelfTrade;
                }
            } else {
                long left = resting.leftWithinLimit(resting.open, 0);
                if (left < resting.open) {
                    venue.count(Case.RESTING_ORDER_BEYOND_LIMIT);
                    cancelling.giveWay(resting, left, CancelReason.ReduceOnly);
                }
                if (left > 0) {
                    trade(resting, incoming, wanted);
                }
            }
        }
        return null;
    }

    private void trade(Order maker, Order taker, LongUnaryOperator wanted) {
        long quantity = least(taker.open, maker.shown, wanted.applyAsLong(maker.price));
        Execution shown = execution(maker, quantity);
        outputs.bookTrade(maker, quantity, maker.instrument.side(maker.side).reduce(maker, quantity));
        settle(maker, taker, shown);
        protections.count(maker, shown.notional());
        if (maker.shown > 0 || maker.open == 0) {
            return;
        }

        boolean refilledBefore = !refilled.add(maker);
        if (refilledBefore && taker.open > 0 && wanted.applyAsLong(maker.price) > 0) {
            venue.count(taker.session == null ? Case.LIQUIDATION_EXECUTES_RESERVE : Case.ICEBERG_RESERVE_EXECUTED);
            Execution reserve = execution(maker, least(taker.open, maker.open, wanted.applyAsLong(maker.price)));
            outputs.unshownTrade(maker, reserve);
            settle(maker, taker, reserve);
        }
        if (maker.open > 0) {
            rest(maker);
        }
    }

    private Execution execution(Order maker, long quantity) {
        Instrument instrument = maker.instrument;
        if (instrument.multiplier.isFractional()) {
            venue.countIf(
                    instrument.up(maker.price, quantity) != instrument.down(maker.price, quantity),
                    Case.ROUNDED_NOTIONAL);
            venue.countIf(Math.multiplyHigh(maker.price, quantity) != 0, Case.PRODUCT_BEYOND_64_BITS);
        }
        instrument.onExecution(maker.price);
        return settlement.execution(maker.price, quantity, maker.notionalAsMaker(quantity));
    }

    /** Settles both sides, cancels their partners, and looks at the sources of triggers. */
    void settle(Order maker, Order taker, Execution execution) {
        venue.tags.endAfterPartners(() -> fillBoth(maker, taker, execution), () -> {
            venue.countIf(maker.partner != null || taker.partner != null, Case.PAIR_ENDED_BY_EXECUTION);
            cancelling.cancelPartnerOf(maker);
            cancelling.cancelPartnerOf(taker);
        });
        venue.lookAtSources(maker.instrument);
    }

    private void fillBoth(Order maker, Order taker, Execution execution) {
        boolean liquidation = taker.session == null;
        long takerRate = liquidation ? 0 : venue.fees.takerRate(taker);
        long makerRate = venue.fees.makerRate(maker, takerRate);
        settlement.fill(maker, Liquidity.Maker, execution, makerRate);
        settlement.coverAfterFill(maker);
        if (liquidation) {
            settlement.fill(taker, Liquidity.Liquidation, execution, 0);
        } else {
            settlement.fill(taker, Liquidity.Taker, execution, takerRate);
            settlement.coverAfterFill(taker);
        }
    }

    private void rest(Order order) {
        order.joinedIn = venue.sequence;
        long shown = order.display == 0 ? order.open : Math.min(order.display, order.open);
        outputs.bookOrderAdded(order, order.instrument.side(order.side).join(order, shown));
    }
}
