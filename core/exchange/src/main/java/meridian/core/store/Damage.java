package meridian.core.store;

import static meridian.core.store.Table.NONE;

import java.util.List;
import java.util.stream.IntStream;

/** Fault injection: changes a field behind the hash's back, and says which. */
public final class Damage {
    private Damage() {}

    /** The seed picks a table that has records, then a record and a field. */
    public static String anywhere(Store store, long seed) {
        List<Table> used = store.savedTables().stream()
                .filter(table -> recordFrom(table, 0) != NONE)
                .toList();
        return within(used.get(pick(seed, used.size())), Table.keyFactor(seed));
    }

    public static String within(Store store, String tableName, long seed) {
        return within(table(store, tableName), seed);
    }

    /** The record and the field are named as in a dump. */
    public static String at(Store store, String record, String field) {
        Table table = table(store, record.split(" ")[0]);
        Column column = table.columns().stream()
                .filter(candidate -> candidate.name().equals(field))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no field " + field));
        int row = IntStream.rangeClosed(1, table.highestRow())
                .filter(candidate ->
                        table.isAllocated(candidate) && table.label(candidate).equals(record))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no " + record));
        return damage(table, row, column);
    }

    private static String within(Table table, long seed) {
        int row = recordFrom(table, pick(seed, Math.max(1, table.highestRow())));
        if (row == NONE) {
            throw new IllegalArgumentException("there is no " + table.name());
        }
        return damage(
                table, row, table.columns().get(pick(~seed, table.columns().size())));
    }

    private static String damage(Table table, int row, Column column) {
        long before = table.get(row, column);
        table.damage(row, column);
        return table.label(row) + ": " + column.name() + " from " + before + " to " + table.get(row, column);
    }

    private static int recordFrom(Table table, int start) {
        for (int step = 0; step < table.highestRow(); step++) {
            int row = 1 + (start + step) % table.highestRow();
            if (table.isAllocated(row) && table.key(row) != 0) {
                return row;
            }
        }
        return NONE;
    }

    private static Table table(Store store, String name) {
        return store.savedTables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("there is no table " + name));
    }

    private static int pick(long seed, int choices) {
        return (int) ((Table.keyFactor(seed) >>> 1) % choices);
    }
}
