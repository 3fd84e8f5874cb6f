package meridian.core.theft;

/**
 * What the judges need to know of the record that is being applied.
 *
 * @param account whose order, money or liquidation it is; null for the venue's own
 * @param order only for a new order
 * @param dollars only for a transfer, and negative if they leave; likewise {@code coins}
 */
record Request(Kind kind, Account account, OpenOrder order, long dollars, long coins) {
    enum Kind {
        ORDER,
        /** A reduce-only market order for a whole position. */
        CLOSE,
        CANCEL,
        TRANSFER,
        FUND,
        /** To another account of its family. */
        MOVE,
        /** A reversal or a bust. */
        CORRECTION,
        LEVERAGE,
        INDEX,
        /** A tick, or a request that only sets terms. */
        OTHER,
        LIQUIDATE
    }

    Request(Kind kind, Account account, OpenOrder order) {
        this(kind, account, order, 0, 0);
    }

    boolean liquidates(Account other) {
        return kind == Kind.LIQUIDATE && account == other;
    }
}
