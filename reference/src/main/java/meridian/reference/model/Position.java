package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.Side;

/** An account's open orders on one instrument and, if that is a perpetual, its position (section 7). */
final class Position {
    final Instrument instrument;
    /** In no particular order. */
    final List<Order> orders = new ArrayList<>();

    long size;
    long buys;
    long sells;
    long reduceOnlyBuys;
    long reduceOnlySells;

    private long cost;
    private long paid;

    Position(Instrument instrument) {
        this.instrument = instrument;
    }

    void add(Order order) {
        order.placeInPosition = orders.size();
        orders.add(order);
    }

    void remove(Order order) {
        Order last = orders.remove(orders.size() - 1);
        if (last != order) {
            last.placeInPosition = order.placeInPosition;
            orders.set(last.placeInPosition, last);
        }
    }

    long unrealised() {
        return instrument.value(size) - cost - size * (instrument.fundingIndex - paid);
    }

    long exposure() {
        return Math.max(Math.abs(size + buys), Math.abs(size - sells));
    }

    long initialMargin() {
        return Numbers.ceil(instrument.value(exposure()) * instrument.initialMarginBps, Numbers.BPS);
    }

    long maintenanceMargin() {
        return Numbers.ceil(instrument.value(Math.abs(size)) * instrument.maintenanceMarginBps, Numbers.BPS);
    }

    boolean reduceOnlyOrdersFit() {
        return reduceOnlyBuys <= Math.max(0, -size) && reduceOnlySells <= Math.max(0, size);
    }

    Side closingSide() {
        return size > 0 ? Side.Sell : Side.Buy;
    }

    /** Returns what the balance gains, before fees. */
    long settle(Side side, long price, long quantity) {
        long gain = -size * (instrument.fundingIndex - paid);
        paid = instrument.fundingIndex;

        long direction = side == Side.Buy ? 1 : -1;
        long closed = size * direction < 0 ? Math.min(quantity, Math.abs(size)) : 0;
        if (closed > 0) {
            long released = closed == Math.abs(size) ? cost : cost / Math.abs(size) * closed;
            gain += Long.signum(size) * instrument.notional(price, closed) - released;
            cost -= released;
        }
        cost += direction * instrument.notional(price, quantity - closed);
        size += direction * quantity;
        return gain;
    }
}
