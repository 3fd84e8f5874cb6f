package meridian.core.view;

/** Hears the figures that accounts' margins are made of. Each replaces what was last said of it. */
public interface MarginVisitor {
    /**
     * @param cash its balance in the margin asset, less holds
     * @param whole whether all its positions follow, and not only some that have changed
     */
    void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole);

    /** Of the last account. With an exposure of 0, it has neither a position nor an order there. */
    void onPosition(int instrumentId, long size, long cost, long paidFundingIndex, long exposure);
}
