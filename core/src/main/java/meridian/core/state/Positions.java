package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.AccountTable;
import meridian.core.store.Column;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.Side;

/** An account's stake in a perpetual. It exists while there is a position or an open order; {@link #NONE} reads as flat. */
public final class Positions extends AccountTable {
    private static final int WIDTH = 8;
    private static final Layout LAYOUT = new Layout("position", WIDTH);
    private static final Column SIZE = LAYOUT.number("size");
    private static final Column COST = LAYOUT.number("cost");
    private static final Column PAID = LAYOUT.number("paidFundingIndex");
    private static final Column BUYS = LAYOUT.unsigned("buys", Long.SIZE - 1);
    private static final Column SELLS = LAYOUT.unsigned("sells", Long.SIZE - 1);
    private static final Column REDUCE_ONLY = LAYOUT.number("reduceOnly");

    Positions(Store store, Accounts accounts) {
        super(store, LAYOUT, accounts);
    }

    @Override
    protected int width() {
        return WIDTH;
    }

    public long size(int position) {
        return read(position, SIZE);
    }

    public long cost(int position) {
        return read(position, COST);
    }

    public long paidFundingIndex(int position) {
        return read(position, PAID);
    }

    public long buys(int position) {
        return read(position, BUYS);
    }

    public long sells(int position) {
        return read(position, SELLS);
    }

    /** The open quantity of reduce-only orders: positive for buys and negative for sells. They are never mixed. */
    public long reduceOnly(int position) {
        return read(position, REDUCE_ONLY);
    }

    /** The largest size that the open orders, and so much more on either side, could lead to. */
    public long exposure(int position, long moreBuys, long moreSells) {
        long size = size(position);
        return Math.max(Math.abs(size + buys(position) + moreBuys), Math.abs(size - sells(position) - moreSells));
    }

    public long fundingOwed(int position, long fundingIndex) {
        return Math.multiplyExact(size(position), Math.subtractExact(fundingIndex, paidFundingIndex(position)));
    }

    public long unrealised(int position, Instrument perpetual) {
        return unrealisedAt(position, perpetual, perpetual.referencePrice(), perpetual.fundingIndex());
    }

    public long unrealisedAt(int position, Instrument perpetual, long mark, long fundingIndex) {
        return Math.subtractExact(
                perpetual.notional(mark, size(position)) - cost(position), fundingOwed(position, fundingIndex));
    }

    public void addOpen(int position, Side side, long change, boolean reduceOnly) {
        if (side == Side.Buy) {
            add(position, BUYS, change);
        } else {
            add(position, SELLS, change);
        }
        if (reduceOnly) {
            add(position, REDUCE_ONLY, side == Side.Buy ? change : -change);
        }
    }

    public void move(int position, long size, long cost, long paidFundingIndex) {
        set(position, SIZE, size);
        set(position, COST, cost);
        set(position, PAID, size == 0 ? 0 : paidFundingIndex);
    }

    public void removeIfFlat(int position) {
        if ((size(position) | buys(position) | sells(position)) == 0) {
            invariant(
                    (cost(position) | paidFundingIndex(position) | reduceOnly(position)) == 0,
                    "a flat position leaves nothing behind");
            remove(position);
        }
    }

    private long read(int position, Column column) {
        return position == NONE ? 0 : get(position, column);
    }
}
