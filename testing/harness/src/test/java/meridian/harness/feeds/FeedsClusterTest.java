package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.OPERATOR;
import static meridian.harness.feeds.Listings.PASSWORD;
import static meridian.harness.feeds.Listings.USD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.query.QueryClient;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.protocol.Credential;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Risk, market data and drop copy, with their front ends, as real processes. Each test has its own instrument and accounts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class FeedsClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long RICH = 1_000_000_000_000L;
    private static final int FIRM = 2;

    private final Network network = new NettyNetwork();
    private final List<MarketDataClient> subscribers = new ArrayList<>();
    private LocalCluster cluster;
    private OperatorClient operator;

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.create(
                Layout.SPREAD
                        .withTwoFrontEnds(directory)
                        .nodes(NodeRole.RELAY, 1)
                        .nodes(NodeRole.SNAPSHOTTER, 1),
                node -> Launch.supervised());
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        operator = OperatorClient.connect(session(OPERATOR, cluster.passwords().of(OPERATOR)), PATIENCE);
        operator.listAsset(USD, "USD", Listings.USD_DECIMALS).join();
        operator.openSession(FIRM, SessionKind.Clearing, 0, false, 0, 1, Credential.of(PASSWORD))
                .join();
    }

    @AfterAll
    void stopCluster() {
        try (LocalCluster processes = cluster;
                Network sockets = network) {
            operator.close();
        }
    }

    @Test
    void aStockFixEngineGetsEveryFillOnceWhileAReplicaAndItsFrontEndAreKilledAndRebuilt() throws Exception {
        list(1);
        Queue<String> filled = new ConcurrentLinkedQueue<>();
        try (TraderClient buyer = trader(10, FIRM, RICH, filled);
                TraderClient seller = trader(11, FIRM, RICH, filled);
                StockInitiator firm = new StockInitiator(addresses(NodeRole.DROPCOPY), FIRM)) {
            for (int kill = 0; kill < 2; kill++) {
                int enough = filled.size() + 4_000;
                await("reports to flow", () -> trade(buyer, seller, 1) && firm.execIds.size() >= enough);
                String serving = firm.session().getResponder().getRemoteAddress();
                NodeConfig victim = nodeOnPort(Integer.parseInt(serving.substring(serving.lastIndexOf(':') + 1)));
                String replica =
                        cluster.config().nodes(NodeRole.DROPCOPY).get(kill).name();
                CompletableFuture<Void> rebuilt = CompletableFuture.runAsync(() -> {
                    for (String name : List.of(replica, victim.name())) {
                        cluster.wipe(name);
                        cluster.start(name);
                        cluster.awaitReady(PATIENCE);
                    }
                });
                await("both to be rebuilt", () -> trade(buyer, seller, 1) && rebuilt.isDone());
                rebuilt.join();
            }
            // An outcome follows every earlier response of its session.
            buyer.massCancel(1).join();
            seller.massCancel(1).join();
            try {
                buyer.massCancel(1).join();
            } catch (CompletionException e) {
                // A quick machine rests more orders than one record cancels. This rejection is an outcome too.
                assertThat(e.getCause())
                        .isInstanceOfSatisfying(
                                RejectedException.class,
                                rejected -> assertThat(rejected.rejection().reason())
                                        .isEqualTo(RejectReason.CancelUnfinished));
            }
            await("every report", () -> firm.execIds.size() >= filled.size());

            assertThat(firm.execIds.stream().sorted().toList())
                    .isEqualTo(filled.stream().sorted().toList());
            assertThat(firm.rejects).isEmpty();
        }
    }

    @Test
    void aLateJoinerAndASubscriberWhoseFrontEndFreezesEndWithTheSameBook() {
        list(2);
        Subscriber early = new Subscriber();
        Subscriber late = new Subscriber();
        try (TraderClient buyer = trader(20, 0, RICH, new ConcurrentLinkedQueue<>());
                TraderClient seller = trader(21, 0, RICH, new ConcurrentLinkedQueue<>())) {
            MarketDataClient moving = subscribe(early, 20, 2, 1);
            await("a book", () -> trade(buyer, seller, 2) && early.book(2).number() > 3_000);
            subscribe(late, 21, 2, MarketDataClient.FROM_SNAPSHOT);
            await("the snapshot", () -> trade(buyer, seller, 2) && late.book(2).complete());

            InetSocketAddress first = moving.replica();
            String frozen = nodeOnPort(first.getPort()).name();
            cluster.process(frozen).pause();
            await(
                    "the move",
                    () -> trade(buyer, seller, 2)
                            && moving.connected()
                            && !moving.replica().equals(first));
            cluster.process(frozen).resume();

            long last = operator.indexPrice(2, MID).join().sequence();
            await(
                    "the end",
                    () -> early.book(2).sequence() == last && late.book(2).sequence() == last);
        }
        assertThat(early.received).hasSize((int) early.book(2).number());
        assertThat(late.book(2).orders(Side.Buy))
                .isNotEmpty()
                .isEqualTo(early.book(2).orders(Side.Buy));
        assertThat(late.book(2).orders(Side.Sell)).isEqualTo(early.book(2).orders(Side.Sell));
    }

    @Test
    void replicasThatAreKilledOrPausedDisconnectNobodyAndADisabledSessionHearsNoMore() {
        list(4);
        Subscriber subscriber = new Subscriber();
        try (TraderClient buyer = trader(40, 0, RICH, new ConcurrentLinkedQueue<>());
                TraderClient seller = trader(41, 0, RICH, new ConcurrentLinkedQueue<>())) {
            MarketDataClient client = subscribe(subscriber, 40, 4, 1);
            await("the login", client::connected);
            subscriber.disconnections.clear();
            List<NodeConfig> replicas = cluster.config().nodes(NodeRole.MARKETDATA);
            Runnable tradeOn = () -> {
                long enough = subscriber.book(4).number() + 2_000;
                await(
                        "the feed",
                        () -> trade(buyer, seller, 4) && subscriber.book(4).number() > enough);
            };
            awaitBothReplicas();
            cluster.wipe(replicas.get(0).name());
            tradeOn.run();
            cluster.start(replicas.get(0).name());
            awaitBothReplicas();
            tradeOn.run();
            cluster.process(replicas.get(1).name()).pause();
            tradeOn.run();
            cluster.process(replicas.get(1).name()).resume();
            assertThat(subscriber.disconnections).isEmpty();

            // This cancels the buyer's orders, so the feed has news from that very record.
            long disabledAt = operator.disableSession(40, true).join().sequence();
            await("the refusal", () -> subscriber.failure != null);
            assertThat(subscriber.failure).isEqualTo("the session is disabled");
            assertThat(subscriber.book(4).sequence()).isLessThan(disabledAt);
            assertThat(subscriber.received).hasSize((int) subscriber.book(4).number());
        }
    }

    @Test
    void twoRiskReplicasLiquidateOnceAndShowAnAccountOnlyToItsOwner() {
        list(3);
        Queue<String> filled = new ConcurrentLinkedQueue<>();
        try (TraderClient alice = trader(30, 0, 110_500, filled);
                TraderClient whale = trader(31, 0, RICH, new ConcurrentLinkedQueue<>());
                QueryClient queries = new QueryClient(network, Clock.SYSTEM, addresses(NodeRole.RISK), 30, PASSWORD)) {
            whale.place(Order.limit(3, Side.Sell, MID, 100)).join();
            alice.place(Order.limit(3, Side.Buy, MID, 100)).join();
            whale.place(Order.limit(3, Side.Buy, 9_290, 1_000)).join();
            assertThatThrownBy(() -> operator.indexPrice(3, 9_300).join()).hasMessageContaining("SuspectIndex");
            operator.indexPrice(3, 9_300).join();
            await("the liquidation", () -> filled.size() == 2);
            await(
                    "both replicas to be done",
                    () -> cluster.config().nodes(NodeRole.RISK).stream()
                            .allMatch(node -> cluster.cluster().status(node).number("accounts_distressed") == 0));

            queries.atLeast(operator.indexPrice(3, 9_300).join().sequence());
            assertThat(queries.account(0).liquidationCount()).isEqualTo(1);
            assertThat(queries.account(0).positions()).singleElement().matches(position -> position.size() == 65);
            assertThatThrownBy(() -> queries.account(31)).hasMessageContaining("NotPermitted");
        }
    }

    /** A burst of orders, most of which trade. Always true, so that it can lead a condition. */
    private static boolean trade(TraderClient buyer, TraderClient seller, int instrumentId) {
        for (int order = 0; order < 20; order++) {
            buyer.place(Order.limit(instrumentId, Side.Buy, order == 0 ? MID - 50 : MID, 3));
            seller.place(Order.limit(instrumentId, Side.Sell, order == 0 ? MID + 50 : MID, 2));
        }
        buyer.awaitOutcomes(PATIENCE);
        seller.awaitOutcomes(PATIENCE);
        return true;
    }

    private void list(int instrumentId) {
        operator.listInstrument(listing -> Listings.perpetual(listing, instrumentId))
                .join();
    }

    private TraderClient trader(int id, int clearingSessionId, long cents, Queue<String> execIds) {
        operator.openAccount(id, clearingSessionId, 1_000_000, 0);
        operator.openSession(id, SessionKind.Trader, id, false, 0, 1, Credential.of(PASSWORD));
        operator.deposit(id, USD, cents, id).join();
        return TraderClient.connect(session(id, PASSWORD), PATIENCE, response -> {
            if (response instanceof Response.OrderFilled fill) {
                execIds.add(fill.executionId() + "-" + fill.side().value());
            }
        });
    }

    private MarketDataClient subscribe(Subscriber listener, int sessionId, int instrumentId, long fromNumber) {
        MarketDataClient client = new MarketDataClient(
                network, Clock.SYSTEM, addresses(NodeRole.MARKETDATA), sessionId, PASSWORD, listener);
        client.subscribe(instrumentId, BookView.Orders, fromNumber);
        subscribers.add(client);
        return client;
    }

    private void awaitBothReplicas() {
        await(
                "two replicas behind each front end",
                () -> cluster.config().nodes(NodeRole.FEEDS).stream()
                        .allMatch(node -> cluster.cluster().status(node).number("replicas_serving") == 2));
    }

    private void await(String what, BooleanSupplier done) {
        long startNanos = System.nanoTime();
        while (!done.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("the wait for " + what)
                    .isLessThan(PATIENCE);
            subscribers.forEach(subscriber -> subscriber.doWork(System.nanoTime()));
            network.poll(2_000_000);
        }
    }

    private NodeConfig nodeOnPort(int port) {
        return cluster.config().frontEnds().stream()
                .filter(node -> node.addresses().stream().anyMatch(address -> address.getPort() == port))
                .findFirst()
                .orElseThrow();
    }

    private SessionConfig session(int id, String password) {
        return new SessionConfig(addresses(NodeRole.GATEWAY), id, password);
    }

    private List<InetSocketAddress> addresses(NodeRole role) {
        return cluster.cluster().addresses(role);
    }
}
