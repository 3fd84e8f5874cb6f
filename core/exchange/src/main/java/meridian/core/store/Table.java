package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import meridian.core.DamagedStateException;

/**
 * Records of one kind, as rows of 64-bit words. A record is known by its row number, and those that
 * every request needs are used through a {@link Cursor}.
 *
 * <p>Every write keeps two sums up to date. The row's <i>seal</i> covers all of its words, and is checked whenever the
 * row is looked up. The <i>state hash</i> is the sum, over all logical fields, of value × column weight × a factor drawn
 * from the record's key. Both move by the difference that a write makes and are never recomputed from the row, so
 * writing to a damaged row leaves it visibly damaged.
 */
public abstract class Table extends Rows implements Records {
    /** No row. */
    public static final int NONE = 0;

    final Store store;
    private final String name;
    private final Column[] columns;
    private UndoLog undoLog;

    Table(Store store, Layout layout) {
        super(store, layout.width());
        this.store = store;
        this.name = layout.name();
        this.columns = layout.logicalColumns();
    }

    /** Null for a table that is quick enough to visit while the core stands still. */
    protected RowOrder rowOrder() {
        return null;
    }

    /** For a table with a {@link #rowOrder} of ranks alone. */
    protected final void forEachInRowOrder(IntConsumer visitor) {
        try (RankedRows rows = new RankedRows(highestRow())) {
            for (int row = 1; row <= highestRow(); row++) {
                if (key(check(row)) != 0) {
                    rows.add(rowOrder().rank(this, row), row);
                }
            }
            rows.sort();
            for (int index = 0; index < rows.size(); index++) {
                visitor.accept(rows.row(index));
            }
        }
    }

    /** Adds a record read from a snapshot, with its values in the order of {@link #columns()}. */
    public final void restore(long key, long[] values) {
        int row = insert(key);
        for (int index = 0; index < columns.length; index++) {
            Column column = columns[index];
            if (column.minuend() == null) {
                set(row, column, values[index]);
            } else {
                column.write(slab(row, width), start(row, width), get(row, column.minuend()) - values[index]);
                store.hash += values[index] * column.weight() * keyFactor(key);
            }
        }
        derive(row);
    }

    protected abstract int insert(long key);

    /** Rebuilds what follows from a restored record. */
    protected void derive(int row) {}

    /** Rebuilds what follows from all the restored records together. */
    public void finishRestoring() {}

    @Override
    public final long get(int row, Column column) {
        return column.value(slab(row, column.width()), start(row, column.width()));
    }

    protected final int getInt(int row, Column column) {
        return (int) get(row, column);
    }

    protected final boolean is(int row, Column column) {
        return get(row, column) != 0;
    }

    public final void set(int row, Column column, long value) {
        long[] slab = slabToChange(row, column.width());
        long start = start(row, column.width());
        long weight = column.write(slab, start, value);
        if (column.weight() != 0) {
            store.hash += weight * keyFactor(Words.load(slab, start, Words.KEY));
        }
    }

    /** A quicker {@link #get} for a column that fills its word, and is no constant. */
    protected final long getWhole(int row, Column column) {
        assert column.ones() == -1;
        return word(row, column.word());
    }

    /** Likewise a quicker {@link #set}. */
    protected final void setWhole(int row, Column column, long value) {
        long change = value - getWhole(row, column);
        Words.add(slabToChange(row, width), start(row, width), column.word(), change);
        hashIn(row, change * column.weight());
    }

    /** For one of several fields of a row that has just been taken. The caller adds up the results for {@link #hashIn}. */
    protected final long fill(int row, Column column, long value) {
        Words.add(slab(row, column.width()), start(row, column.width()), column.word(), column.pack(value));
        return value * column.weight();
    }

    protected final void hashIn(int row, long weight) {
        store.hash += weight * keyFactor(key(row));
    }

    /** What one field adds to its row's {@link #weight}. */
    protected final long weigh(int row, Column column) {
        return get(row, column) * column.weight();
    }

    protected final void set(int row, Column column, boolean flag) {
        set(row, column, flag ? 1 : 0);
    }

    /** A quicker {@link #set}, for a derived column and a row number that is known to fit it. */
    public final void link(int row, Column column, int to) {
        long[] slab = slabToChange(row, column.width());
        long start = start(row, column.width());
        Words.add(slab, start, column.word(), column.place(to - column.read(slab, start)));
    }

