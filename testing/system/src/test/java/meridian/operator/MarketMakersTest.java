package meridian.operator;

import static meridian.operator.venue.ExampleVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.MassQuote;
import meridian.client.Order;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.client.query.OwnOrder;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Quotes, their protection, timers and expiry on a running cluster. All prices lie within the example market maker's spread. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MarketMakersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int BITCOIN = 1;
    private static final long MID = 6_000_000;
    private static final long QUANTITY = 100_000;

    private LocalCluster cluster;

    @BeforeAll
    void start(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(
                        Set.of(
                                NodeRole.MATCHING,
                                NodeRole.GATEWAY,
                                NodeRole.RISK,
                                NodeRole.MARKETDATA,
                                NodeRole.SNAPSHOTTER),
                        1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES, NodeRole.FEEDS), 1);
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
    void allOfItCanBeDoneFromTheCommandLine() {
        succeed("protect --fills 1");
        String quoted = succeed("quote ETH-USD --bid 1@2999 2@2999.50 --ask 3@3000.50");
        assertThat(succeed("quote ETH-USD --bid 1@2999.50 --ask 3@3000.50 1@3001"))
                .containsPattern("2,?999.50 +\\d+ +kept its place")
                .containsPattern("3,?001.00 +\\d+ +new");
        awaitOutput("book ETH-USD", "000.50");
        long withdrawn = Quotes.orderId(Long.parseLong(quoted.replaceAll("(?s).*sequence (\\d+).*", "$1")), 2);
        assertThat(succeed("replay --order " + withdrawn))
                .contains("BookOrderAdded", "BookOrderReduced", "is finished");

        succeed("order buy 0.1 ETH-USD -s 12");
        awaitOutput("orders", "No open orders");
        assertThat(refusal("quote ETH-USD --bid 1@2999")).contains("ProtectionTripped");
        succeed("protect --off");
        assertThat(refusal("quote ETH-USD --bid 1@3010")).contains("refused: WouldTake");
        assertThat(refusal("quote ETH-USD --bid 2999")).contains("such as 0.5@59990");
        assertThat(refusal("order buy 1 ETH-USD 2999 --expires 2020-01-01"))
                .contains("InvalidExpiry", "2020-01-01T00:00");

        succeed("order buy 1 ETH-USD 2999 --expires 5s --tag brief");
        succeed("order buy 1 ETH-USD 2999 --expires 7d");
        awaitOutput("orders --tag brief", "cancelled");
        awaitOutput("orders", "until 20");
        succeed("cancel-after 500ms");
        awaitOutput("orders", "No open orders");
    }

    @Test
    void everyQuoteTakesEffectOnceAndInOrderThoughTheLeaderDies() {
        Venue maker = cluster.venue().as(8);
        String leader = cluster.cluster().awaitLeader(PATIENCE).name();
        List<CompletableFuture<Response.QuoteAccepted>> outcomes = new ArrayList<>();
        try (TraderClient trader = maker.trader(response -> {})) {
            for (int step = 0; step < 2_000; step++) {
                outcomes.add(trader.quote(
                        MassQuote.on(BITCOIN).bid(MID - step, QUANTITY).bid(MID - step - 1, QUANTITY)));
                if (step == 1_000) {
                    Venue.outcome(outcomes.get(0));
                    cluster.process(leader).kill();
                }
            }
            trader.awaitOutcomes(PATIENCE);
            Response.QuoteAccepted last = null;
            for (int step = 0; step < outcomes.size(); step++) {
                // An election that outlasts their deadlines has some rejected.
                if (!outcomes.get(step).isCompletedExceptionally()) {
                    last = outcomes.get(step).join();
                    boolean follows = step > 0 && !outcomes.get(step - 1).isCompletedExceptionally();
                    assertThat(last.results())
                            .extracting(Response.QuoteAccepted.Result::keptPlace)
                            .containsExactly(follows, false);
                }
            }
            long sequence = last.sequence();
            List<OwnOrder> open =
                    maker.query(queries -> queries.atLeast(sequence).openOrders(0, BITCOIN));
            assertThat(open)
                    .extracting(OwnOrder::orderRef)
                    .isEqualTo(last.results().stream()
                            .map(Response.QuoteAccepted.Result::orderRef)
                            .toList());
            assertThat(Venue.outcome(trader.massCancel(BITCOIN)).count()).isEqualTo(2);
        }
        cluster.start(leader);
        cluster.awaitReady(PATIENCE);
    }

    @Test
    void aTimerThatRunsOutInAnOutageLeavesNothingToPickOff() throws InterruptedException {
        Inbox makers = new Inbox();
        List<NodeConfig> sequencers = cluster.config().nodes(NodeRole.SEQUENCER);
        try (TraderClient maker = cluster.venue().as(9).trader(makers);
                TraderClient taker = cluster.venue().as(BOB).trader(response -> {})) {
            Venue.outcome(maker.quote(MassQuote.on(BITCOIN).ask(MID + 1, QUANTITY)));
            Venue.outcome(maker.cancelAfter(Duration.ofSeconds(1)));
            sequencers.forEach(node -> cluster.process(node.name()).kill());
            Thread.sleep(1_000);
            sequencers.forEach(node -> cluster.start(node.name()));

            Order buy = Order.limit(BITCOIN, Side.Buy, MID + 1, QUANTITY).timeInForce(TimeInForce.ImmediateOrCancel);
            Await.until(
                    "an order to be accepted",
                    PATIENCE,
                    () -> taker.place(buy)
                            .handle((accepted, failure) -> Await.unless(failure == null, "" + failure))
                            .join());

            assertThat(makers.await(1, Response.OrderCancelled.class).get(0).reason())
                    .isEqualTo(CancelReason.TimerExpired);
            assertThat(makers.all(Response.OrderFilled.class)).isEmpty();
        }
        cluster.awaitReady(PATIENCE);
    }

    private void awaitOutput(String command, String expected) {
        Await.until(expected, PATIENCE, () -> {
            String output = Shell.on(cluster.directory(), command).output();
            return Await.unless(output.contains(expected), output);
        });
    }

    private String succeed(String command) {
        return Shell.succeedInTime(cluster.directory(), command);
    }

    private String refusal(String command) {
        Shell.Result result = Shell.on(cluster.directory(), command);
        assertThat(result.status()).as(result.output()).isNotZero();
        return result.output();
    }
}
