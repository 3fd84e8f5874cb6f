package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.protocol.sbe.Side;

/** An account's stake in a perpetual. Between records it exists while there is a position or an open order. */
public final class Position extends AccountCursor {
    private static final int WIDTH = 8;
    static final Layout LAYOUT = new Layout("position", WIDTH);
    private static final Column SIZE = LAYOUT.number("size");
    private static final Column COST = LAYOUT.number("cost");
    private static final Column PAID = LAYOUT.number("paidFundingIndex");
    private static final Column BUYS = LAYOUT.number("buys");
    private static final Column SELLS = LAYOUT.number("sells");
    private static final Column REDUCE_ONLY = LAYOUT.number("reduceOnly");

    public Position(Positions table) {
        super(table, WIDTH);
    }

    public Position find(int account, int instrument) {
        moveTo(table.locate(account, instrument), account, instrument, WIDTH);
        return this;
    }

    void find(Account account, int instrument) {
        moveTo(table.find(account.holdingsBlock(), instrument), account.id(), instrument, WIDTH);
    }

    /** Follows {@link #find} with the same IDs. */
    void addIfAbsent(Account account, int instrument) {
        addIfAbsent(account, instrument, WIDTH);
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
    public long exposure(Side side) {
        return open(side) + Math.max(0, Sides.signed(side, size()));
    }

    public long exposure() {
        return Math.max(exposure(Side.Buy), exposure(Side.Sell));
    }

    public long open(Side side) {
        return word(BUYS.word() + Sides.sells(side));
    }

    /** The part of that which is reduce-only. */
    public long reducing(Side side) {
        return Math.max(0, Sides.signed(side, reduceOnly()));
    }

    /** How much an order on this side could close. */
    public long opposite(Side side) {
        return Math.max(0, -Sides.signed(side, size()));
    }

    public long fundingOwed(Instrument perpetual) {
        long rise = perpetual.fundingIndex() - paidFundingIndex();
        return rise == 0 ? 0 : perpetual.fundingOwed(size(), rise);
    }

    public long unrealised(Instrument perpetual) {
        return perpetual.down(perpetual.referencePrice(), size()) - cost() - fundingOwed(perpetual);
    }

    public void addOpen(Side side, long change, boolean reduceOnly) {
        addToWord(BUYS.word() + Sides.sells(side), change);
        hashIn(change * Sides.pick(side, BUYS.weight(), SELLS.weight()));
        invariant(open(side) >= 0, "no more is closed than was open");
        if (reduceOnly) {
            add(REDUCE_ONLY, Sides.signed(side, change));
        }
    }

    public void move(long size, long cost, long paidFundingIndex) {
        set(SIZE, size);
        set(COST, cost);
        set(PAID, Math.abs(Long.signum(size)) * paidFundingIndex);
    }

    /** Another of the account's orders, ending in the same record, may have removed it already. */
    void removeIfFlat(Account account) {
        if ((size() | buys() | sells()) == 0 && exists()) {
            invariant((cost() | paidFundingIndex() | reduceOnly()) == 0, "a flat position leaves nothing behind");
            remove(account, WIDTH);
        }
    }
}
