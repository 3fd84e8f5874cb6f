package meridian.core.trading;

import java.util.function.LongUnaryOperator;
import meridian.core.state.BookSide;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Prefetch;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.SweepQuotas;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.wire.Feed;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** An incoming order meets the resting ones. */
final class Matching {
    /** Bounds the work of one record. */
    static final int MAX_MEETINGS = 1_000;

    /** An iceberg is paid for once and can be met a hundred times, so takers pay for meetings too. */
    private static final int MEETINGS_PER_UNIT = 8;

    /** Well over what those meetings take, so that one session's sweeps cannot fill the venue even if it has no rate limit. */
    private static final long LEAST_NANOS_PER_UNIT = 80_000;

    /** A sweep that gets this far may have outrun what was read ahead for its request. */
    private static final int MEETINGS_OF_A_LONG_SWEEP = 32;

    private final Venue venue;
    private final Version version;
    private final SelfCrosses selfCrosses;
    private final OpenOrders openOrders;
    private final Books books;
    private final SweepQuotas sweepQuotas;
    private final Settlement settlement;
    private final Cancels cancels;
    private final VoidOrders voids;
    private final PositionLimits limits;
    private final QuoteProtection protection;
    private final Feed feed;

    private final Ticket resting;
    private final Prefetch prefetch;
    private final StopQueues stopQueues;

    /** Of the last sweep. */
    private int meetings;

    private boolean releasing;
    private boolean leftUnfinished;
    private boolean keepsLastTrade;

    Matching(State state, Settlement settlement, Cancels cancels, QuoteProtection protection, Feed feed) {
        this.venue = state.venue;
        this.version = state.version;
        this.selfCrosses = new SelfCrosses(state, cancels);
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.sweepQuotas = state.sweepQuotas;
        this.settlement = settlement;
        this.cancels = cancels;
        this.voids = new VoidOrders(state);
        this.limits = new PositionLimits(state);
        this.protection = protection;
        this.feed = feed;

        this.resting = new Ticket(state);
        this.prefetch = state.prefetch;
        this.stopQueues = state.stopQueues;
        state.version.follow(() -> keepsLastTrade = state.version.active() >= 4);
    }

    static boolean mayRest(TimeInForce timeInForce) {
        return timeInForce == TimeInForce.GoodTillCancel || timeInForce == TimeInForce.PostOnly;
    }

    /** Trades what it can of a trader's order, and rests or cancels the remainder. */
    void match(Ticket incoming) {
        int looked = endsUntraded(incoming.side(), incoming.order.price(), incoming.order.mayRest())
                ? 0
                : cancels.trimming.before(incoming, false);
        if (looked > 0 && version.active() >= 7) {
            charge(incoming, looked / FollowUps.WORK_OF_A_MEETING);
        }
        matchTrimmed(incoming);
    }

    /** From version 7, no other order makes way for one that will meet nothing and may not rest. */
    boolean endsUntraded(BookSide side, long price, boolean mayRest) {
        return !mayRest && !side.crosses(price) && version.active() >= 7;
    }

    private void matchTrimmed(Ticket incoming) {
        CancelReason stopped = null;
        boolean crosses = incoming.side().crosses(incoming.order.price());
        if (crosses && incoming.instrument().isOpen()) {
            stopped = sweep(incoming, null);
            charge(incoming, meetings);
        } else if (crosses && version.active() >= 5) {
            stopped = selfCrosses.prevent(incoming);
            charge(incoming, selfCrosses.meetings());
        }
        if (incoming.order.open() == 0) {
            incoming.finish();
        } else if (stopped == null && mayRest(incoming.order.timeInForce())) {
            rest(incoming);
        } else if (stopped == CancelReason.MatchLimit && releasing && version.active() >= 7) {
            leftUnfinished = true;
        } else {
            cancels.cancel(incoming, Responses.UNSOLICITED, stopped == null ? CancelReason.Unfilled : stopped);
        }
    }

    /** Returns its work. It is never cut short, since follow-up work has a pace of its own. */
    int matchReleased(Ticket stop) {
        int looked = cancels.trimming.before(stop, true);
        meetings = 0;
        leftUnfinished = false;
        releasing = true;
        matchTrimmed(stop);
        releasing = false;
        return looked + FollowUps.WORK_OF_A_MEETING * meetings;
    }

    /** Whether the last released order has used up its meetings. It is then still in hand, and must be made to wait again. */
    boolean leftUnfinished() {
        return leftUnfinished;
    }

    boolean cutsShort(int account) {
        return !releasing && sweepQuotas.cutsShort(account);
    }

    static int mostMeetings(boolean cutShort) {
        return cutShort ? MEETINGS_PER_UNIT - 1 : MAX_MEETINGS;
    }

    /** At most a burst, so that dust on the book cannot shut a slow trader out for long. */
    void charge(Ticket incoming, int meetings) {
        int units = meetings / MEETINGS_PER_UNIT;
        incoming.session.charge(
                Math.min(units, incoming.session.burst()), units * LEAST_NANOS_PER_UNIT, venue.nowNanos());
        sweepQuotas.charge(incoming.session.account(), units);
    }

