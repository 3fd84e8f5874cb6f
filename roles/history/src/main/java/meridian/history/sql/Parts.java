package meridian.history.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.history.rows.Batch;
import meridian.history.rows.Table;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;

/**
 * Writes a batch's fills and packs over several connections, while the batch's own transaction holds {@code progress}. The parts commit first,
 * and no view shows their rows until that transaction has committed too. If it never does, the next holder deletes them (journal/1321).
 */
final class Parts implements AutoCloseable {
    private static final int MOST_CONNECTIONS = 12;

    /** If the server has no room for more, it makes do with these for some batches. That leaves room for the pruning's. */
    private static final int FEWEST_CONNECTIONS = 4;

    private static final int BATCHES_WITH_FEWEST = 120;
    private static final String TOO_MANY_CONNECTIONS = "53300";

    private final Database database;
    private final Map<String, Map<String, Integer>> codes;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(MOST_CONNECTIONS, new Daemons("database-part"));
    private final List<Sql> connections = new ArrayList<>();
    private final List<CompletableFuture<Part>> running = new ArrayList<>();
    private int batchesWithFewest;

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
        if (!sql.list("select pg_try_advisory_lock(?, 0)", row -> row.getBoolean(1), Part.LOCK)
                .get(0)) {
            sql.forEach("""
                    select pg_terminate_backend(pid) from pg_locks
                    where locktype = 'advisory' and classid = ? and objid = 0 and objsubid = 2 and mode = 'ShareLock'
                        and database = (select oid from pg_database where datname = current_database())""", row -> {}, Part.LOCK);
            sql.forEach("select pg_advisory_lock(?, 0)", row -> {}, Part.LOCK);
        }
        sql.forEach("select pg_advisory_unlock(?, 0)", row -> {}, Part.LOCK);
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
        Pieces fills = new Pieces(batch, Table.FILLS, "account_id");
        Pieces events = new Pieces(batch, Table.ORDER_EVENTS, "session_id");
        Part.Work work = new Part.Work(transaction, batch.through(), partition, fills, events, codes);
        for (Sql sql : connections.subList(0, connect(fills.count() + events.count()))) {
            boolean beginsWithEvents = running.size() % 4 == 0; // So fewer meet in the same index.
            running.add(CompletableFuture.supplyAsync(() -> write(new Part(sql, work), beginsWithEvents), threads));
        }
    }

    /** Returns how many connections there are to use. */
    private int connect(int wanted) throws SQLException {
        int count = Math.min(wanted, batchesWithFewest > 0 ? FEWEST_CONNECTIONS : MOST_CONNECTIONS);
        batchesWithFewest = Math.max(0, batchesWithFewest - 1);
        try {
            while (connections.size() < count) {
                connections.add(database.connectToAppend());
            }
            return count;
        } catch (SQLException e) {
            if (!TOO_MANY_CONNECTIONS.equals(e.getSQLState()) || connections.size() < FEWEST_CONNECTIONS) {
                throw e;
            }
            while (connections.size() > FEWEST_CONNECTIONS) {
                CloseHelper.quietClose(connections.remove(connections.size() - 1));
            }
            batchesWithFewest = BATCHES_WITH_FEWEST;
            return FEWEST_CONNECTIONS;
        }
    }

    /** Waits for the parts, and writes the events that they could not pack. */
    void finish(Sql holder, Batch batch) throws SQLException {
        List<Part> done;
        try {
            done = running.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            if (e.getCause() instanceof SQLException cause) {
                throw cause;
            }
            throw e;
        }
        if (holder.update("delete from unfinished_parts where through = ?", batch.through())
                != done.stream().filter(Part::isAnnounced).count()) {
            throw new SQLException("the role's connections do not all lead to the same database");
        }
        running.clear();
        new Copy(holder, PackedLayout.EVENT_ROWS, Table.ORDER_EVENTS.columns())
                .in(
                        batch.tables().get(Table.ORDER_EVENTS),
                        done.stream().flatMapToInt(Part::unpacked).toArray());
    }

    private static Part write(Part part, boolean beginsWithEvents) {
        try {
            part.write(beginsWithEvents);
            return part;
        } catch (SQLException e) {
            throw new CompletionException(e);
        }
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
