package meridian.core.state;

import static meridian.core.store.Table.NONE;

import java.util.stream.Stream;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.Layout;

/** One book's auction: when it ends, and how far the count that finds its price has come. */
public final class Auction extends Cursor {
    private static final int WIDTH = 16;

    static final Layout LAYOUT = new Layout("auction", WIDTH);
    static final Column COUNTING = LAYOUT.unsigned("counting", Layout.FLAG_BITS);
    private static final Column END = LAYOUT.number("endNanos");
    private static final Column NEXT_COUNT = LAYOUT.number("nextCountNanos");
    private static final Column PRICE = LAYOUT.unsigned("price", Layout.AMOUNT_BITS);
    private static final Column EXECUTED = LAYOUT.number("executedQuantity");

    // For the bids, and then for the asks.
    private static final Column[] TOTAL = LAYOUT.numbers("total", 2);
    private static final Column[] LAST_PRICE = LAYOUT.numbers("lastPrice", 2);
    private static final Column[] NEXT_ID = LAYOUT.numbers("nextOrderId", 2);
    private static final Column[] NEXT_ROW = Stream.of("nextBid", "nextAsk")
            .map(name -> LAYOUT.derived(name, Layout.ROW_BITS))
            .toArray(Column[]::new);
    /** The part of the total that is not shown. */
    static final Column[] HIDDEN = LAYOUT.numbers("hidden", 2);

    private final Auctions table;
    private final Orders orders;

    public Auction(State state) {
        this(state.auctions, state.orders);
    }

    Auction(Auctions table, Orders orders) {
        super(table, WIDTH);
        this.table = table;
        this.orders = orders;
    }

    /** For a book that is in an auction. */
    public Auction of(Instrument book) {
        moveTo(book.id(), WIDTH);
        return this;
    }

    public long endNanos() {
        return get(END);
    }

    public void setEndNanos(long nanos) {
        set(END, nanos);
    }

    public boolean isCountDue(long nowNanos) {
        return !is(COUNTING) && nowNanos >= get(NEXT_COUNT);
    }

    public void beginCount(int firstBid, int firstAsk) {
        set(PRICE, 0);
        set(EXECUTED, 0);
        for (int sells = 0; sells < 2; sells++) {
            set(TOTAL[sells], 0);
            set(HIDDEN[sells], 0);
            set(LAST_PRICE[sells], 0);
        }
        setCounting(true, firstBid, firstAsk);
    }

    public void finishCount(long nextCountNanos) {
        set(NEXT_COUNT, nextCountNanos);
        setCounting(false, NONE, NONE);
    }

    /** The row of the side's next order to be counted, or {@code NONE}. */
    public int next(BookSide side) {
        return getInt(NEXT_ROW[side.sells()]);
    }

    /** Adds in a side's next order, and goes on to the one behind it. */
    public void count(Order next, long shown, long hidden, int behind) {
        add(TOTAL[next.sells()], shown + hidden);
        add(HIDDEN[next.sells()], hidden);
        set(LAST_PRICE[next.sells()], next.price());
        setNext(next.sells(), behind);
    }

    public long total(BookSide side) {
        return get(TOTAL[side.sells()]);
    }

    /** By how much the side's total is more than the other's, as far as that gives no iceberg away. */
    public long shownSurplus(BookSide side) {
        return Math.max(0, total(side) - get(HIDDEN[side.sells()]) - total(side.opposite()));
    }

    public long lastPrice(BookSide side) {
        return get(LAST_PRICE[side.sells()]);
    }

    /** Is 0 while the count has none. */
    public long price() {
        return get(PRICE);
    }

    public void setPrice(long price) {
        set(PRICE, price);
    }

    /** Since the count. */
    public boolean hasExecuted() {
        return is(EXECUTED);
    }

    /** Returns how much had executed before, since the count. */
    public long addExecuted(long quantity) {
        return add(EXECUTED, quantity) - quantity;
    }

    long nextId(int sells) {
        return get(NEXT_ID[sells]);
    }

    void setNext(int sells, int row) {
        set(NEXT_ROW[sells], row);
        set(NEXT_ID[sells], row == NONE ? 0 : orders.key(orders.checkUnlessTrusting(row)));
    }

    private void setCounting(boolean counting, int nextBid, int nextAsk) {
        set(COUNTING, counting);
        setNext(0, nextBid);
        setNext(1, nextAsk);
        table.derive(row());
    }
}
