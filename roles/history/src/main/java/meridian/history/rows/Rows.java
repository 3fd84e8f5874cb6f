package meridian.history.rows;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;

/** New rows of one table, cell after cell. Millions may be waiting, so a cell is no object. */
public final class Rows {
    /** No amount of the venue comes near it. */
    public static final long NULL = Long.MIN_VALUE;

    private static final int CHUNK_BITS = 11;
    private static final int CHUNK_CELLS = 1 << CHUNK_BITS;

    /** Rows live long enough for the collector to copy them, which stopped the role for a tenth of a crash. These hold up to 256 MB. */
    private static final Queue<long[]> SPARE_CHUNKS = new ManyToManyConcurrentArrayQueue<>(16_384);

    private final int width;

    /** In chunks, so that no cell is copied as they grow. */
    private long[][] chunks = new long[1][];

    private long[] lastChunk;
    private int cells;

    /** The cell of a text, or of bytes, holds its place in here. */
    private final List<Object> texts = new ArrayList<>();

    private final boolean[] isText;

    Rows(Table table) {
        this(table.columns().size());
    }

    Rows(int width) {
        this.width = width;
        isText = new boolean[width];
    }

    Rows add(long number) {
        int place = cells & (CHUNK_CELLS - 1);
        if (place == 0) {
            addChunk();
        }
        lastChunk[place] = number;
        cells++;
        return this;
    }

    private void addChunk() {
        if (cells >> CHUNK_BITS == chunks.length) {
            chunks = Arrays.copyOf(chunks, 2 * chunks.length);
        }
        lastChunk = Objects.requireNonNullElseGet(SPARE_CHUNKS.poll(), () -> new long[CHUNK_CELLS]);
        chunks[cells >> CHUNK_BITS] = lastChunk;
    }

    /** Any later use of a cell throws. */
    void release() {
        for (int index = 0; index < chunks.length && chunks[index] != null; index++) {
            SPARE_CHUNKS.offer(chunks[index]);
            chunks[index] = null;
        }
        lastChunk = null;
    }

    Rows add(Enum<?> value) {
        return add(value.name());
    }

    Rows add(String text) {
        return addObject(text);
    }

    /** For a value that only {@link #bytes} can read. */
    Rows add(byte[] value) {
        return addObject(value);
    }

    private Rows addObject(Object text) {
        isText[cells % width] = true;
        texts.add(text);
        return add(texts.size() - 1L);
    }

    Rows addNulls(int count) {
        for (int added = 0; added < count; added++) {
            add(NULL);
        }
        return this;
    }

    public int count() {
        return cells / width;
    }

    public int width() {
        return width;
    }

    /** For a cell that has no {@link #text}. */
    public long number(int row, int column) {
        int cell = row * width + column;
        return chunks[cell >> CHUNK_BITS][cell & (CHUNK_CELLS - 1)];
    }

    /** Each is a {@code Long}, a {@code String} or null. */
    public Object[] values(int row) {
        Object[] values = new Object[width];
        for (int column = 0; column < width; column++) {
            values[column] = text(row, column);
            if (values[column] == null && number(row, column) != NULL) {
                values[column] = number(row, column);
            }
        }
        return values;
    }

    /** Null unless the cell holds one. */
    public String text(int row, int column) {
        long place = number(row, column);
        return isText[column] && place != NULL ? (String) texts.get((int) place) : null;
    }

    /** For a cell that holds bytes, or a text, which comes in UTF-8. */
    public byte[] bytes(int row, int column) {
        if (!isText[column]) {
            throw new IllegalArgumentException("column " + (column + 1) + " holds numbers");
        }
        Object value = texts.get((int) number(row, column));
        return value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : (byte[]) value;
    }
}
