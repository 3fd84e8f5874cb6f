package meridian.history.sql;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.history.rows.Batch;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;

/** One table's rows in the order of their records. No index has that order, so they are sorted once and then read on and on. */
final class StoredRows implements AutoCloseable {
    record Difference(Table table, List<List<Object>> missing, List<List<Object>> surplus) {}

    private final Table table;
    private final ResultSet row;
    private boolean hasRow;

    StoredRows(Sql sql, Table table, long after) throws SQLException {
        this.table = table;
        String source = table == Table.ORDER_EVENTS && PackedLayout.isOf(sql)
                ? "keyed_order_events where pack_through > " + after + " and"
                : table.label() + " where";
        row = sql.open(
                "select %s from %s sequence > ? order by sequence"
                        .formatted(String.join(", ", table.columns()), source),
                after);
        hasRow = row.next();
    }

    /** For the batch's records up to one, which must come after those of the last call. */
    Difference compare(Batch right, long through) throws SQLException {
        Map<List<Object>, Integer> unmatched = new LinkedHashMap<>();
        Rows rows = right.tables().get(table);
        for (int index = 0; rows != null && index < rows.count() && rows.number(index, 0) <= through; index++) {
            unmatched.merge(Arrays.asList(rows.values(index)), 1, Integer::sum);
        }
        List<List<Object>> surplus = new ArrayList<>();
        for (; hasRow && row.getLong(1) <= through; hasRow = row.next()) {
            if (row.getLong(1) > right.after() && unmatched.merge(values(), -1, Integer::sum) < 0) {
                surplus.add(values());
            }
        }
        List<List<Object>> missing = new ArrayList<>();
        unmatched.forEach((values, count) -> missing.addAll(Collections.nCopies(Math.max(0, count), values)));
        return new Difference(table, missing, surplus);
    }

    private List<Object> values() throws SQLException {
        List<Object> values = new ArrayList<>();
        for (int column = 1; column <= table.columns().size(); column++) {
            Object value = row.getObject(column);
            values.add(value instanceof Integer small ? Long.valueOf(small.longValue()) : value);
        }
        return values;
    }

    @Override
    public void close() throws SQLException {
        row.close();
    }
}
