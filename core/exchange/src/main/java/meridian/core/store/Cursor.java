package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.util.Objects;

/**
 * Stands on one row of a table at a time. It finds the row and checks its seal once, when it moves there, so that a field
 * costs little more than an object's. It holds no copy: reads and writes go to the row, and two cursors on one row agree.
 *
 * <p>Each belongs to one role, such as the incoming order or the resting one, and is reused for ever.
 */
public abstract class Cursor {
    private final Table table;
    private final Store store;
    private long[] slab;
    private long start;
    private int row;
    private long keyFactor;

    /** @param width the constant that will be passed to every move */
    protected Cursor(Table table, int width) {
        invariant(width == table.width, "a cursor is as wide as its table");
        this.table = table;
        this.store = table.store;
    }

    protected final Table cursorsTable() {
        return table;
    }

    public final int row() {
        return row;
    }

    /** Takes any ID at all, and returns whether a table whose rows are IDs has such a record. */
    protected final boolean moveToId(int id, int width) {
        // Flat memory reads as zeros where no slab has been made, but those have no seal.
        if (Slabs.FLAT && store.cares == 0 ? (id | table.highestRow() - id) < 0 : table.slabOrNull(id, width) == null) {
            return false;
        }
        moveTo(id, width);
        return key() != 0;
    }

    /** @param width the table's, as a constant that folds into the code */
    protected final void moveTo(int row, int width) {
        moveTo(row, width, width);
    }

    /** Checks the seal against the first words of the row, and so takes the others to be 0. With none, it checks nothing. */
    protected final void moveTo(int row, int width, int checkedWords) {
        standOn(row, width, checkedWords);
        keyFactor = Table.keyFactor(key());
    }

    /** A quicker move, for a cursor that changes logical columns only through {@link #set}. */
    protected final void standOn(int row, int width, int checkedWords) {
        if (store.cares != 0) {
            table.takeCare(row, checkedWords);
        }
        if (!Slabs.FLAT) {
            this.slab = table.slab(row, width);
        }
        this.start = table.start(row, width);
        this.row = row;
    }

    /** Follows a move that checked nothing. */
    protected final void check(int words) {
        if (store.cares != 0) {
            table.takeCare(row, words);
        }
    }

    /** Checks the row again, for a cursor that has stood on it since an earlier record. */
    protected final void recheck() {
        if (!store.trusting) {
            table.checkRows(row, row + 1);
        }
    }

    /** Moves to a row of the pool that was free, and gives it this key. */
    protected final void moveToNew(PooledTable pool, long key, int width) {
        standOn(pool.takeFree(), width, 0);
        if (key() != 0) {
            throw table.damaged(row);
        }
        addToWord(Words.KEY, key);
        keyFactor = Table.keyFactor(key);
    }

    /** Gives the row back to the pool. Its logical fields still weigh this much, and it uses only so many words. */
    protected final void recycle(PooledTable pool, long weight, int words) {
        store.hash -= weight * keyFactor;
        pool.release(slab(), start, row, words);
    }

    /** Is 0 for an unused row. */
    protected final long key() {
        return Words.load(slab(), start, Words.KEY);
    }

    protected final long get(Column column) {
        return column.read(slab(), start);
    }

    protected final int getInt(Column column) {
        return (int) column.read(slab(), start);
    }

    protected final boolean is(Column column) {
        return column.read(slab(), start) != 0;
    }

    protected final void set(Column column, long value) {
        long weight = column.write(slab(), start, value);
        if (column.weight() != 0) {
            store.hash += weight * Table.keyFactor(key());
        }
    }

    protected final void set(Column column, boolean flag) {
        set(column, flag ? 1 : 0);
    }

    protected final long word(int word) {
        return Words.load(slab(), start, word);
    }

    /** Moves the seal, but not the state hash. */
    protected final void addToWord(int word, long change) {
        Words.add(slab(), start, word, change);
    }

    /** Likewise. */
    protected final void setWord(int word, long value) {
        addToWord(word, value - word(word));
    }

    /** Likewise for five words in a row. */
    protected final void setWords(int word, long first, long second, long third, long fourth, long fifth) {
        long[] words = slab();
        long change = Words.replace(words, start, word, first)
                + Words.replace(words, start, word + 1, second)
                + Words.replace(words, start, word + 2, third)
                + Words.replace(words, start, word + 3, fourth)
                + Words.replace(words, start, word + 4, fifth);
        Words.store(words, start, Words.SEAL, word(Words.SEAL) + change);
    }

    protected final void hashIn(long weight) {
        store.hash += weight * keyFactor;
    }

    /**
     * For a change to several columns, whose weights the caller adds up and gives to {@link #hashIn}. The column must fill its word.
     */
    protected final long weighedAdd(Column column, long change) {
        assert column.ones() == -1;
        addToWord(column.word(), change);
        return change * column.weight();
    }

    /** For a derived column that is known to hold the result. */
    protected final void count(Column column, long change) {
        addToWord(column.word(), change << column.shift());
    }

    /** Returns the new value of a column that fills its word. A total that outgrows 64 bits stops the core, rather than turn into a wrong one. */
    protected final long add(Column column, long change) {
        long value = Math.addExact(get(column), change);
        hashIn(weighedAdd(column, change));
        return value;
    }

    private long[] slab() {
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        return Slabs.FLAT ? null : Objects.requireNonNull(slab);
    }
}
