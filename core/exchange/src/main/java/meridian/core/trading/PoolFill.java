package meridian.core.trading;

/** What {@link OwnMargins} must know of a fill in an isolated pool. One is used again for each. */
final class PoolFill {
    enum Cause {
        /** A trader's order that could only close. */
        ORDER,
        OPENING_ORDER,
        LIQUIDATION,
        /** Deleveraging, for a counterparty, or a delisting. */
        IMPOSED,
        BUST,
        /** One for which money has been put into the pool or taken out. */
        PAID_BUST
    }

    Cause cause = Cause.ORDER;

    // These two have no sign.
    long sizeBefore;
    long costBefore;

    long closed;
    boolean opens;
    long openedNotional;
    /** Of the opened part, at its order's reserved mark. */
    long reservedNotional;
    /** What that part has lost against the reserved mark. */
    long heldLoss;

    long funding;
    /** The proceeds less the fee. */
    long gain;
}
