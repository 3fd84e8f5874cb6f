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

    /** Fills an empty store. */
    public static void read(Store store, Source source) {
        for (Table table : store.savedTables()) {
            source.read(table.name(), columnNames(table), table::restore);
            table.finishRestoring();
        }
    }

    public static void write(Store store, Sink sink) {
        for (Table table : store.savedTables()) {
            List<Column> columns = table.columns();
            RowHandler rows = sink.begin(table.name(), columnNames(table));
            long[] values = new long[columns.size()];
            table.forEach(row -> {
                if (!table.isBlank(row)) {
                    Arrays.setAll(values, index -> table.get(row, columns.get(index)));
                    rows.onRow(table.key(row), values);
                }
            });
        }
    }

    private static List<String> columnNames(Table table) {
        return table.columns().stream().map(Column::name).toList();
    }
}
