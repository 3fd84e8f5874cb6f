package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.history.read.Events;
import meridian.history.read.HistoryReader;
import meridian.history.sql.Sql;
import meridian.operator.cluster.Await;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.Setting;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

class PostgresHistoryTest extends HistoryScene {
    private static final String AWKWARD = "+1+1,\"a\" \\N'); drop table fills; --";

    private final Queue<String> told = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean trading = new AtomicBoolean(true);
    private CompletableFuture<Void> load;

    @Test
    void everyFillIsWrittenOnceThoughTheRoleAndTheDatabaseAreKilledUnderLoad() throws Exception {
        create(layout().withKeys().set(Setting.SNAPSHOT_EVERY_MESSAGES, 10_000));
        try (Postgres postgres =
                new Postgres(cluster.config().keys().orElseThrow().node(HISTORY))) {
            Path file = DatabaseFile.beside(cluster.clusterFile());
            String settings = postgres.settings(Path.of("keys/authorities/nodes.pem"));
            Files.writeString(file, settings);
            postgres.start();
            form();

            tradeThroughFaults(postgres);

            awaitHistory();
            try (Sql sql = connect()) {
                List<String> written = sql.list(
                        "select concat_ws(' ', account_id, execution_id, order_ref, price, quantity, fee) from fills",
                        row -> row.getString(1));
                assertThat(written.stream().sorted().toList())
                        .isEqualTo(told.stream().sorted().toList());
                assertThat(sql.list(
                                "select concat_ws(' ', price, quantity, fee) from decimal_fills where liquidity = 'Taker' limit 1",
                                row -> row.getString(1)))
                        .containsExactly("60000.00 0.00100000 0.030000");
                assertThat(fillsInTheStream(sql)).isEqualTo(told.size());
            }
            assertThat(succeed("reconcile")).contains("no difference");
            assertThat(succeed("fills 11 --csv --instrument btc-usd")
                            .lines()
                            .filter(line -> line.contains(",BTC-USD,"))
                            .count())
                    .isEqualTo(told.size() / 2);
            aReferenceStaysText();
            aPlantedDifferenceIsFound();

            Files.writeString(file, settings.replace("s3cret", "s3cret2"));
            assertThat(Shell.on(cluster.directory(), "fills 11").output())
                    .contains("password authentication failed")
                    .doesNotContain("s3cret");
            assertThat(cluster.process(HISTORY).log())
                    .content()
                    .contains("database_failed")
                    .doesNotContain("s3cret");
        }
    }

    private long fillsInTheStream(Sql sql) throws SQLException {
        HistoryReader history = new HistoryReader(sql, cluster.config().id());
        long fills = 0;
        for (Events.Cursor cursor = Events.Cursor.START;
                cursor.sequence() < history.progress().sequence(); ) {
            Events.Found page = (Events.Found) new Events(history).after(cursor, 500);
            fills +=
                    page.events().stream().filter(Events.Fill.class::isInstance).count();
            cursor = page.next();
        }
        return fills;
    }

    private void tradeThroughFaults(Postgres postgres) throws Exception {
        load = CompletableFuture.runAsync(this::trade);
        try {
            awaitMoreFills();
            cluster.process(HISTORY).kill();
            awaitMoreFills();
            cluster.start(HISTORY);
            awaitHistory();

            postgres.kill();
            awaitComplaint("fails");
            awaitMoreFills();
            postgres.start();
            awaitHistory();

            postgres.signal("STOP");
            awaitMoreFills();
            awaitMoreFills();
            cluster.process(HISTORY).kill(); // With a transaction under way.
            postgres.signal("CONT");
            cluster.start(HISTORY);
            awaitHistory();
        } finally {
            trading.set(false);
        }
        load.join();
    }

    private void aReferenceStaysText() throws SQLException {
        cluster.venue().request(operator -> operator.deposit(8, 1, 1, AWKWARD));
        awaitHistory();

        assertThat(succeed("statement 8 --csv"))
                .contains(",0.000001,100000000.000001,,,\"'" + AWKWARD.replace("\"", "\"\"") + "\"\n");
        try (Sql sql = connect()) {
            assertThat(sql.list(
                            "select reference from decimal_ledger where amount = 0.000001", row -> row.getString(1)))
                    .containsExactly(AWKWARD);
        }
    }

    private void aPlantedDifferenceIsFound() throws SQLException {
        try (Sql sql = connect()) {
            sql.update("update fills set fee = fee + 1 where account_id = 11 and execution_id = 5");
            sql.commit();
        }
        Shell.Result found = Shell.on(cluster.directory(), "reconcile");

        assertThat(found.status()).isEqualTo(3);
        assertThat(found.output())
                .contains("in 2 of the")
                .containsPattern("fees +USD")
                .containsPattern("11 +USD");
    }

    private void awaitMoreFills() {
        int enough = told.size() + 2_000;
        Await.until("more fills", PATIENCE, () -> {
            load.getNow(null);
            return Await.unless(told.size() >= enough, "trading has stopped");
        });
    }

    private void trade() {
        try (TraderClient alice = trader(ExampleVenue.ALICE);
                TraderClient bob = trader(ExampleVenue.BOB)) {
            while (trading.get()) {
                List<CompletableFuture<?>> outcomes = new ArrayList<>();
                for (Side side : List.of(Side.Buy, Side.Sell)) {
                    for (int count = 0; count < 20; count++) {
                        outcomes.add(alice.place(Order.limit(1, side, 6_000_000, 100_000)));
                        outcomes.add(
                                bob.place(Order.limit(1, side == Side.Buy ? Side.Sell : Side.Buy, 6_000_000, 100_000)));
                    }
                    // A busy machine may reject some for their deadlines.
                    outcomes.forEach(outcome ->
                            outcome.handle((accepted, rejected) -> null).join());
                    Await.pause(Duration.ofMillis(10));
                }
            }
            alice.massCancel(0).join(); // An outcome follows every earlier response.
            bob.massCancel(0).join();
        }
    }

    private TraderClient trader(int id) {
        return cluster.venue().as(id).trader(response -> {
            if (response instanceof Response.OrderFilled fill) {
                told.add(id + " " + fill.executionId() + " " + fill.orderRef() + " " + fill.price() + " "
                        + fill.quantity() + " " + fill.fee());
            }
        });
    }
}
