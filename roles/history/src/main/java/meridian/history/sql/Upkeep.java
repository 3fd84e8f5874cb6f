package meridian.history.sql;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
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
        if (PackedLayout.isOf(sql)) {
            PackedLayout.prepareRewind(sql, after);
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
                    sql.list("select max(time_nanos) from " + PackedLayout.storing(sql, table), row -> row.getLong(1))
                            .get(0));
        }
        return !PackedLayout.isOf(sql)
                ? newest
                : Math.max(
                        newest,
                        sql.list("select max(last_nanos) from order_packs", row -> row.getLong(1))
                                .get(0));
    }

    static long setAside(Sql sql, Table table, long timelineId, String condition, Object... values)
            throws SQLException {
        String stored = PackedLayout.storing(sql, table);
        sql.update(
                "create table if not exists abandoned_%s as select cast(0 as bigint) as abandoned_timeline_id, * from %s where false"
                        .formatted(table.label(), stored));
        sql.update(
                "insert into abandoned_%s select ?, * from %s where %s".formatted(table.label(), stored, condition),
                Stream.concat(Stream.of(timelineId), Stream.of(values)).toArray());
        return sql.update("delete from %s where %s".formatted(stored, condition), values);
    }

    /**
     * Deletes the events of orders that were cancelled before a time without a fill, and returns how many. One from before the database's opening may
     * have had fills that it lacks, and is kept.
     *
     * @param through the last record that is known to be the venue's. A cancel that it has given up leaves its order open
     */
    public static long pruneOrders(Sql sql, long through, long beforeNanos) throws SQLException {
        if (PackedLayout.isOf(sql)) {
            return PackPruning.prune(sql, through, beforeNanos);
        }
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
