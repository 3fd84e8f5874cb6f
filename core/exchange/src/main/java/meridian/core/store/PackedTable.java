package meridian.core.store;

import java.util.function.IntConsumer;

/**
 * Records that fill the lowest rows, so that the table gives memory back when their number falls. The last row is moved into a gap.
 * One gap may stay, since a table that is full removes one record for each that it adds.
 */
public abstract class PackedTable extends Table {
    private int gap = NONE;

    protected PackedTable(Store store, Layout layout) {
        super(store, layout);
    }

    /** Whatever names the record by its row must follow. Both rows still have its words. */
    protected abstract void onMoved(int from, int to);

    @Override
    protected final int insert(long key) {
        int row = check(gap == NONE ? allocate(highestRow() + 1) : gap, 0);
        gap = NONE;
        setWord(row, Words.KEY, key);
        return row;
    }

    protected final void changeKey(int row, long key) {
        store.hash += weight(row) * (keyFactor(key) - keyFactor(key(row)));
        setWord(row, Words.KEY, key);
    }

    /** Any other record may have moved afterwards. */
    protected final void remove(int row) {
        store.hash -= hash(check(row));
        clear(row);
        if (gap == NONE) {
            gap = row;
            return;
        }
        int last = check(highestRow());
        if (last == gap) {
            gap = row;
        } else if (last != row) {
            for (int word = Words.KEY; word < width; word++) {
                setWord(row, word, word(last, word));
            }
            onMoved(last, row);
        }
        clear(last);
        dropHighestRow();
    }

    @Override
    protected final RowOrder rowOrder() {
        return Records::key;
    }

    @Override
    public final void forEach(IntConsumer visitor) {
        forEachInRowOrder(visitor);
    }

    private void clear(int row) {
        Words.clear(slabToChange(row, width), start(row, width), width);
    }
}
