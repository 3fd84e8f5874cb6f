package meridian.history.sql;

import java.sql.SQLException;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.history.rows.OrderPacks;
import meridian.history.rows.Rows;
import meridian.history.rows.Table;
import org.agrona.collections.IntArrayList;

/**
 * One connection's share of a batch. It commits each piece by itself, since a commit wakes the server's writer of the log. That process
 * otherwise sleeps until the log's buffers are full, and all connections then wait for the disk (journal/1840).
 */
final class Part {
    /** The advisory lock that every part holds, shared, from before it checks its batch's transaction until it has committed a piece. */
    static final int LOCK = 0x6d726474;

    /** The batch's own commit comes later in the same log, and so makes this one durable. */
    private static final String BEGIN =
            "select pg_advisory_xact_lock_shared(?, 0), set_config('meridian.writes', 'on', true), set_config('synchronous_commit', 'off', true)";

    /**
     * What the parts of a batch share.
     *
     * @param transaction the one that holds {@code progress}
     * @param partition the suffix of the tables to write to
     */
    record Work(
            String transaction,
            long through,
            String partition,
            Pieces fills,
            Pieces events,
            Map<String, Map<String, Integer>> codes) {}

    private final Sql sql;
    private final Work work;
    private final Copy fills;
    private final Copy packs;
    private final IntArrayList unpacked = new IntArrayList();
    private boolean isAnnounced;

    Part(Sql sql, Work work) {
        this.sql = sql;
        this.work = work;
        fills = new Copy(sql, PackedLayout.FILLS + work.partition(), Table.FILLS.columns());
        packs = new Copy(sql, PackedLayout.PACKS + work.partition(), OrderPacks.COLUMNS);
    }

    /** Until no piece is left. */
    void write(boolean beginsWithEvents) throws SQLException {
        if (beginsWithEvents) {
            writeEvents();
        }
        for (int[] piece = work.fills().next();
                piece.length > 0;
                piece = work.fills().next()) {
            commit(fills, work.fills().rows(), piece);
        }
        writeEvents();
    }

    /** Whether it has a row in {@code unfinished_parts}. That comes with its first piece. */
    boolean isAnnounced() {
        return isAnnounced;
    }

    /** The events that it could not pack. */
    IntStream unpacked() {
        return unpacked.intStream();
    }

    private void writeEvents() throws SQLException {
        for (int[] piece = work.events().next();
                piece.length > 0;
                piece = work.events().next()) {
            OrderPacks packer = new OrderPacks(work.events().rows(), work.through(), work.codes());
            packer.pack(piece);
            commit(
                    packs,
                    packer.packs(),
                    IntStream.range(0, packer.packs().count()).toArray());
            IntStream.of(packer.unpacked()).forEach(unpacked::addInt);
        }
    }

    private void commit(Copy copy, Rows rows, int[] chosen) throws SQLException {
        sql.forEach(BEGIN, row -> {}, LOCK);
        if (sql.list("select 1 where pg_xact_status(cast(? as xid8)) = 'in progress'", row -> true, work.transaction())
                .isEmpty()) {
            throw new SQLException("the batch's transaction has ended before its parts");
        }
        if (!isAnnounced) {
            sql.update("insert into unfinished_parts values (?)", work.through());
            isAnnounced = true;
        }
        copy.in(rows, chosen);
        sql.commit();
    }
}
