package meridian.reference.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** Section 5: how orders meet, rest and leave, and what an execution does to the two accounts. */
final class Matching {
    static final int MATCH_LIMIT = 1_000;

    private final Venue venue;
    private final Outputs outputs;

    Matching(Venue venue, Outputs outputs) {
        this.venue = venue;
        this.outputs = outputs;
    }

    void open(Order order) {
        order.session.ordersByRef.put(order.ref, order);
        order.account.openOrders++;
        order.reserve();
    }

    void match(Order incoming) {
        int met = 0;
        while (incoming.open > 0 && crossed(incoming) != null) {
            Order resting = crossed(incoming);
            if (met++ >= MATCH_LIMIT && incoming.timeInForce != TimeInForce.FillOrKill) {
                cancelIncoming(incoming, CancelReason.MatchLimit);
                return;
            }
            if (resting.account != incoming.account) {
                execute(resting, incoming);
                continue;
            }
            if (incoming.selfTradeRule != SelfTradeRule.CancelIncoming) {
                cancel(resting, CancelReason.SelfTrade, false);
            }
            if (incoming.selfTradeRule != SelfTradeRule.CancelResting) {
                cancelIncoming(incoming, CancelReason.SelfTrade);
                return;
            }
        }
        if (incoming.open > 0 && incoming.mayRest()) {
            rest(incoming);
        } else if (incoming.open > 0) {
            cancelIncoming(incoming, CancelReason.Unfilled);
        }
    }

    /** The best opposite order, or null if the order does not cross it. */
    static Order crossed(Order order) {
        Order best = order.instrument.side(Numbers.opposite(order.side)).best();
        return best != null && order.crosses(best.price) ? best : null;
    }

    void cancel(Order order, CancelReason reason, boolean outcome) {
        outputs.cancelled(order, reason, outcome);
        showAtMost(order, 0);
        order.amend(order.price, 0);
        close(order);
    }

    void cancelAll(Collection<Order> orders, CancelReason reason) {
        List<Order> ascending = new ArrayList<>(orders);
        ascending.sort(Comparator.comparingLong(order -> order.id));
        ascending.forEach(order -> cancel(order, reason, false));
    }

    void showAtMost(Order order, long quantity) {
        long reduction = order.shown - quantity;
        if (reduction > 0) {
            outputs.bookOrderReduced(order, reduction, takeOffBook(order, reduction));
        }
    }

    /** Settles one party's side of the latest execution, and reports it. */
    void fill(Order order, Liquidity liquidity, long price, long quantity) {
        Instrument instrument = order.instrument;
        long notional = instrument.notional(price, quantity);
        long feeBps = switch (liquidity) {
            case Maker -> instrument.makerFeeBps;
            case Taker -> instrument.takerFeeBps;
            default -> 0;
        };
        long fee = Numbers.fee(notional, feeBps);
        Account.Funds quote = order.account.funds(instrument.quote.id);
        if (instrument.perpetual) {
            quote.balance += order.position.settle(order.side, price, quantity);
        } else {
            long direction = order.buys() ? 1 : -1;
            quote.balance -= direction * notional;
            order.account.funds(instrument.base.id).balance += direction * instrument.baseAtoms(quantity);
        }
        quote.balance -= fee;
        instrument.quote.fees += fee;

        order.amend(order.price, order.open - quantity);
        order.filled += quantity;
        order.filledValue += price * quantity;
        if (order.open == 0 && order.session != null) {
            close(order);
        }
        outputs.filled(order, liquidity, price, quantity, fee);
        if (order.account.clearingSessionId != 0) {
            outputs.cleared(order, liquidity, price, quantity, fee);
        }
    }

    private void execute(Order maker, Order taker) {
        long quantity = Math.min(taker.open, maker.shown);
        venue.lastExecutionId++;
        if (!maker.instrument.perpetual) {
            maker.instrument.reference = maker.price;
        }
        outputs.bookTrade(maker, quantity, takeOffBook(maker, quantity));
        fill(maker, Liquidity.Maker, maker.price, quantity);
        fill(taker, taker.session == null ? Liquidity.Liquidation : Liquidity.Taker, maker.price, quantity);
        if (maker.shown == 0 && maker.open > 0) {
            rest(maker);
        }
        trim(maker);
        trim(taker);
    }

    private void trim(Order filled) {
        if (!filled.position.reduceOnlyOrdersFit()) {
            cancelAll(
                    filled.account.orders(filled.instrument).stream()
                            .filter(order -> order.reduceOnly && order.shown > 0)
                            .toList(),
                    CancelReason.ReduceOnly);
        }
    }

    private void rest(Order order) {
        long shown = order.display == 0 ? order.open : Math.min(order.display, order.open);
        outputs.bookOrderAdded(order, order.instrument.side(order.side).join(order, shown));
        if (order.display != 0) {
            venue.restingIcebergs.add(order);
        }
    }

    private long takeOffBook(Order order, long quantity) {
        if (order.display != 0 && quantity == order.shown) {
            venue.restingIcebergs.remove(order);
        }
        return order.instrument.side(order.side).reduce(order, quantity);
    }

    /** What is left of a liquidation's order is not reported, and may yet be deleveraged. */
    private void cancelIncoming(Order incoming, CancelReason reason) {
        if (incoming.session != null) {
            cancel(incoming, reason, false);
        }
    }

    private void close(Order order) {
        order.session.ordersByRef.remove(order.ref);
        order.account.openOrders--;
    }
}
