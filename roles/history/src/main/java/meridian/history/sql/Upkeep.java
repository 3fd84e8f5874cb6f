package meridian.history.sql;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.history.HistoryException;
import meridian.history.rows.Table;

/** The two ways in which an operator may take rows out. */
public final class Upkeep {
    private Upkeep() {}

    /** Moves the rows of records that the venue has given up into tables of their own, and returns how many each has got. */
    public static Map<String, Long> rewind(Sql sql, long clusterId) throws SQLException {
        sql.update("update progress set singleton = 1"); // For its lock.
        Progress progress = Progress.read(sql)
                .filter(found -> found.abandonedAfter().isPresent())
                .orElseThrow(
                        () -> new HistoryException("the history role has found no abandoned records in the database"));
        progress.requireCluster(clusterId);
        long after = progress.abandonedAfter().orElseThrow();
        if (after < progress.openedAt()) {
            throw new HistoryException(
                    "even the database's opening balances are of abandoned records. Keep it, and give the role a new one");
        }
        Map<String, Long> moved = new LinkedHashMap<>();
        for (Table table : Table.values()) {
            moved.put(
                    "abandoned_" + table.label(),
                    setAside(sql, table.label(), after, progress.timelines().currentId()));
        }
        CandleTable.rebuildAfter(sql, after);
        sql.update("update progress set sequence = ?, abandoned_after = null", after);
        sql.commit();
        return moved;
    }

    private static long setAside(Sql sql, String table, long after, long timelineId) throws SQLException {
        sql.update(
                "create table if not exists abandoned_%1$s as select cast(0 as bigint) as abandoned_timeline_id, * from %1$s where false"
                        .formatted(table));
        sql.update(
                "insert into abandoned_%1$s select ?, * from %1$s where sequence > ?".formatted(table),
                timelineId,
                after);
        return sql.update("delete from %s where sequence > ?".formatted(table), after);
    }

    /** Deletes the events of orders that were cancelled before a time without a fill, and returns how many. */
    public static long pruneOrders(Sql sql, long clusterId, long beforeNanos) throws SQLException {
        Progress.read(sql).ifPresent(progress -> progress.requireCluster(clusterId));
        sql.commit(); // SQLite cannot write in a transaction that has read what the role has since changed.
        long deleted = sql.update("""
                delete from order_events where (account_id, session_id, order_ref) in (
                    select account_id, session_id, order_ref from order_events where event = 'Cancelled' and time_nanos < ?
                    except
                    select account_id, session_id, order_ref from fills)""", beforeNanos);
        sql.commit();
        return deleted;
    }
}
