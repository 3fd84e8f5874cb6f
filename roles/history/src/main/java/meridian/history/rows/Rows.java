package meridian.history.rows;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** New rows of one table, cell after cell. Millions may be waiting, so a cell is no object. */
public final class Rows {
    /** No amount of the venue comes near it. */
    public static final long NULL = Long.MIN_VALUE;

    private final int width;
    private final LongArrayList cells = new LongArrayList();

    /** The cell of a text holds its place in here. */
    private final List<String> texts = new ArrayList<>();

    private final boolean[] isText;

    Rows(Table table) {
        this(table.columns().size());
    }

    Rows(int width) {
        this.width = width;
        isText = new boolean[width];
    }

    Rows add(long number) {
        cells.addLong(number);
        return this;
    }

    Rows add(Enum<?> value) {
        return add(value.name());
    }

    Rows add(String text) {
        isText[cells.size() % width] = true;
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
        return cells.size() / width;
    }

    public int width() {
        return width;
    }

    /** For a cell that has no {@link #text}. */
    public long number(int row, int column) {
        return cells.getLong(row * width + column);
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
        return isText[column] && place != NULL ? texts.get((int) place) : null;
    }
}
