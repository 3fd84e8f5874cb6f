package meridian.core.state;

import java.util.function.IntConsumer;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Records;
import meridian.core.store.RowOrder;
import meridian.core.store.SortedRows;
import meridian.core.store.Store;

/**
 * The best marks that trailing {@link Stops} have seen. An older stop has seen all that a newer one has, so a queue's stops fall into
 * runs of order IDs that share a peak, and a new mark only joins the newest runs into one. The key is the ID at which a run begins.
 * Only the nearest stop of a run is in its queue, so a price does not visit the others.
 */
final class Peaks extends KeyedTable {
    /** Enough for a million records a second over 70 years. */
    private static final int ID_BITS = 51;

    private static final Layout LAYOUT = Layout.chained("peak", 8);
    private static final Column PRICE = LAYOUT.unsigned("price", Layout.AMOUNT_BITS);
    private static final Column QUEUE = LAYOUT.unsigned("queue", Long.SIZE - 1 - ID_BITS);
    /** By queue, and then the newest first. */
    private static final Column RANK = LAYOUT.derived("rank", Long.SIZE);

    private static final Column EARLIER = LAYOUT.derived("earlier", Layout.ROW_BITS);
    private static final Column LATER = LAYOUT.derived("later", Layout.ROW_BITS);
    private static final Column NEAREST = LAYOUT.derived("nearest", Layout.ROW_BITS);

    private final SortedRows sorted = new SortedRows(this, RANK, EARLIER, LATER);

    Peaks(Store store) {
        super(store, LAYOUT);
    }

    /** The run that has this order ID, or {@code NONE} if the ID is before the queue's first. */
    int runOf(int queue, long orderId) {
        int run = sorted.firstFrom(rank(queue, orderId));
        return run != NONE && get(run, QUEUE) == queue ? run : NONE;
    }

    int newest(int queue) {
        return runOf(queue, (1L << ID_BITS) - 1);
    }

    int before(int run) {
        return runOf(getInt(run, QUEUE), key(run) - 1);
    }

    void begin(int queue, long orderId, long price) {
        int run = insert(orderId);
        set(run, QUEUE, queue);
        set(run, PRICE, price);
        derive(run);
    }

    void end(int run) {
        sorted.remove(run);
        set(run, PRICE, 0);
        set(run, QUEUE, 0);
        remove(run);
    }

    long price(int run) {
        return get(run, PRICE);
    }

    void setPrice(int run, long price) {
        set(run, PRICE, price);
    }

    /** The row of the stop with the least distance, which heads the heap of them all. */
    int nearest(int run) {
        return getInt(run, NEAREST);
    }

    void setNearest(int run, int stop) {
        set(run, NEAREST, stop);
    }

    @Override
    protected void derive(int run) {
        set(run, RANK, rank(getInt(run, QUEUE), key(run)));
        sorted.add(run);
    }

    @Override
    protected RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }

    private static long rank(int queue, long orderId) {
        return ((queue + 1L) << ID_BITS) - 1 - orderId;
    }
}
