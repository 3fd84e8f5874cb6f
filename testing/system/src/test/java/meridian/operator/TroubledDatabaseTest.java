package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The history role's connections to a PostgreSQL that is in trouble. No node runs. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TroubledDatabaseTest extends HistoryScene {
    private Postgres postgres;
    private Database database;
    private Database impatient;

    @BeforeEach
    void start() throws Exception {
        create(layout().withKeys());
        postgres = new Postgres(cluster.config().keys().orElseThrow().node(HISTORY));
        Path file = Files.writeString(
                DatabaseFile.beside(cluster.clusterFile()), postgres.settings(Path.of("keys/authorities/nodes.pem")));
        postgres.start();
        database = Database.of(DatabaseFile.read(file));
        impatient = Database.of(DatabaseFile.read(file), 2);
        onceItAnswers(database).close();
        database.migrate();
    }

    @Test
    void aLockOnTheListOfMigrationsIsNotAwaitedForEver() throws SQLException {
        try (Sql holder = connect()) {
            holder.update("lock table flyway_schema_history");
            assertThatThrownBy(impatient::migrate).isInstanceOf(SQLException.class);
        }
    }

    /** Every reader would queue behind it meanwhile. Without a limit of its own, it would outlast this test. */
    @Test
    void norDoesTheNewColumnWaitBehindADump() throws SQLException {
        Database patient = Database.of(DatabaseFile.read(DatabaseFile.beside(cluster.clusterFile())), 600);
        try (Sql dump = connect()) {
            readFillsBeforeTheNewColumn(dump);
            assertThatThrownBy(patient::migrate).hasMessageContaining("lock timeout");
        }
        patient.migrate();
    }

    @Test
    @ExpectedToFail(
            value = "KD2: no column can be added to a table that is being read",
            withExceptions = SQLException.class)
    void theHistoryIsUpgradedDuringADump() throws SQLException {
        try (Sql dump = connect()) {
            readFillsBeforeTheNewColumn(dump);
            database.migrate();
        }
    }

    private static void readFillsBeforeTheNewColumn(Sql dump) throws SQLException {
        dump.update("alter table fills drop column notional");
        dump.update("delete from flyway_schema_history where version > '5'");
        dump.commit();
        dump.update("lock table fills in access share mode");
    }

    @Test
    void norIsAServerThatHasStoppedReading() throws Exception {
        String moreThanSocketsHold = "x".repeat(32 << 20);
        try (Sql sql = onceItAnswers(impatient)) {
            postgres.signal("STOP");
            assertThatThrownBy(() -> sql.update("update transfers set reference = ?", moreThanSocketsHold))
                    .isInstanceOf(SQLException.class);
        }
    }

    @Test
    void aCommandDoesNotWaitForALockForEver() throws SQLException {
        try (Sql holder = connect();
                Sql reading = impatient.connectToRead();
                Sql changing = impatient.connectToMaintain()) {
            holder.update("lock table transfers");

            for (Sql sql : List.of(reading, changing)) {
                assertThatThrownBy(() -> sql.forEach("select from transfers", row -> {}))
                        .hasMessageContaining("lock timeout");
            }
        }
    }

    @Test
    void aCommandWaitsForALongStatementButNotForAFrozenServer() throws Exception {
        try (Sql sql = impatient.connectToRead()) {
            assertThat(sql.list("select 1 from pg_sleep(3)", row -> row.getInt(1)))
                    .containsExactly(1);

            postgres.signal("STOP");

            assertThatThrownBy(() -> sql.forEach("select from transfers", row -> {}))
                    .isInstanceOf(SQLException.class);
        }
    }

    @Test
    void aFrozenCommandDoesNotKeepTheRoleOut() throws SQLException {
        try (Sql frozen = impatient.connectToMaintain();
                Sql role = database.connectToAppend()) {
            frozen.update("lock table transfers");

            assertThat(role.update("delete from transfers")).isZero();
        }
    }

    /** Loading it drops only what it has itself, and so leaves what later migrations have made. */
    @Test
    void aDumpOfAnEarlierReleaseCanBeLoadedOverAnUpgradedDatabase() throws Exception {
        postgres.client(
                "psql",
                "-c",
                "drop table mendings, fill_totals; drop index fills_by_order, last_fills_by_account;"
                        + " drop function require_progress, forget_totals cascade; delete from flyway_schema_history where version > '3'");
        postgres.client("pg_dump", "-Fc", "-f", "dump");
        database.migrate();
        postgres.client("pg_restore", "--clean", "dump");

        database.migrate();
        try (Sql sql = connect()) {
            assertThat(sql.update("delete from mendings")).isZero();
            assertThatThrownBy(() -> sql.update("insert into transfers select * from transfers"))
                    .hasMessageContaining("takes no rows from elsewhere");
        }
    }

    @Test
    void whoeverCouldReadFillsCanReadTheirTotalsAfterAnUpgrade() throws Exception {
        try (Sql sql = connect()) {
            sql.update("grant select on fills to pg_monitor");
            sql.update("delete from flyway_schema_history where version > '6'");
            sql.commit();

            database.migrate();

            assertThat(sql.list(
                            "select has_table_privilege('pg_monitor', 'fill_totals', 'select')",
                            row -> row.getBoolean(1)))
                    .containsExactly(true);
            assertThat(sql.mayRead("fill_totals")).isTrue();
            assertThat(sql.mayRead("no_such_table")).isFalse();
        }
    }

    private static Sql onceItAnswers(Database database) throws InterruptedException {
        while (true) {
            try {
                return database.connectToAppend();
            } catch (SQLException starting) {
                Thread.sleep(100);
            }
        }
    }

    @AfterEach
    void stopPostgres() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }
}
