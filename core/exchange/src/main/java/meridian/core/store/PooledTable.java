package meridian.core.store;

/** Records that come and go. The row freed last is reused first, while it is still in the cache. */
public abstract class PooledTable extends Table {
    static final int NEXT_FREE = Words.FIRST_FIELD;

    int firstFree = NONE;

    protected PooledTable(Store store, Layout layout) {
        super(store, layout);
    }

    protected final int take(long key) {
        int row = check(nextFree(), 0);
        firstFree = (int) word(row, NEXT_FREE);
        setWord(row, NEXT_FREE, 0);
        setWord(row, Words.KEY, key);
        return row;
    }

    /** Frees a checked row, whose logical fields are all 0. */
    protected final void recycle(int row) {
        release(slab(row, width), start(row, width), row, width);
    }

    final int nextFree() {
        return firstFree != NONE ? firstFree : allocate(highestRow() + 1);
    }

    final void release(long[] slab, long start, int row, int width) {
        Words.clear(slab, start, row, width);
        Words.add(slab, start, NEXT_FREE, firstFree);
        firstFree = row;
    }
}
