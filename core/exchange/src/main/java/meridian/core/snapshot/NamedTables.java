package meridian.core.snapshot;

import java.util.Arrays;
import java.util.List;
import meridian.core.store.Column;
import meridian.core.store.Store;
import meridian.core.store.Table;

/** The state by the names of its tables and columns, whatever their layout. A migration carries it between releases that way. */
public final class NamedTables {
    private NamedTables() {}

    @FunctionalInterface
    public interface RowHandler {
        /** The values are in the order of the columns, and valid only during the call. */
        void onRow(long key, long[] values);
    }

    @FunctionalInterface
    public interface Source {
        /** Hands over every row of the table, in the order that a snapshot has. For orders, that is their priority. */
        void read(String table, List<String> columns, RowHandler rows);
    }

    @FunctionalInterface
    public interface Sink {
        RowHandler begin(String table, List<String> columns);
    }

    /** Fills an empty store. What later versions have added stays 0. */
    public static void read(Store store, SavedColumns saved, Source source) {
        for (Table table : store.savedTables()) {
            List<Column> columns = saved.of(table);
            if (!columns.isEmpty()) {
                source.read(table.name(), names(columns), restoring(table, columns));
                table.finishRestoring();
            }
        }
    }

    /** For rows that have only those of the table's columns. */
    private static RowHandler restoring(Table table, List<Column> columns) {
        int[] places = columns.stream().mapToInt(table.columns()::indexOf).toArray();
        long[] whole = new long[table.columns().size()];
        return (key, values) -> {
            for (int index = 0; index < places.length; index++) {
                whole[places[index]] = values[index];
            }
            table.restore(key, whole);
        };
    }

    public static void write(Store store, SavedColumns saved, Sink sink) {
        for (Table table : store.savedTables()) {
            List<Column> columns = saved.of(table);
            if (columns.isEmpty()) {
                continue;
            }
            RowHandler rows = sink.begin(table.name(), names(columns));
            long[] values = new long[columns.size()];
            table.forEach(row -> {
                if (!table.isBlank(row)) {
                    Arrays.setAll(values, index -> table.get(row, columns.get(index)));
                    rows.onRow(table.key(row), values);
                }
            });
        }
    }

    private static List<String> names(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }
}
