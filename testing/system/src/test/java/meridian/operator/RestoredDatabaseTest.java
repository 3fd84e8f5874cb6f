package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.history.sql.Sql;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.Test;

/** An operator loads a dump of the history's database, and leaves its node running. */
class RestoredDatabaseTest extends HistoryScene {
    private static final String EMPTY = "drop schema public cascade; create schema public;";

    @Test
    void noRowIsDoubledWhicheverComesFirstAndDamageIsMended() throws Exception {
        create(layout().withKeys());
        try (Postgres postgres =
                new Postgres(cluster.config().keys().orElseThrow().node(HISTORY))) {
            Files.writeString(
                    DatabaseFile.beside(cluster.clusterFile()),
                    postgres.settings(Path.of("keys/authorities/nodes.pem")));
            postgres.start();
            form();
            awaitHistory();
            postgres.client("pg_dump", "-Fc", "-f", "dump");
            postgres.client("pg_dump", "-f", "dump.sql");
            postgres.client("pg_dump", "--section=pre-data", "-f", "tables.sql");

            empty(postgres);
            cluster.start(HISTORY);
            awaitHistory();
            postgres.client("psql", "-f", "dump.sql");
            assertThat(succeed("reconcile")).contains("no difference");

            empty(postgres);
            postgres.client("psql", "-f", "tables.sql");
            postgres.client("pg_restore", "--data-only", "-t", "flyway_schema_history", "dump");
            cluster.start(HISTORY);
            awaitComplaint("a dump has not been loaded to its end");
            postgres.client("psql", "-c", "delete from flyway_schema_history");
            postgres.client("pg_restore", "--section=data", "--section=post-data", "dump");
            awaitHistory();
            assertThat(succeed("reconcile")).contains("no difference");

            try (Sql sql = connect()) {
                sql.update("update progress set singleton = 1");
                sql.update("insert into transfers select * from transfers where to_account_id = 11");
                sql.update("delete from transfers where to_account_id = 12");
                sql.commit();
            }
            assertThat(Shell.on(cluster.directory(), "reconcile").status()).isEqualTo(3);
            assertThat(succeed("mend-history")).containsPattern("transfers +[1-9]\\d* +[1-9]");
            assertThat(succeed("reconcile")).contains("no difference");
        }
    }

    private void empty(Postgres postgres) throws IOException, InterruptedException {
        cluster.process(HISTORY).kill();
        postgres.client("psql", "-c", EMPTY);
    }
}
