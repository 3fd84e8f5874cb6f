package meridian.reference.model;

import meridian.protocol.sbe.Side;

/** An account's position in a perpetual, and the quantities of its open orders there (section 7). */
final class Position {
    Instrument instrument;

    long size;
    long buys;
    long sells;
    long reduceOnlyBuys;
    long reduceOnlySells;

    private long cost;
    private long paid;

    Position in(Instrument newInstrument) {
        instrument = newInstrument;
        return this;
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
