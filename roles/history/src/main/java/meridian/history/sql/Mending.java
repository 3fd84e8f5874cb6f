package meridian.history.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.history.HistoryException;
import meridian.history.rows.Batch;
import meridian.history.rows.Table;
import meridian.stream.block.Timelines;
import org.agrona.CloseHelper;

/** Holds a database against rows that have been made again, adds what it lacks, and sets aside what it should not have. */
public final class Mending implements AutoCloseable {
    private final Database database;

    /** It sees one moment, while the role goes on writing. */
    private final Sql reading;

    private final Progress progress;
    private final Map<Table, StoredRows> stored = new EnumMap<>(Table.class);
    private final Map<Table, Long> added = new EnumMap<>(Table.class);
    private final Map<Table, Long> setAside = new EnumMap<>(Table.class);
    private long number;
    private long firstChecked;

    /** @param reading from {@code Database.connectToRead}. It may see later records than the progress has */
    public Mending(Database database, Sql reading, Progress progress) throws SQLException {
        this.database = database;
        this.reading = reading;
        this.progress = progress;
        number = reading.list("select max(number) from mendings", row -> row.getLong(1))
                .get(0);
        firstChecked = progress.sequence() + 1;
    }

    /** Takes batches in order, and commits each one's changes by themselves. */
    public void check(Batch right) throws SQLException {
        firstChecked = Math.min(firstChecked, right.after() + 1);
        long through = Math.min(right.through(), progress.sequence());
        List<StoredRows.Difference> differences = new ArrayList<>();
        for (Table table : Table.values()) {
            if (!stored.containsKey(table)) {
                stored.put(table, new StoredRows(reading, table, right.after()));
            }
            differences.add(stored.get(table).compare(right, through));
        }
        differences.removeIf(
                found -> found.missing().isEmpty() && found.surplus().isEmpty());
        if (!differences.isEmpty()) {
            try (Sql sql = database.connectToMaintain()) {
                claim(sql, right.after(), through, differences);
                for (StoredRows.Difference difference : differences) {
                    correct(sql, difference);
                }
                sql.commit();
            }
        }
    }

    public long firstChecked() {
        return firstChecked;
    }

    public long added(Table table) {
        return added.getOrDefault(table, 0L);
    }

    public long setAside(Table table) {
        return setAside.getOrDefault(table, 0L);
    }

    /** What has been read holds only if nobody else has mended or rewound the database since. */
    private void claim(Sql sql, long after, long through, List<StoredRows.Difference> differences) throws SQLException {
        boolean isUnchanged = Progress.lock(sql)
                        .filter(now -> now.sharedThrough(progress.timelines()) >= through)
                        .isPresent()
                && sql.update(
                                "insert into mendings values (?, ?, ?, ?, ?) on conflict do nothing",
                                ++number,
                                after,
                                through,
                                differences.stream()
                                        .mapToLong(found -> found.missing().size())
                                        .sum(),
                                differences.stream()
                                        .mapToLong(found -> found.surplus().size())
                                        .sum())
                        == 1;
        if (!isUnchanged) {
            throw new HistoryException("another command has changed the database meanwhile; run this one again");
        }
    }

    private void correct(Sql sql, StoredRows.Difference difference) throws SQLException {
        Table table = difference.table();
        for (List<Object> row : difference.surplus()) {
            setAside.merge(table, setOneAside(sql, table, row), Long::sum);
        }
        sql.updateForEach(
                table.insertion(PackedLayout.storing(sql, table)),
                difference.missing().stream().map(List::toArray));
        added.merge(table, (long) difference.missing().size(), Long::sum);
    }

    /** It goes by the row's values, since an event in a pack has no ID. */
    private long setOneAside(Sql sql, Table table, List<Object> row) throws SQLException {
        List<String> columns = table.columns();
        if (table == Table.ORDER_EVENTS && PackedLayout.isOf(sql)) {
            ToLongFunction<String> number = column -> (Long) row.get(columns.indexOf(column));
            PackedLayout.unpackOrder(
                    sql,
                    number.applyAsLong("account_id"),
                    number.applyAsLong("session_id"),
                    number.applyAsLong("order_ref"),
                    number.applyAsLong("sequence"));
        }
        String equal = IntStream.range(0, columns.size())
                .mapToObj(column -> columns.get(column) + (row.get(column) == null ? " is null" : " = ?"))
                .collect(Collectors.joining(" and "));
        return Upkeep.setAside(
                sql,
                table,
                Timelines.NO_ID,
                "%1$s and (%2$s) in (select %2$s from %3$s where %1$s limit 1)"
                        .formatted(equal, database.rowId(), PackedLayout.storing(sql, table)),
                Stream.concat(row.stream(), row.stream())
                        .filter(Objects::nonNull)
                        .toArray());
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(stored.values());
    }
}
