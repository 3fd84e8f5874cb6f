package meridian.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import meridian.core.Core;
import meridian.history.rows.Batch;
import meridian.history.rows.ManyFills;
import meridian.history.sql.Database;
import meridian.history.sql.HistoryWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Batches with more pieces than there are connections, each in the memory of the one before. */
@Tag("slow")
class LargeBatchTest extends PackedScene {
    private static final int START = 3_000;

    @Test
    void theirRowsAndTotalsAreThoseThatOneConnectionWrites() throws SQLException {
        writeLargeBatches(packed);
        writeLargeBatches(plain);

        assertSameRows();
        assertThat(sorted(packed, "select * from fill_totals"))
                .isNotEmpty()
                .isEqualTo(sorted(plain, "select * from fill_totals"));
        assertThat(count("unfinished_parts")).isZero();
    }

    @Test
    void theyAreWrittenWhereTheRoleMayMakeOnlyTheSixConnectionsOfTheLastRelease() throws Exception {
        // The connections that have ended may take a moment to go, so the limit comes once only the writer's own is
        // left.
        Core core = LedgerTest.write(VENUE, packed, 0, START);
        try (HistoryWriter writer = new HistoryWriter(packed, LedgerTest.CLUSTER)) {
            writer.progress();
            while (count("pg_stat_activity where datname = current_database()") > 2) {
                Thread.sleep(20);
            }
            server.client("psql", "postgres", "-c", "alter database " + name + " connection limit 6");
            append(writer, core);
        }
        server.client("psql", "postgres", "-c", "alter database " + name + " connection limit -1");

        writeLargeBatches(plain);
        assertSameRows();
    }

    private static void writeLargeBatches(Database database) throws SQLException {
        Core core = LedgerTest.write(VENUE, database, 0, START);
        try (HistoryWriter writer = new HistoryWriter(database, LedgerTest.CLUSTER)) {
            append(writer, core);
        }
    }

    private static void append(HistoryWriter writer, Core core) throws SQLException {
        ManyFills fills = new ManyFills(core);
        for (int batches = 0; batches < 2; batches++) {
            Batch batch = fills.next();
            assertThat(writer.append(batch)).isTrue();
            batch.release();
        }
    }
}
