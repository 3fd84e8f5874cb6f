package meridian.history.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import meridian.history.rows.Batch;
import meridian.history.rows.OrderPacks;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;

/**
 * Writes a batch's fills and packs over several connections, while the batch's own transaction holds {@code progress}. The parts commit first,
 * and no view shows their rows until that transaction has committed too. If it never does, the next holder deletes them (journal/1321).
 */
final class Parts implements AutoCloseable {
    private static final int CONNECTIONS = 4;
    private static final int LEAST_ROWS_PER_PART = 2_000;

    /** The advisory lock that every part holds, shared, from before it checks its batch's transaction until it ends. */
    private static final int LOCK = 0x6d726474;

    private static final int[] NONE = {};

    private final Database database;
    private final Map<String, Map<String, Integer>> codes;
    private final ExecutorService threads = Executors.newFixedThreadPool(CONNECTIONS, new Daemons("database-part"));
    private final Sql[] connections = new Sql[CONNECTIONS];
    private final List<CompletableFuture<int[]>> running = new ArrayList<>();

    Parts(Database database, Map<String, Map<String, Integer>> codes) {
        this.database = database;
        this.codes = codes;
    }

    static boolean take(Table table) {
        return table == Table.FILLS || table == Table.ORDER_EVENTS;
    }

    /**
     * For a transaction that holds {@code progress}. Any part that is still at work is then of a batch that has failed, and is ended.
     *
     * @param last as committed. A month from a later dump has rows beyond it too, although no part has announced them
     */
    static boolean areUnfinished(Sql sql, long last) throws SQLException {
        if (!sql.list("select pg_try_advisory_lock(?, 0)", row -> row.getBoolean(1), LOCK)
                .get(0)) {
            sql.forEach("""
                    select pg_terminate_backend(pid) from pg_locks
                    where locktype = 'advisory' and classid = ? and objid = 0 and objsubid = 2 and mode = 'ShareLock'
                        and database = (select oid from pg_database where datname = current_database())""", row -> {}, LOCK);
            sql.forEach("select pg_advisory_lock(?, 0)", row -> {}, LOCK);
        }
        sql.forEach("select pg_advisory_unlock(?, 0)", row -> {}, LOCK);
        String anyLeft = """
                select 1 where exists (select from unfinished_parts)
                    or greatest((select max(sequence) from stored_fills), (select max(through) from order_packs)) > ?""";
        return !sql.list(anyLeft, row -> true, last).isEmpty();
    }

    /** Takes {@code progress}. New parts would wait for the keys of the deleted rows, so none may start before this is committed. */
    static void dropUnfinished(Sql sql) throws SQLException {
        long last = Progress.lock(sql).orElseThrow().sequence();
        if (areUnfinished(sql, last)) {
            sql.update("delete from unfinished_parts");
            sql.update("delete from stored_fills where sequence > ?", last);
            sql.update("delete from order_packs where through > ?", last);
        }
    }

    /**
     * @param holder has just moved {@code progress} to the batch's end, and has found no unfinished parts
     * @param partition the suffix of the tables to write to
     */
    void start(Sql holder, Batch batch, String partition) throws SQLException {
        String transaction = holder.list("select cast(pg_current_xact_id() as text)", row -> row.getString(1))
                .get(0);
        int[] fills = sorted(batch, Table.FILLS, "account_id");
        int[] events = sorted(batch, Table.ORDER_EVENTS, "session_id");
        int count =
                Math.min(CONNECTIONS, (fills.length + events.length + LEAST_ROWS_PER_PART - 1) / LEAST_ROWS_PER_PART);
        for (int index = 0; index < count; index++) {
            Part part = new Part(
                    index, transaction, batch, partition, share(fills, index, count), share(events, index, count));
            running.add(CompletableFuture.supplyAsync(() -> writeUnchecked(part), threads));
        }
    }

    /** Waits for the parts, and writes the events that they could not pack. */
    void finish(Sql holder, Batch batch) throws SQLException {
        int[] unpacked;
        try {
            unpacked = running.stream()
                    .flatMapToInt(part -> IntStream.of(part.join()))
                    .toArray();
        } catch (CompletionException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw cause;
            }
            throw e;
        }
        if (holder.update("delete from unfinished_parts where through = ?", batch.through()) != running.size()) {
            throw new SQLException("the role's connections do not all lead to the same database");
        }
        running.clear();
        Table events = Table.ORDER_EVENTS;
        Copy.in(
                holder,
                PackedLayout.EVENT_ROWS,
                events.columns(),
                batch.tables().get(events),
                unpacked);
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Part(int index, String transaction, Batch batch, String partition, int[] fills, int[] events) {}

    private int[] writeUnchecked(Part part) {
        try {
            return write(part);
        } catch (SQLException e) {
            throw new CompletionException(e);
        }
    }

    private int[] write(Part part) throws SQLException {
        if (connections[part.index()] == null) {
            connections[part.index()] = database.connectToAppend();
        }
        Sql sql = connections[part.index()];
        Batch batch = part.batch();
        // The batch's own commit comes later in the same log, and so makes this one durable.
        sql.forEach(
                "select pg_advisory_xact_lock_shared(?, 0), set_config('meridian.writes', 'on', true), set_config('synchronous_commit', 'off', true)",
                row -> {},
                LOCK);
        String announce = "insert into unfinished_parts select ? where pg_xact_status(cast(? as xid8)) = 'in progress'";
        if (sql.update(announce, batch.through(), part.transaction()) == 0) {
            throw new SQLException("the batch's transaction has ended before its parts");
        }
        Rows fills = batch.tables().get(Table.FILLS);
        Copy.in(sql, PackedLayout.FILLS + part.partition(), Table.FILLS.columns(), fills, part.fills());
        OrderPacks packer = new OrderPacks(batch.tables().get(Table.ORDER_EVENTS), batch.through(), codes);
        packer.pack(part.events());
        int[] all = IntStream.range(0, packer.packs().count()).toArray();
        Copy.in(sql, PackedLayout.PACKS + part.partition(), OrderPacks.COLUMNS, packer.packs(), all);
        sql.commit();
        return packer.unpacked();
    }

    private static int[] sorted(Batch batch, Table table, String column) {
        Rows rows = batch.tables().get(table);
        return rows == null ? NONE : Copy.sortedBy(column, table, rows);
    }

    private static int[] share(int[] rows, int index, int count) {
        return Arrays.copyOfRange(rows, rows.length * index / count, rows.length * (index + 1) / count);
    }

    /** Each part ends by itself, if only by its socket's timeout, and then its connection is closed. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void close() {
        CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> CloseHelper.quietCloseAll(connections));
        threads.shutdown();
    }
}
