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
            row = highestRow() + 1;
            allocate(row);
        } else {
            firstFree = (int) word(check(row, 0), NEXT_FREE);
            setWord(row, NEXT_FREE, 0);
        }
        setWord(row, KEY, key);
        return row;
    }

    protected final void recycle(int row) {
        erase(row);
        setWord(row, NEXT_FREE, firstFree);
        firstFree = row;
    }
}
