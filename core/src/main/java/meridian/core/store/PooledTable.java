package meridian.core.store;

/** Records that come and go. The row freed last is reused first, while it is still in the cache. */
public abstract class PooledTable extends Table {
    private static final int NEXT_FREE = FIRST_FIELD;

    private int firstFree = NONE;

    protected PooledTable(Store store, Layout layout) {
        super(store, layout);
    }

    protected final int take(long key) {
        int row = firstFree;
        if (row == NONE) {
            row = allocateNext();
        } else {
            firstFree = (int) word(address(check(row, 0)), NEXT_FREE);
            setWord(address(row), NEXT_FREE, 0);
        }
        setWord(address(row), KEY, key);
        return row;
    }

    /** Frees a checked row, whose logical fields still {@link #weigh} this much together. */
    protected final void recycle(int row, long weight) {
        erase(row, weight);
        setWord(address(row), NEXT_FREE, firstFree);
        firstFree = row;
    }
}
