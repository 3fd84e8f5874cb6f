package meridian.history.sql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import meridian.history.rows.Batch;
import meridian.history.rows.OrderPacks;
import meridian.history.rows.Table;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;
import org.agrona.collections.IntArrayList;

/**
 * Writes a batch's fills and packs over several connections, while the batch's own transaction holds {@code progress}. The parts commit first,
 * and no view shows their rows until that transaction has committed too. If it never does, the next holder deletes them (journal/1321).
 */
final class Parts implements AutoCloseable {
    private static final int MOST_CONNECTIONS = 8;

    /** If the server has no room for more, it makes do with these for some batches. That leaves room for the pruning's. */
    private static final int FEWEST_CONNECTIONS = 4;

    private static final int BATCHES_WITH_FEWEST = 120;
    private static final String TOO_MANY_CONNECTIONS = "53300";

    /** The advisory lock that every part holds, shared, from before it checks its batch's transaction until it ends. */
    private static final int LOCK = 0x6d726474;

    private final Database database;
    private final Map<String, Map<String, Integer>> codes;
    private final ExecutorService threads =
            Executors.newFixedThreadPool(MOST_CONNECTIONS, new Daemons("database-part"));
    private final List<Sql> connections = new ArrayList<>();
    private final List<CompletableFuture<int[]>> running = new ArrayList<>();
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
        Pieces fills = new Pieces(batch, Table.FILLS, "account_id");
        Pieces events = new Pieces(batch, Table.ORDER_EVENTS, "session_id");
        int count = connect((fills.rowCount() + events.rowCount() + Pieces.LEAST_ROWS - 1) / Pieces.LEAST_ROWS);
        for (int index = 0; index < count; index++) {
            Part part = new Part(index, connections.get(index), transaction, batch.through(), partition, fills, events);
            running.add(CompletableFuture.supplyAsync(() -> writeUnchecked(part), threads));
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
        new Copy(holder, PackedLayout.EVENT_ROWS, Table.ORDER_EVENTS.columns())
                .in(batch.tables().get(Table.ORDER_EVENTS), unpacked);
    }

    private record Part(
            int index, Sql sql, String transaction, long through, String partition, Pieces fills, Pieces events) {}

    private int[] writeUnchecked(Part part) {
        try {
            return write(part);
        } catch (SQLException e) {
            throw new CompletionException(e);
        }
    }

    private int[] write(Part part) throws SQLException {
        Sql sql = part.sql();
        // The batch's own commit comes later in the same log, and so makes this one durable.
        sql.forEach(
                "select pg_advisory_xact_lock_shared(?, 0), set_config('meridian.writes', 'on', true), set_config('synchronous_commit', 'off', true)",
                row -> {},
                LOCK);
        String announce = "insert into unfinished_parts select ? where pg_xact_status(cast(? as xid8)) = 'in progress'";
        if (sql.update(announce, part.through(), part.transaction()) == 0) {
            throw new SQLException("the batch's transaction has ended before its parts");
        }
        IntArrayList unpacked = new IntArrayList();
        if (part.index() == 0) { // It sorts the events while another sorts the fills.
            writeEvents(part, unpacked);
        }
        writeFills(part);
        writeEvents(part, unpacked);
        sql.commit();
        return unpacked.toIntArray();
    }

    private static void writeFills(Part part) throws SQLException {
        Copy copy = new Copy(part.sql(), PackedLayout.FILLS + part.partition(), Table.FILLS.columns());
        for (int[] piece = part.fills().next();
                piece.length > 0;
                piece = part.fills().next()) {
            copy.in(part.fills().rows(), piece);
        }
    }

    private void writeEvents(Part part, IntArrayList unpacked) throws SQLException {
        Copy copy = new Copy(part.sql(), PackedLayout.PACKS + part.partition(), OrderPacks.COLUMNS);
        for (int[] piece = part.events().next();
                piece.length > 0;
                piece = part.events().next()) {
            OrderPacks packer = new OrderPacks(part.events().rows(), part.through(), codes);
            packer.pack(piece);
            copy.in(packer.packs(), IntStream.range(0, packer.packs().count()).toArray());
            IntStream.of(packer.unpacked()).forEach(unpacked::addInt);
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
