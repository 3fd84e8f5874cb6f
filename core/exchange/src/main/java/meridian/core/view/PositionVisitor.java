package meridian.core.view;

/** Is shown an account's stake in one perpetual: a position, open orders, or both. */
@FunctionalInterface
public interface PositionVisitor {
    /** @param value at the mark; like the size and the cost, it is negative for a short */
    void onPosition(int instrumentId, long size, long cost, long value, long unrealised, boolean hasOrders);
}
