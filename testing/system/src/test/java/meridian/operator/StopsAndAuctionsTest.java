package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.client.Trigger;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Stops and auctions on a running cluster. Each test has its own book, and two of the five sequencers may be killed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StopsAndAuctionsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Integer> TRADERS = List.of(8, 9, ExampleVenue.ALICE, ExampleVenue.BOB);

    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 5);
        List.of(
                        NodeRole.RELAY,
                        NodeRole.MATCHING,
                        NodeRole.GATEWAY,
                        NodeRole.ORDERS,
                        NodeRole.QUERIES,
                        NodeRole.FEEDS,
                        NodeRole.RISK,
                        NodeRole.MARKETDATA)
                .forEach(role -> layout.nodes(role, 1));
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aPairIsPlacedAndTriggeredFromTheCommandLine() {
        list("PAIR", "");
        succeed("order buy 1 PAIR 98 -s 12");
        String profit = succeed("order sell 1 PAIR 105 --tag profit -s 11").split(" ", 3)[1];

        assertThat(succeed("order sell 1 PAIR --stop 99 --oco " + profit + " --tag loss -s 11"))
                .contains("waits for the mark to reach 99.00");
        assertThat(Shell.on(cluster.directory(), "order sell 1 PAIR --stop 101 -s 11")
                        .output())
                .contains("WouldTrigger", "101.00", "100.00");
        awaitOutput("orders --tag loss -s 11", "Stop at 99.00");
        succeed("set-index PAIR 99");

        awaitOutput("orders --tag loss -s 11", "filled");
        awaitOutput("orders --tag profit -s 11", "cancelled");
    }

    @Test
    void everyStopOfACascadeIsReleasedOnceThoughTheLeaderDies() {
        int book = list("CASCADE", "");
        try (Crowd crowd = new Crowd()) {
            crowd.place(
                    200,
                    trader -> Order.limit(book, side(trader), 9_900, 20)
                            .when(side(trader) == Side.Sell ? Trigger.stop(9_900) : Trigger.takeProfit(9_900)));
            crowd.killTheLeaderAtTheFirstFill();

            succeed("set-index CASCADE 99");

            assertThat(crowd.awaitFills(800)).allMatch(fill -> fill.price() == 9_900 && fill.openQuantity() == 0);
            assertThat(crowd.heard(Response.OrderTriggered.class))
                    .hasSize(800)
                    .allMatch(release -> release.refusal().isEmpty());
        }
    }

    @Test
    void aVenueReopensAtOnePriceThoughTheLeaderDies() {
        int book = list("OPENING", " --auction 3600");
        try (Crowd crowd = new Crowd()) {
            crowd.place(250, trader -> Order.limit(book, side(trader), side(trader) == Side.Buy ? 10_300 : 10_100, 10));
            awaitOutput("book OPENING", "50.00 would trade at 101.00");
            succeed("halt OPENING");
            assertThat(Shell.on(cluster.directory(), "resume OPENING").output()).contains("BookCrossed");
            crowd.killTheLeaderAtTheFirstFill();

            succeed("auction --seconds 1");

            assertThat(crowd.awaitFills(1_000)).allMatch(fill -> fill.price() == 10_100 && fill.openQuantity() == 0);
            awaitOutput("book OPENING", "OPENING: Open");
        }
    }

    private final class Crowd implements AutoCloseable {
        private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
        private final CompletableFuture<Void> firstFill = new CompletableFuture<>();
        private final List<TraderClient> traders = new ArrayList<>();
        private CompletableFuture<Void> killed;

        Crowd() {
            TRADERS.forEach(id -> traders.add(cluster.venue().as(id).trader(this::hear)));
        }

        void place(int each, IntFunction<Order> orderOfTrader) {
            IntStream.range(0, each * traders.size())
                    .mapToObj(next ->
                            traders.get(next % traders.size()).place(orderOfTrader.apply(next % traders.size())))
                    .toList()
                    .forEach(Venue::outcome);
        }

        void killTheLeaderAtTheFirstFill() {
            var leader = cluster.process(
                    cluster.cluster().awaitLeader(PATIENCE).node().name());
            killed = firstFill.thenRunAsync(leader::kill);
        }

        List<Response.OrderFilled> awaitFills(int count) {
            Venue.outcome(killed);
            Await.until(
                    count + " fills",
                    PATIENCE,
                    () -> Await.unless(heard(Response.OrderFilled.class).size() >= count, "fewer have come"));
            traders.forEach(trader ->
                    assertThat(Venue.outcome(trader.massCancel(0)).count()).isZero());
            assertThat(heard(Response.OrderFilled.class)).hasSize(count);
            return heard(Response.OrderFilled.class);
        }

        <R> List<R> heard(Class<R> kind) {
            return responses.stream().filter(kind::isInstance).map(kind::cast).toList();
        }

        private void hear(Response response) {
            responses.add(response);
            if (response instanceof Response.OrderFilled) {
                firstFill.complete(null);
            }
        }

        @Override
        public void close() {
            traders.forEach(TraderClient::close);
        }
    }

    private static Side side(int trader) {
        return trader % 2 == 0 ? Side.Buy : Side.Sell;
    }

    private int list(String symbol, String options) {
        succeed("list-instrument " + symbol + " --base ETH --price 100 --tick 0.01 --lot 0.01" + options);
        awaitOutput("book", symbol);
        return Catalogue.instrumentId(cluster.venue(), symbol);
    }

    private void awaitOutput(String command, String expected) {
        Await.until(expected, PATIENCE, () -> {
            String output = succeed(command);
            return Await.unless(output.contains(expected), output);
        });
    }

    private String succeed(String command) {
        return Shell.succeedInTime(cluster.directory(), command);
    }
}
