package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.store.Column;
import meridian.core.store.Layout;

/** An account's stake in a perpetual. Between records it exists while there is a position or an open order. */
public final class Position extends AccountCursor {
    private static final int WIDTH = 8;
    static final Layout LAYOUT = new Layout("position", WIDTH);
    static final Column SIZE = LAYOUT.number("size");
    private static final Column COST = LAYOUT.number("cost");
    private static final Column PAID = LAYOUT.number("paidFundingIndex");
    private static final Column BUYS = LAYOUT.number("buys");
    private static final Column SELLS = LAYOUT.number("sells");
    private static final Column REDUCE_ONLY = LAYOUT.number("reduceOnly");

    public Position(Positions table) {
        super(table, WIDTH);
    }

    /** It is quicker if the position is in the likely row, which may be any number. */
    public void find(int account, int instrument, int likelyRow) {
        pickUp(
                isAt(likelyRow, account, instrument) ? likelyRow : table.locate(account, instrument),
                account,
                instrument);
    }

    public Position find(int account, int instrument) {
        moveTo(table.locate(account, instrument), account, instrument, WIDTH);
        return this;
    }

    boolean isAt(int row, int account, int instrument) {
        return table.peekKey(row, WIDTH) == AccountTable.key(account, instrument);
    }

    void pickUp(int row, int account, int instrument) {
        moveTo(row, account, instrument, WIDTH);
    }

    /** Follows {@link #find} with the same IDs. */
    void addIfAbsent(Account account, BookSide side) {
        if (row() == NONE) {
            add(account, side.holdingKey, side.instrument.id(), WIDTH);
        }
    }

    public void moveTo(int row) {
        moveTo(row, WIDTH);
    }

    public long size() {
        return get(SIZE);
    }

    public long cost() {
        return get(COST);
    }

    public long paidFundingIndex() {
        return get(PAID);
    }

    public long buys() {
        return get(BUYS);
    }

    public long sells() {
        return get(SELLS);
    }

    /** The open quantity of reduce-only orders: positive for buys and negative for sells. They are never mixed. */
    private long reduceOnly() {
        return get(REDUCE_ONLY);
    }

    /** The position and the open orders on one side, which no fill or cancel can raise. */
    public long exposure(BookSide side) {
        return open(side) + Math.max(0, side.signed(size()));
    }

    public long exposure() {
        long size = size();
        return Math.max(buys() + Math.max(0, size), sells() - Math.min(0, size));
    }

    public long open(BookSide side) {
        return word(BUYS.word() + side.sells());
    }

    /** The part of that which is reduce-only. */
    public long reducing(BookSide side) {
        return Math.max(0, side.signed(reduceOnly()));
    }

    /** The rest. */
    public long plain(BookSide side) {
        return open(side) - reducing(side);
    }

    /** How much an order on this side could close. */
    public long opposite(BookSide side) {
        return Math.max(0, -side.signed(size()));
    }

    public long fundingOwed(Instrument perpetual) {
        long rise = perpetual.fundingIndex() - paidFundingIndex();
        return rise == 0 ? 0 : perpetual.fundingOwed(size(), rise);
    }

    public long unrealised(Instrument perpetual) {
        return perpetual.worth(size(), paidFundingIndex()) - cost();
    }

    public void addOpen(BookSide side, long change, boolean reduceOnly) {
        addToWord(BUYS.word() + side.sells(), change);
        hashIn(change * (BUYS.weight() + side.sells() * (SELLS.weight() - BUYS.weight())));
        invariant(open(side) >= 0, "no more is closed than was open");
        if (reduceOnly) {
            add(REDUCE_ONLY, side.signed(change));
        }
    }

    /** It has paid its funding up to this index. */
    public void move(long moreSize, long moreCost, long fundingIndex) {
        long paid = fundingIndex & Arithmetic.maskUnlessZero(size() + moreSize);
        hashIn(weighedAdd(SIZE, moreSize) + weighedAdd(COST, moreCost) + weighedAdd(PAID, paid - paidFundingIndex()));
    }

    /** Another of the account's orders, ending in the same record, may have removed it already. */
    void removeIfFlat(Account account, BookSide side) {
        if ((size() | buys() | sells()) == 0 && exists()) {
            invariant((cost() | paidFundingIndex() | reduceOnly()) == 0, "a flat position leaves nothing behind");
            remove(account, side.holdingKey, WIDTH);
        }
    }
}
