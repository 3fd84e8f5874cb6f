package meridian.core.store;

import java.util.function.IntConsumer;

/** Records that are never removed and whose small IDs are their row numbers, so finding one needs no index. */
public abstract class DenseTable extends Table {
    protected DenseTable(Store store, Layout layout) {
        super(store, layout);
    }

    /** Takes any ID at all, and checks the record. A blank row is no record, since a snapshot would leave it out. */
    public final boolean exists(int id) {
        return isAllocated(id) && key(check(id)) != 0 && !isBlank(id);
    }

    @Override
    public final int insert(long key) {
        int id = allocate(Math.toIntExact(key));
        setWord(check(id), Words.KEY, id);
        return id;
    }

    @Override
    public final void forEach(IntConsumer visitor) {
        for (int id = 1; id <= highestRow(); id++) {
            if (exists(id)) {
                visitor.accept(id);
            }
        }
    }

    @Override
    protected final RowOrder rowOrder() {
        return Records::key;
    }
}
