package meridian.history;

import static meridian.history.LedgerTest.write;
import static meridian.history.LocalPostgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.history.rows.Batch;
import meridian.history.rows.ManyFills;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import meridian.history.sql.Sql;
import meridian.history.sql.SqlCall;
import meridian.history.sql.Upkeep;
import meridian.protocol.OutputHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A batch's own connection dies at a chosen moment, while those of its parts live on. */
@Tag("slow")
class UnfinishedBatchTest extends PackedScene {
    private static final String WAITING = "locktype = 'advisory' and objid = 1 and not granted";
    private static final String BATCH = "relation = cast('progress' as regclass) and mode = 'RowExclusiveLock'";

    @BeforeEach
    void writeHalf() throws SQLException {
        writeBoth(HALF);
    }

    @Test
    void partsThatHaveCommittedAreSeenByNobodyAndAreNotWrittenTwice() throws Exception {
        leaveCommittedParts();

        assertSameRows();
        assertThat(count("ledger where sequence > " + HALF)
                        + count("order_pack_keys")
                        - count("order_packs where through <= " + HALF))
                .isZero();
        write(VENUE, packed, HALF, RECORDS); // Its first batch has the same keys as those rows.
        write(VENUE, plain, HALF, RECORDS);
        assertSameRows();
    }

    /** As when a later dump's month has been loaded beside an earlier dump. */
    @Test
    void norAreRowsBeyondTheProgressThatNoPartHasAnnounced() throws Exception {
        leaveCommittedParts();
        execute(packed, "delete from unfinished_parts");

        write(VENUE, packed, HALF, RECORDS);
        write(VENUE, plain, HALF, RECORDS);

        assertSameRows();
    }

    @Test
    void theyAreDeletedUnderAPublicationOfEveryTableToo() throws Exception {
        leaveCommittedParts();
        execute(packed, "create publication everything for table unfinished_parts, order_packs, stored_fills");

        write(VENUE, packed, HALF, RECORDS);
        write(VENUE, plain, HALF, RECORDS);

        assertSameRows();
    }

    @Test
    void norDoesARewindTakeThemForTheVenuesRows() throws Exception {
        leaveCommittedParts();

        try (HistoryWriter writer = new HistoryWriter(packed, LedgerTest.CLUSTER);
                Sql sql = packed.connectToMaintain()) {
            writer.markAbandoned(writer.progress().orElseThrow(), HALF - 1_000);
            Upkeep.rewind(sql, LedgerTest.CLUSTER);
        }

        assertThat(count("abandoned_fills where sequence > " + HALF)
                        + count("abandoned_order_events where sequence > " + HALF))
                .isZero();
        writeBoth(RECORDS);
        assertSameRows();
    }

    @Test
    void aPartThatIsStillAtWorkCannotCommitBehindTheNextWriter() throws Exception {
        // Only the first part to come is held up, after it has passed its check.
        execute(
                packed,
                "create sequence parts",
                """
                create function hold() returns trigger language plpgsql as $$
                begin perform pg_advisory_xact_lock(1) where nextval('parts') = 1; return null; end $$""",
                "create trigger hold after insert on unfinished_parts execute function hold()");
        CompletableFuture<?> first;
        try (Sql holder = packed.connectToMaintain()) {
            holder.forEach("select pg_advisory_xact_lock(1)", row -> {});
            first = writeInBackground();
            awaitSome("pg_locks where " + WAITING);
            terminate(BATCH);

            write(VENUE, packed, HALF, RECORDS);
        }
        write(VENUE, plain, HALF, RECORDS);

        assertThatThrownBy(first::join).hasCauseInstanceOf(SQLException.class);
        assertThat(count("unfinished_parts")).isZero();
        assertSameRows();
    }

    /** The batch has 15 pieces, so some are left once each of the twelve parts has had one. */
    @Test
    void aPartThatHasCommittedOnePieceWritesNoMoreOnceItsBatchHasEnded() throws Exception {
        Batch large = new ManyFills(VENUE.coreAt(HALF, OutputHandler.NOBODY)).next();
        execute(
                packed,
                "create function hold() returns trigger language plpgsql as $$ begin perform pg_advisory_xact_lock(1); return null; end $$",
                "create trigger hold after insert on unfinished_parts execute function hold()");
        CompletableFuture<?> first;
        try (Sql holder = packed.connectToMaintain()) {
            holder.forEach("select pg_advisory_xact_lock(1)", row -> {});
            first = inBackground(() -> append(packed, large));
            awaitSome("(select from pg_locks where " + WAITING + " having count(*) = 12) as every_part");
            terminate(BATCH);
            awaitSome("(select from pg_locks where " + BATCH + " having count(*) = 0) as no_batch");
        }

        assertThatThrownBy(first::join).hasRootCauseMessage("the batch's transaction has ended before its parts");
        assertSameRows();
        assertThat(append(packed, large) && append(plain, large)).isTrue();
        assertSameRows();
    }

    private static boolean append(Database database, Batch batch) throws SQLException {
        try (HistoryWriter writer = new HistoryWriter(database, LedgerTest.CLUSTER)) {
            return writer.append(batch);
        }
    }

    private void leaveCommittedParts() throws Exception {
        execute(
                packed,
                "create function hold() returns trigger language plpgsql as $$ begin perform pg_advisory_xact_lock(1); return null; end $$",
                "create trigger hold after delete on unfinished_parts for each row execute function hold()");
        try (Sql holder = packed.connectToMaintain()) {
            holder.forEach("select pg_advisory_xact_lock(1)", row -> {});
            CompletableFuture<?> writing = writeInBackground();
            awaitSome("pg_locks where " + WAITING);
            terminate(WAITING);
            assertThatThrownBy(writing::join).hasCauseInstanceOf(SQLException.class);
        }
        assertThat(count("stored_fills")).isGreaterThan(count("fills"));
    }

    private CompletableFuture<?> writeInBackground() {
        return inBackground(() -> write(VENUE, packed, HALF, RECORDS));
    }

    private static CompletableFuture<?> inBackground(SqlCall<?> writing) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        writing.call();
                    } catch (SQLException e) {
                        throw new CompletionException(e);
                    }
                },
                work -> new Thread(work).start());
    }

    private void terminate(String locks) throws SQLException {
        assertThat(LedgerTest.select(packed, "select pg_terminate_backend(pid) from pg_locks where " + locks))
                .containsExactly("t");
    }

    private void awaitSome(String from) throws SQLException, InterruptedException {
        while (count(from) == 0) {
            Thread.sleep(20);
        }
    }
}