    /** Returns the new value. A total that outgrows 64 bits stops the core, rather than turn into a wrong one. */
    public final long add(int row, Column column, long change) {
        long value = Math.addExact(get(row, column), change);
        set(row, column, value);
        return value;
    }

    public final byte[] getBytes(int row, Column[] words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        for (Column column : words) {
            bytes.putLong(get(row, column));
        }
        return bytes.array();
    }

    public final void setBytes(int row, Column[] words, byte[] value) {
        ByteBuffer bytes = ByteBuffer.wrap(value);
        for (Column column : words) {
            set(row, column, bytes.getLong());
        }
    }

    /** Returns the row, if its seal is whole. */
    public final int check(int row) {
        if (!isSealed(row)) {
            throw damaged(row);
        }
        return row;
    }

    /**
     * Must come before a row is changed, and may come before any other use.
     *
     * @param checkedWords so many at its start are checked against the seal unless the store is trusting, and the others taken to be 0
     */
    final void beforeUse(int row, int checkedWords) {
        if (store.cares != 0) {
            takeCare(row, checkedWords);
        }
    }

    final void takeCare(int row, int checkedWords) {
        long[] slab = slabOrNull(row, width);
        if (slab == null || checkedWords > 0 && !store.trusting && !isSealed(slab, row, checkedWords)) {
            throw damaged(row);
        }
        if (undoLog != null) {
            undoLog = undoLog.keep(slab, start(row, width), row);
        }
    }

    final long[] slabToChange(int row, int width) {
        beforeUse(row, 0);
        return slab(row, width);
    }

    final UndoLog beginUndoLog(CopyMemory memory) {
        undoLog = new UndoLog(width, highestRow(), undoLog, store, memory);
        return undoLog;
    }

    final void setWord(int row, int word, long value) {
        Words.add(slabToChange(row, width), start(row, width), word, value - word(row, word));
    }

    /** Checks those that exist, from one up to but not including another. */
    final void checkRows(int from, int to) {
        int first = firstDamaged(from, to);
        if (first < to) {
            throw damaged(first);
        }
        checkCopies(from, to);
    }

    /** For a table that keeps copies of some fields of these rows elsewhere. */
    protected void checkCopies(int from, int to) {}

    protected final boolean isTrusted() {
        return store.trusting;
    }

    /** For a row that nearly every order reads: see {@link Store#trust}. */
    public final int checkUnlessTrusting(int row) {
        beforeUse(row, width);
        return row;
    }

    /** Checks a row that an index gave for this key, and so checks the index too. */
    protected final int check(int row, long key) {
        invariant(key(checkUnlessTrusting(row)) == key, "an index leads to the record that it names");
        return row;
    }

    final DamagedStateException damaged(int row) {
        return new DamagedStateException(
                (isAllocated(row) ? label(row) : name + " row " + row) + " does not match its seal");
    }

    /** The record's share of the state hash, from scratch. */
    @Override
    public final long hash(int row) {
        return weight(row) * keyFactor(key(row));
    }

    final long weight(int row) {
        long sum = 0;
        for (Column column : columns) {
            sum += (column.ones() == -1 ? getWhole(row, column) : get(row, column)) * column.weight();
        }
        return sum;
    }

    /** A record whose logical fields are all 0 means the same as no record. */
    @Override
    public final boolean isBlank(int row) {
        for (Column column : columns) {
            if (get(row, column) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Is 0 for an unused row. */
    @Override
    public final long key(int row) {
        return word(row, Words.KEY);
    }

    @Override
    public final String name() {
        return name;
    }

    @Override
    public final List<Column> columns() {
        return List.of(columns);
    }

    /** Whether a dump must not show it. */
    protected boolean isSecret(Column column) {
        return false;
    }

    public final String label(int row) {
        return name + " " + describeKey(key(row));
    }

    protected String describeKey(long key) {
        return Long.toString(key);
    }

    /** Flips a field's lowest bit as failing memory would, with no word to the seal or the hash. */
    final void damage(int row, Column column) {
        Words.store(
                slab(row, width), start(row, width), column.word(), word(row, column.word()) ^ 1L << column.shift());
    }

    /** Odd, as are the columns' weights, so that no change to a single field can vanish. */
    static long keyFactor(long key) {
        long mixed = key * 0x9E3779B97F4A7C15L;

        return (mixed ^ mixed >>> 32) | 1;
    }
}
