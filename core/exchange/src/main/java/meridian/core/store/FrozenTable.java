package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.BufferUtil;

/**
 * A table's rows as they were at one moment, for another thread to read while the core goes on. A small table is copied at once.
 * A large one is copied by that thread while it changes, and an {@link UndoLog} then takes the changes back.
 * The copy lies outside the heap, where it would stay as old garbage, and must be closed.
 */
public final class FrozenTable implements Records, AutoCloseable {

    /** It must cover the venue, the assets and the instruments, whose cursors write without moving. */
    private static final int MOST_SLABS_AT_ONCE = 8;

    private final String name;
    private final Column[] columns;
    private final int width;
    private final int highestRow;
    private final RowOrder order;
    private final CopyMemory source;
    private final ByteBuffer[] memory;
    private final LongBuffer[] slabs;
    /** The row that was read last. */
    private final long[] words;

    /** The table's own slabs, until they have been copied. */
    private long[][] originals;

    private Table table;

    private UndoLog undoLog;
    private RankedRows rows;
    private int loaded = -1;

    /** For the thread that owns the table. */
    public FrozenTable(Table table, CopyMemory source) {
        this.source = source;
        this.table = table;
        name = table.name();
        columns = table.columns().toArray(Column[]::new);
        width = table.width;
        highestRow = table.highestRow();
        order = table.rowOrder();
        words = new long[width];
        memory = new ByteBuffer[highestRow * width / Slabs.WORDS + 1];
        slabs = new LongBuffer[memory.length];
        originals =
                IntStream.range(0, memory.length).mapToObj(table::slabOrNull).toArray(long[][]::new);
        if (order != null && memory.length > MOST_SLABS_AT_ONCE) {
            undoLog = table.beginUndoLog(source);
            return;
        }
        try {
            table.checkRows(0, highestRow + 1);
            copy();
            if (order == null) {
                rows = new RankedRows(highestRow + 1);
                table.forEach(row -> rows.add(0, row));
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            close(); // No collection may come for a long time.
            throw e;
        }
    }

    /** Must come before any reading, and should come soon. */
    public void copy() {
        if (originals == null) {
            return;
        }
        for (int index = 0; index < memory.length; index++) {
            long[] slab = originals[index];
            if (slab != null) {
                int used = Math.min(Slabs.WORDS, (highestRow + 1) * width - index * Slabs.WORDS);
                memory[index] = source.take(used * Long.BYTES);
                slabs[index] = memory[index].asLongBuffer();
                table.copy(slab, index, BufferUtil.address(memory[index]), memory[index].capacity());
            }
        }
        originals = null;
        table = null;
        if (undoLog != null) {
            undoLog.undoAll(this::undo);
        }
    }

    /** A slab that has since been made in a gap between IDs is no part of the copy. */
    private void undo(int word, long value) {
        LongBuffer slab = slabs[word / Slabs.WORDS];
        if (slab != null) {
            slab.put(word % Slabs.WORDS, value);
        }
    }

    @Override
    public void forEach(IntConsumer visitor) {
        if (rows == null) {
            rank();
        }
        int visits = 0;
        for (int index = 0; index < rows.size(); index++) {
            for (int row = rows.row(index);
                    row != Table.NONE;
                    row = order == null ? Table.NONE : order.next(this, row)) {
                invariant(++visits <= highestRow, "no record follows itself");
                visitor.accept(row);
            }
        }
    }

    private void rank() {
        rows = new RankedRows(highestRow);
        for (int row = 1; row <= highestRow; row++) {
            long rank = slabs[row * width / Slabs.WORDS] == null || key(row) == 0
                    ? RowOrder.FOLLOWS_ANOTHER
                    : order.rank(this, row);
            if (rank != RowOrder.FOLLOWS_ANOTHER) {
                rows.add(rank, row);
            }
        }
        rows.sort();
    }

    private long[] load(int row) {
        if (row != loaded) {
            slabs[row * width / Slabs.WORDS].get(row * width % Slabs.WORDS, words);
            invariant(Words.isSealed(words, row), "a copied row matches its seal");
            loaded = row;
        }
        return words;
    }

    @Override
    public long key(int row) {
        return load(row)[Words.KEY];
    }

    @Override
    public long get(int row, Column column) {
        return column.value(load(row));
    }

    @Override
    public boolean isBlank(int row) {
        for (Column column : columns) {
            if (get(row, column) != 0) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long hash(int row) {
        long sum = 0;
        for (Column column : columns) {
            sum += get(row, column) * column.weight();
        }
        return sum * Table.keyFactor(key(row));
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public List<Column> columns() {
        return List.of(columns);
    }

    @Override
    public void close() {
        if (undoLog != null) {
            undoLog.close();
        }
        for (int index = 0; index < memory.length; index++) {
            if (memory[index] != null) {
                source.giveBack(memory[index]);
                memory[index] = null;
            }
        }
        if (rows != null) {
            rows.close();
        }
    }
}
