package meridian.risk.liquidation;

/** A position of the account under review. It is used again for the next. */
final class Position {
    private Perpetual perpetual;
    private long size;
    private long value;

    Position set(Perpetual on, long newSize) {
        perpetual = on;
        size = newSize;
        value = Math.max(1, on.value(Math.abs(newSize)));
        return this;
    }

    Perpetual perpetual() {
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

    Perpetual.Side side() {
        return perpetual.side(size);
    }
}
