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
        Progress progress = Progress.lock(sql)
                .filter(found -> found.abandonedAfter().isPresent())
                .orElseThrow(() -> new HistoryException(
                        "the history role has found no abandoned records in the database; is its node running?"));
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
                    setAside(sql, table, progress.timelines().currentId(), "sequence > ?", after));
        }
        CandleTable.rebuildAfter(sql, after);
        sql.update(
                "update progress set sequence = ?, time_nanos = ?, abandoned_after = null",
                after,
                newestNanos(sql, progress));
        sql.commit();
        return moved;
    }

    /** The time of the last record that has left a row. Records without rows may have followed, but the history must not claim more than it has. */
    private static long newestNanos(Sql sql, Progress progress) throws SQLException {
        long newest = progress.openedNanos();
        for (Table table : Table.values()) {
            newest = Math.max(
                    newest,
                    sql.list("select max(time_nanos) from " + table.label(), row -> row.getLong(1))
                            .get(0));
        }
        return newest;
    }

    static long setAside(Sql sql, Table table, long timelineId, String condition, Object value) throws SQLException {
        sql.update(
                "create table if not exists abandoned_%1$s as select cast(0 as bigint) as abandoned_timeline_id, * from %1$s where false"
                        .formatted(table.label()));
        sql.update(
                "insert into abandoned_%1$s select ?, * from %1$s where %2$s".formatted(table.label(), condition),
                timelineId,
                value);
        return sql.update("delete from %s where %s".formatted(table.label(), condition), value);
    }

    /**
     * Deletes the events of orders that were cancelled before a time without a fill, and returns how many. One from before the database's opening may
     * have had fills that it lacks, and is kept.
     *
     * @param through the last record that is known to be the venue's. A cancel that it has given up leaves its order open
     */
    public static long pruneOrders(Sql sql, long through, long beforeNanos) throws SQLException {
        long deleted = sql.update("""
                delete from order_events where (account_id, session_id, order_ref) in (
                    select account_id, session_id, order_ref from order_events
                    where event = 'Cancelled' and time_nanos < ? and sequence <= ?
                    intersect
                    select account_id, session_id, order_ref from order_events where event = 'Accepted'
                    except
                    select account_id, session_id, order_ref from fills)""", beforeNanos, through);
        sql.commit();
        return deleted;
    }
}
