package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** All the tables, and the hash of their logical content. */
public final class Store {
    public final SpareSlabs spares = new SpareSlabs();
    long hash;

    private final List<Table> tables = new ArrayList<>();
    private int scrubbedTable;
    private int scrubbedRow;

    /** A table comes after those that its {@link Table#derive} reads. */
    public <T extends Table> T add(T table) {
        tables.add(table);
        return table;
    }

    public long hash() {
        return hash;
    }

    /** The tables that have logical content. */
    public List<Table> savedTables() {
        return tables.stream().filter(table -> !table.columns().isEmpty()).toList();
    }

    /** The number of steps in which {@link #scrub} comes round again. */
    public long rows() {
        long rows = 0;
        for (int index = 0; index < tables.size(); index++) {
            rows += tables.get(index).highestRow() + 1;
        }
        return rows;
    }

    /** Checks the next rows in memory order, which is several times cheaper than following links. */
    public void scrub(int rows) {
        for (int left = rows; left > 0; ) {
            Table table = tables.get(scrubbedTable);
            int steps = Math.min(left, table.highestRow() + 1 - scrubbedRow);
            int damaged = table.firstDamaged(scrubbedRow, scrubbedRow + steps);
            if (damaged < scrubbedRow + steps) {
                table.check(damaged);
            }
            left -= steps;
            scrubbedRow += steps;
            if (scrubbedRow > table.highestRow()) {
                scrubbedTable = (scrubbedTable + 1) % tables.size();
                scrubbedRow = 0;
            }
        }
    }

    /** Checks every seal, and that the records which the indexes lead to add up to the hash. */
    public void verify() {
        scrub(Math.toIntExact(rows()));
        long[] sum = {0};
        for (Table table : savedTables()) {
            table.forEach(row -> sum[0] += table.hash(row));
        }
        invariant(sum[0] == hash, "the records add up to the state hash");
    }

    /** Goes by the rows themselves and checks nothing, since the states most worth reading are the damaged ones. */
    public void dump(Consumer<String> lines) {
        for (Table table : savedTables()) {
            IntStream.rangeClosed(1, table.highestRow())
                    .filter(row -> table.isAllocated(row) && table.key(row) != 0 && !table.isBlank(row))
                    .boxed()
                    .sorted(Comparator.comparingLong(table::key))
                    .forEach(row -> lines.accept(describe(table, row)));
        }
    }

    private static String describe(Table table, int row) {
        StringBuilder line = new StringBuilder(table.label(row)).append(':');
        table.columns()
                .forEach(column ->
                        line.append(' ').append(column.name()).append('=').append(table.get(row, column)));
        return line.toString();
    }
}
