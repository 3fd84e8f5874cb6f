package meridian.migration;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import meridian.core.snapshot.NamedTables;

/** Rows of a key and named numbers, in the order of a snapshot. A row whose numbers are all 0 means the same as none. */
public final class Table {
    /** The one table in which the order of the rows is content: it is the orders' priority. */
    private static final String ORDERED = "order";

    private final String name;
    private final Map<String, Integer> places = new LinkedHashMap<>();
    private final Map<Long, Row> rows = new LinkedHashMap<>();
    private int width;

    Table(String name, List<String> columns) {
        this.name = name;
        columns.forEach(this::addColumn);
    }

    public final class Row {
        private final long key;
        private long[] values;

        private Row(long key, long[] values) {
            this.key = key;
            this.values = values;
        }

        public long key() {
            return key;
        }

        public long get(String column) {
            return at(place(column));
        }

        public Row set(String column, long value) {
            values = Arrays.copyOf(values, width);
            values[place(column)] = value;
            return this;
        }

        private long at(int place) {
            return place < values.length ? values[place] : 0;
        }
    }

    public List<Row> rows() {
        return List.copyOf(rows.values());
    }

    /** The row with this key. If there is none, one of zeros is added at the end. */
    public Row row(long key) {
        return rows.computeIfAbsent(key, absent -> new Row(key, new long[0]));
    }

    /** It is 0 in every row. */
    public Table addColumn(String column) {
        if (places.putIfAbsent(column, width++) != null) {
            throw new IllegalStateException("the table '" + name + "' has a column '" + column + "' already");
        }
        return this;
    }

    public Table addColumn(String column, ToLongFunction<Row> value) {
        addColumn(column).rows().forEach(row -> row.set(column, value.applyAsLong(row)));
        return this;
    }

    public Table dropColumns(String... columns) {
        for (String column : columns) {
            places.remove(column, place(column));
        }
        return this;
    }

    private int place(String column) {
        Integer place = places.get(column);
        if (place == null) {
            throw new IllegalStateException(
                    "there is no column '" + name + "." + column + "'; a new one needs a step in StateSteps");
        }
        return place;
    }

    /** In the order of the columns that the table was made with. */
    void addRow(long key, long[] values) {
        if (rows.put(key, new Row(key, values.clone())) != null) {
            throw new IllegalStateException("the table '" + name + "' has the key " + key + " twice");
        }
    }

    /** The reader must want exactly these columns, so that nothing is dropped or made up unless a step says so. */
    void read(List<String> columns, NamedTables.RowHandler handler) {
        for (String column : places.keySet()) {
            if (!columns.contains(column)) {
                throw new IllegalStateException(
                        "the core no longer has '" + name + "." + column + "'; that needs a step in StateSteps");
            }
        }
        int[] order = columns.stream().mapToInt(this::place).toArray();
        long[] values = new long[order.length];
        for (Row row : rows.values()) {
            Arrays.setAll(values, index -> row.at(order[index]));
            if (Arrays.stream(values).anyMatch(value -> value != 0)) {
                handler.onRow(row.key, values);
            }
        }
    }

    /** It names no value, since some are secret. */
    Optional<String> differenceFrom(Table other) {
        List<Row> ours = contents();
        List<Row> theirs = other.contents();
        if (!places.keySet().equals(other.places.keySet()) || ours.size() != theirs.size()) {
            return Optional.of(ours.size() + " rows of " + name + places.keySet() + " have become " + theirs.size()
                    + " of " + other.places.keySet());
        }
        for (int index = 0; index < ours.size(); index++) {
            Row row = ours.get(index);
            Row copy = theirs.get(index);
            if (row.key != copy.key) {
                return Optional.of(name + " " + copy.key + " is in the place of " + row.key);
            }
            for (String column : places.keySet()) {
                if (row.get(column) != copy.get(column)) {
                    return Optional.of(name + " " + row.key + " has another " + column);
                }
            }
        }
        return Optional.empty();
    }

    private List<Row> contents() {
        Stream<Row> contents =
                rows.values().stream().filter(row -> places.values().stream().anyMatch(place -> row.at(place) != 0));
        return (name.equals(ORDERED) ? contents : contents.sorted(Comparator.comparingLong(Row::key))).toList();
    }
}
