package meridian.core.store;

/** Records that come and go. The row freed last is reused first, while it is still in the cache. */
public abstract class PooledTable extends Table {
    private final SummedSlabs freeRows;
    private int free;

    protected PooledTable(Store store, Layout layout) {
        super(store, layout);
        freeRows = new SummedSlabs(store);
    }

    /** Lists the first words of the free rows that will be taken next. */
    public final void wantFree(int rows, int words) {
        for (int others = 0; others < rows; others++) {
            int row = others < free ? freeRows.getInt(free - 1 - others) : highestRow() + 1 + others - free;
            for (int word = 0; word < words; word += Words.PER_LINE) {
                wantWord(row * width + word);
            }
        }
    }

    protected final int take(long key) {
        int row = check(takeFree(), 0);
        setWord(row, Words.KEY, key);
        return row;
    }

    /** Frees a checked row, whose logical fields are all 0. */
    protected final void recycle(int row) {
        release(slabToChange(row, width), start(row, width), row, width);
    }

    /** Frees a checked row, whatever its fields are. */
    protected final void discard(int row) {
        store.hash -= hash(row);
        recycle(row);
    }

    /** A quicker way, for a caller that has weighed the fields itself. */
    protected final void discard(int row, long weight) {
        assert weight == weight(row);
        hashIn(row, -weight);
        recycle(row);
    }

    final int takeFree() {
        return free > 0 ? freeRows.getInt(--free) : allocate(highestRow() + 1);
    }

    final void release(long[] slab, long start, int row, int words) {
        Words.clear(slab, start, words);
        freeRows.setInt(free++, row);
    }
}
