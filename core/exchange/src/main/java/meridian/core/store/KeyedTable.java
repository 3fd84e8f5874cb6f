package meridian.core.store;

import java.util.function.IntConsumer;

/** Records that are found by their keys. They are derived, unless a subclass says how to visit them. The layout must be {@link Layout#chained}. */
@SuppressWarnings("this-escape") // Chains is given the table once the superclass has laid it out.
public abstract class KeyedTable extends PooledTable {
    private static final int PEEKED_STEPS = 4;

    private final Chains chains = new Chains(this);

    protected KeyedTable(Store store, Layout layout) {
        super(store, layout);
    }

    /** Returns the checked row, or {@link #NONE}. */
    public final int find(long key) {
        int row = chains.first(Chains.hash(key));
        for (int step = 0; row != NONE && peekKey(row, width) != key; step++) {
            row = chains.next(chains.checked(row, step));
        }
        return row == NONE ? NONE : checkUnlessTrusting(row);
    }

    /** For reading ahead: as {@link #find}, but it checks nothing and soon gives up. */
    public final int peekRow(long key) {
        int row = chains.first(Chains.hash(key));
        for (int step = 0; step < PEEKED_STEPS && row != NONE && peekKey(row, width) != key; step++) {
            row = chains.peekNext(row);
        }
        return row;
    }

    /** For reading ahead. */
    public final Chains chains() {
        return chains;
    }

    @Override
    protected final int insert(long key) {
        int row = take(key);
        chains.add(row, Chains.hash(key));
        return row;
    }

    protected final void remove(int row) {
        remove(row, width);
    }

    /** @param words so many at its start may be other than 0 */
    protected final void remove(int row, int words) {
        chains.remove(row);
        release(slabToChange(row, width), start(row, width), row, words);
    }

    @Override
    public void forEach(IntConsumer visitor) {
        throw new UnsupportedOperationException(name() + " has no logical content");
    }
}