    /**
     * Returns why the order must be cancelled, or null if it is filled, wants no more or no longer crosses.
     *
     * @param wanted the most that the order may take next at a price, or null for all that it has open
     */
    CancelReason sweep(Ticket incoming, LongUnaryOperator wanted) {
        CancelReason stopped = meet(incoming, wanted);
        protection.afterMeetings();
        return stopped;
    }

    private CancelReason meet(Ticket incoming, LongUnaryOperator wanted) {
        Instrument instrument = incoming.instrument();
        BookSide side = incoming.side();
        long limit = incoming.order.price();
        long firstFeedNumber = instrument.lastFeedNumber() + 1;
        meetings = 0;
        while (incoming.order.open() > 0 && side.crosses(limit)) {
            if (meetings == MAX_MEETINGS
                    || meetings == mostMeetings(true)
                            && !incoming.order.isImposed()
                            && cutsShort(incoming.order.account())) {
                return CancelReason.MatchLimit;
            }
            resting.pickUpFirst(side.opposite());
            long takes = takes(incoming, wanted);
            if (takes == 0) {
                break;
            }
            CancelReason whyVoid = voids.why(side.opposite(), resting.order);
            boolean isVoid = whyVoid != null;
            boolean unforeseen = ++meetings >= MEETINGS_OF_A_LONG_SWEEP || isVoid;
            if (unforeseen && Prefetch.isDueAfter(meetings)) {
                prefetch.beforeSweep(side.opposite(), limit, isVoid ? Long.MAX_VALUE : takes, 2 * meetings);
            }
            if (isVoid) {
                cancels.cancel(resting, Responses.UNSOLICITED, whyVoid);
            } else if (resting.order.account() != incoming.order.account()) {
                if (!resting.account.choosesMargin() || keepsToLimit()) {
                    trade(incoming, takes, wanted, resting.order.joined() >= firstFeedNumber);
                }
            } else if (preventSelfTrade(incoming.order.selfTradeRule())) {
                return CancelReason.SelfTrade;
            }
        }
        return null;
    }

    /** Cuts the resting order to its account's position limit, and returns whether any of it is left. */
    private boolean keepsToLimit() {
        Order order = resting.order;
        long open = order.open();
        long allowed = limits.bind(resting.side(), order) ? limits.allowed(resting.side(), order, open, 0) : open;
        if (allowed < open) {
            cancels.cutTo(resting, allowed, CancelReason.ReduceOnly);
        }
        return allowed > 0;
    }

    /** Returns whether the incoming order is to be cancelled. */
    private boolean preventSelfTrade(SelfTradeRule rule) {
        if (rule != SelfTradeRule.CancelIncoming) {
            cancels.cancel(resting, Responses.UNSOLICITED, CancelReason.SelfTrade);
        }
        return rule != SelfTradeRule.CancelResting;
    }

    /** @param metBefore then it is an iceberg, and all else at its price has had its turn, so its reserve may trade too */
    private void trade(Ticket incoming, long takes, LongUnaryOperator wanted, boolean metBefore) {
        Order maker = resting.order;
        long shown = Math.min(takes, maker.shown());
        execute(incoming, shown, maker.id(), books.reduce(resting.side(), maker, shown));
        long reserve = metBefore && !maker.isResting() ? Math.min(takes(incoming, wanted), maker.open()) : 0;
        if (reserve > 0) {
            execute(incoming, reserve, Feed.NO_ORDER, 0);
        }
        if (maker.open() == 0) {
            resting.finish();
        } else if (maker.isResting()) {
            maker.save();
        } else {
            rest(resting);
        }
    }

    private long takes(Ticket incoming, LongUnaryOperator wanted) {
        long open = incoming.order.open();
        return wanted == null ? open : Math.min(open, wanted.applyAsLong(resting.order.price()));
    }

    private void execute(Ticket incoming, long quantity, long orderIdInFeed, long levelQuantity) {
        long notional = settlement.begin(resting.side(), resting.order.price(), quantity);
        if (resting.order.isQuote()) {
            protection.onExecution(resting, notional);
        }
        feed.traded(resting.side(), orderIdInFeed, levelQuantity);
        settlement.settleTrade(resting, incoming);
        afterExecution(resting, incoming, resting.order.price());
    }

    /** Once both sides have been settled. */
    void afterExecution(Ticket maker, Ticket taker, long price) {
        Instrument instrument = maker.instrument();
        if (maker.order.hasAttributes() || taker.order.hasAttributes()) {
            cancels.partnerOf(maker.order);
            cancels.partnerOf(taker.order);
        }
        if (!instrument.isPerpetual() && !instrument.hasLiveIndex(venue.nowNanos())) {
            instrument.setReferencePrice(price);
        }
        if (keepsLastTrade) {
            instrument.setLastTrade(price);
            stopQueues.lookAt(instrument);
        }
    }

    private void rest(Ticket ticket) {
        Instrument instrument = ticket.instrument();
        Order order = ticket.order;
        boolean isNew = !order.hasRow();
        long shown = instrument.rules().shownQuantity(order.display(), order.open());
        feed.added(instrument, order, books.add(ticket.side(), order, shown));
        if (isNew) {
            openOrders.add(ticket);
        }
    }
}
