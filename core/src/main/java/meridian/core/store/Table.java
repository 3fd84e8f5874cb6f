package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import meridian.core.DamagedStateException;
import org.agrona.collections.IntArrayList;

/**
 * Records of one kind, as rows of 64-bit words in chunks that never move. A record is known by its row number.
 *
 * <p>Every write keeps two sums up to date. The row's <i>seal</i> covers all of its words, and is checked whenever the
 * row is looked up. The <i>state hash</i> is the sum, over all logical fields, of value × column weight × a factor drawn
 * from the record's key. Both move by the difference that a write makes and are never recomputed from the row, so
 * writing to a damaged row leaves it visibly damaged.
 */
public abstract class Table {
    /** No row. */
    public static final int NONE = 0;

    static final int SEAL = 0;
    static final int KEY = 1;
    static final int FIRST_FIELD = 2;

    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_ROWS = 1 << CHUNK_BITS;

    private final Store store;
    private final String name;
    private final Column[] columns;

    private long[][] chunks = new long[1][];
    private int highestRow;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    Table(Store store, Layout layout) {
        this.store = store;
        this.name = layout.name();
        this.columns = layout.logicalColumns();
        invariant(layout.width() == width(), name + " has " + layout.width() + " words");
    }

    /** Words in a row. As a constant of each table it lets the compiler unroll the checks. */
    protected abstract int width();

    /** Visits the records in an order that depends only on logical content. */
    public abstract void forEach(IntConsumer visitor);

    /** Adds a record read from a snapshot, with its values in the order of {@link #columns()}. */
    public final void restore(long key, long[] values) {
        int row = insert(key);
        for (int index = 0; index < columns.length; index++) {
            set(row, columns[index], values[index]);
        }
        derive(row);
    }

    protected abstract int insert(long key);

    /** Rebuilds what follows from a restored record. */
    protected void derive(int row) {}

    public final long get(int row, Column column) {
        return column.read(word(row, column.word()));
    }

    protected final int getInt(int row, Column column) {
        return (int) get(row, column);
    }

    protected final boolean is(int row, Column column) {
        return get(row, column) != 0;
    }

    public final void set(int row, Column column, long value) {
        long[] chunk = chunks[row >>> CHUNK_BITS];
        int start = start(row);
        long before = chunk[start + column.word()];
        long after = column.write(before, value);
        invariant(column.read(column.write(0, value)) == value, "a value fits its column");
        chunk[start + column.word()] = after;
        chunk[start + SEAL] += (after - before) * sealWeight(column.word());
        if (column.weight() != 0) {
            store.hash += (value - column.read(before)) * column.weight() * keyFactor(chunk[start + KEY]);
        }
    }

    protected final void set(int row, Column column, boolean flag) {
        set(row, column, flag ? 1 : 0);
    }

    /** Returns the new value. */
    protected final long add(int row, Column column, long change) {
        long value = get(row, column) + change;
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
        long[] chunk = chunks[row >>> CHUNK_BITS];
        int width = width();
        int start = (row & (CHUNK_ROWS - 1)) * width;
        long seal = row;
        for (int word = KEY; word < width; word++) {
            seal += chunk[start + word] * sealWeight(word);
        }
        if (seal != chunk[start + SEAL]) {
            throw damaged(row);
        }
        return row;
    }

    /** Checks a row that an index gave for this key, and so checks the index too. */
    protected final int check(int row, long key) {
        invariant(isAllocated(row) && key(check(row)) == key, "an index leads to the record that it names");
        return row;
    }

    private DamagedStateException damaged(int row) {
        return new DamagedStateException(label(row) + " does not match its seal");
    }

    /** The record's share of the state hash, from scratch. */
    public final long hash(int row) {
        long[] chunk = chunks[row >>> CHUNK_BITS];
        int start = start(row);
        long sum = 0;
        for (Column column : columns) {
            sum += column.read(chunk[start + column.word()]) * column.weight();
        }
        return sum * keyFactor(chunk[start + KEY]);
    }

    /** A record whose logical fields are all 0 means the same as no record. */
    public final boolean isBlank(int row) {
        for (Column column : columns) {
            if (get(row, column) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Is 0 for an unused row. */
    public final long key(int row) {
        return word(row, KEY);
    }

    public final String name() {
        return name;
    }

    public final List<Column> columns() {
        return List.of(columns);
    }

    public final String label(int row) {
        return name + " " + describeKey(key(row));
    }

    String describeKey(long key) {
        return Long.toString(key);
    }

    public final int highestRow() {
        return highestRow;
    }

    /** Starts bringing rows into the cache. They need not exist. */
    public final void touch(IntArrayList rows) {
        int width = width();
        touch(rows, width, width / 2, width - 1);
    }

    /** Like {@link #touch}, for the seal and the first two words of fields. */
    public final void touchStarts(IntArrayList rows) {
        touch(rows, width(), SEAL, FIRST_FIELD + 1);
    }

    private void touch(IntArrayList rows, int width, int middleWord, int lastWord) {
        long sum = 0;
        for (int index = 0; index < rows.size(); index++) {
            int row = rows.getInt(index);
            if (isAllocated(row)) {
                long[] chunk = chunks[row >>> CHUNK_BITS];
                int start = (row & (CHUNK_ROWS - 1)) * width;
                sum += chunk[start] + chunk[start + middleWord] + chunk[start + lastWord];
            }
        }
        touched = sum;
    }

    /** Whether the row can be read, used or not. That includes {@link #NONE}, which is all zero. */
    public final boolean isAllocated(int row) {
        return row >= 0 && row <= highestRow && chunks[row >>> CHUNK_BITS] != null;
    }

    final void allocate(int row) {
        int index = row >>> CHUNK_BITS;
        if (index >= chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * index);
        }
        if (chunks[index] == null) {
            chunks[index] = new long[CHUNK_ROWS * width()];
            // Seals start from the row number, so that a zeroed or misplaced row does not pass.
            for (int fresh = index << CHUNK_BITS; fresh < (index + 1) << CHUNK_BITS; fresh++) {
                chunks[index][start(fresh) + SEAL] = fresh;
            }
        }
        highestRow = Math.max(highestRow, row);
    }

    final void erase(int row) {
        store.hash -= hash(check(row));
        long[] chunk = chunks[row >>> CHUNK_BITS];
        int start = start(row);
        for (int word = KEY, width = width(); word < width; word++) {
            chunk[start + word] = 0;
        }
        chunk[start + SEAL] = row;
    }

    final long word(int row, int word) {
        return chunks[row >>> CHUNK_BITS][start(row) + word];
    }

    /** For the words that no column describes: the key, and the link from one free row to the next. */
    final void setWord(int row, int word, long value) {
        long[] chunk = chunks[row >>> CHUNK_BITS];
        int start = start(row);
        chunk[start + SEAL] += (value - chunk[start + word]) * sealWeight(word);
        chunk[start + word] = value;
    }

    /** Flips a field's lowest bit as failing memory would, with no word to the seal or the hash. */
    final void damage(int row, Column column) {
        chunks[row >>> CHUNK_BITS][start(row) + column.word()] ^= 1L << column.shift();
    }

    private int start(int row) {
        return (row & (CHUNK_ROWS - 1)) * width();
    }

    /** Odd, as are all the multipliers here, so that no change to a single word can vanish. */
    private static long sealWeight(int word) {
        return 2L * word + 1;
    }

    static long keyFactor(long key) {
        long mixed = key * 0x9E3779B97F4A7C15L;

        return (mixed ^ mixed >>> 32) | 1;
    }
}
