package meridian.risk.liquidation;

import meridian.core.view.PerpetualView;

/** A position of the account under review. It is used again for the next. */
final class Position {
    private PerpetualView perpetual;
    private long size;
    private long value;

    Position set(PerpetualView on, long newSize) {
        perpetual = on;
        size = newSize;
        value = Math.max(1, on.value(Math.abs(newSize)));
        return this;
    }

    PerpetualView perpetual() {
        return perpetual;
    }

    int instrumentId() {
        return perpetual.id();
    }

    long size() {
        return size;
    }

    /** At the mark, and at least 1. */
    long value() {
        return value;
    }

    PerpetualView.Side side() {
        return perpetual.side(size);
    }
}
