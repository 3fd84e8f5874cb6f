package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The latest fences, in a ring. They are numbered from 1. */
public final class Fences extends DenseTable {
    public static final int KEPT = 16;

    private static final Layout LAYOUT = new Layout("fence", 8);
    private static final Column NODE = LAYOUT.unsigned("nodeId", Layout.SHORT_ID_BITS);
    private static final Column FIRST_DIVERGENT = LAYOUT.number("firstDivergentSequence");
    private static final Column SEQUENCE = LAYOUT.number("sequence");
    private static final Column TIME = LAYOUT.number("timeNanos");

    Fences(Store store) {
        super(store, LAYOUT);
    }

    public void record(int node, long firstDivergentSequence, Venue venue) {
        int fence = insert(row(venue.nextFenceNumber()));
        set(fence, NODE, node);
        set(fence, FIRST_DIVERGENT, firstDivergentSequence);
        set(fence, SEQUENCE, venue.sequence());
        set(fence, TIME, venue.nowNanos());
    }

    public int find(long number) {
        return check(row(number));
    }

    public int node(int fence) {
        return getInt(fence, NODE);
    }

    public long firstDivergentSequence(int fence) {
        return get(fence, FIRST_DIVERGENT);
    }

    public long sequence(int fence) {
        return get(fence, SEQUENCE);
    }

    public long timeNanos(int fence) {
        return get(fence, TIME);
    }

    private static int row(long number) {
        return 1 + (int) ((number - 1) % KEPT);
    }
}
