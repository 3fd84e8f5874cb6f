package meridian.core.view;

/** Hears the figures that accounts' margins are made of. Each replaces what was last said of it. */
public interface MarginVisitor {
    /**
     * @param cash what its cross pool has of the margin asset, less holds
     * @param whole whether all its positions follow, and not only some that have changed
     */
    void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole);

    /** Of the last account or pool. With an exposure of 0, it has neither a position nor an order there. */
    void onPosition(int instrumentId, long size, long cost, long paidFundingIndex, long exposure);

    /** Of a book for which the account has made a choice. Its position follows, with an exposure of 0 unless the book is isolated. */
    void onIsolatedPool(int accountId, long cash, boolean hasOrders, long liquidationCount);

    /** Its longs follow, and then its shorts. */
    void onPerpetual(int id, MarginTerms terms, long mark, long fundingIndex, long openInterest);

    /**
     * @param mayBeLiquidated whether the venue's disks, and the book's status and index, allow that now
     * @param depth the quantity that rests as near to the mark as such a liquidation could ever reach. It is counted only as far as
     *     was wanted, and is 0 only if there is none
     * @param hasBackstop whether the backstop seems to have room for some of them. Unless some were wanted, that is only whether there is one
     */
    void onSide(int holders, boolean mayBeLiquidated, long depth, boolean hasBackstop);
}
