package meridian.protocol;

/** The IDs of the orders that the venue makes, from cluster version 5. One record can make thousands, so they go by their executions. */
public final class ImposedOrders {
    private static final long LIQUIDATIONS = 8_000_000_000_000_000_000L;
    private static final long SINGLE_FILLS = 9_000_000_000_000_000_000L;

    private ImposedOrders() {}

    public static long ofLiquidation(long firstExecutionId) {
        return LIQUIDATIONS + firstExecutionId;
    }

    /** For a deleveraged counterparty, or a position that is settled. */
    public static long ofSingleFill(long executionId) {
        return SINGLE_FILLS + executionId;
    }

    public static boolean include(long orderId) {
        return orderId > LIQUIDATIONS;
    }
}
