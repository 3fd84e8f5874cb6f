package meridian.history.sql;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/** Prunes the packed layout a slice at a time, from where the last run ended. Each slice is a transaction, so it can be interrupted. */
final class PackPruning {
    private static final int PACKS_PER_SLICE = 10_000;
    private static final String PRUNE = PackedLayout.script("prune.sql");
    private static final Pattern MONTH = Pattern.compile("order_packs_[0-9]{4}_[0-9]{2}");

    private record Slice(long after, long last, long newestNanos) {}

    private PackPruning() {}

    /** As {@link Upkeep#pruneOrders}. */
    static long prune(Sql sql, long through, long beforeNanos) throws SQLException {
        long deleted = 0;
        for (long after = 0; ; sql.commit()) {
            long done = begin(sql);
            Slice slice = sliceAfter(sql, Math.max(after, done));
            if (slice.last() == 0 || slice.after() >= through) {
                break;
            }
            deleted += pruneSlice(sql, slice.after(), slice.last(), false, through, beforeNanos);
            if (slice.after() == done && slice.last() <= through && slice.newestNanos() < beforeNanos) {
                sql.update("update order_pruning set through = ?", slice.last());
            }
            // A later pack has no event that is older than any of an earlier batch.
            after = slice.newestNanos() < beforeNanos ? slice.last() : through;
        }
        long last = Progress.read(sql).orElseThrow().sequence();
        deleted += pruneSlice(sql, last, last, true, through, beforeNanos);
        sql.commit();
        shrinkEmptyMonths(sql);
        return deleted;
    }

    /** Returns the record up to which the packs have been pruned. */
    private static long begin(Sql sql) throws SQLException {
        sql.forEach("""
                select set_config('meridian.writes', 'on', true), set_config('jit', 'off', true), set_config('work_mem', '64MB', true),
                    set_config('enable_hashjoin', 'off', true), set_config('enable_mergejoin', 'off', true),
                    set_config('enable_seqscan', 'off', true), set_config('enable_bitmapscan', 'off', true)""", row -> {});
        return sql.list("select through from order_pruning for update", row -> row.getLong(1))
                .get(0);
    }

    /** It has whole batches. Its last record is 0 if there is none. */
    private static Slice sliceAfter(Sql sql, long after) throws SQLException {
        return sql.list("""
                        select max(through), max(last_nanos) from order_packs where through > ? and through <= (
                            select max(through) from (
                                select through from order_packs where through > ? and through <= (select sequence from progress)
                                order by through limit ?) as first)""", row -> new Slice(after, row.getLong(1), row.getLong(2)), after, after, PACKS_PER_SLICE)
                .get(0);
    }

    private static long pruneSlice(Sql sql, long after, long last, boolean withRows, long through, long beforeNanos)
            throws SQLException {
        return sql.list(PRUNE, row -> row.getLong(1), after, last, withRows, through, beforeNanos)
                .get(0);
    }

    /** A vacuum gives back the space of a month's packs once no snapshot can see them, but not that of their indexes. */
    private static void shrinkEmptyMonths(Sql sql) throws SQLException {
        List<String> months = sql.list("""
                select cast(cast(inhrelid as regclass) as text) from pg_inherits
                where inhparent = cast('order_packs' as regclass) and pg_relation_size(inhrelid) = 0 and pg_indexes_size(inhrelid) > 1000000""", row -> row.getString(1));
        sql.commit();
        sql.connection().setAutoCommit(true);
        for (String month : months) {
            if (MONTH.matcher(month).matches()) {
                sql.update("reindex table concurrently " + month);
            }
        }
        sql.connection().setAutoCommit(false);
    }
}
