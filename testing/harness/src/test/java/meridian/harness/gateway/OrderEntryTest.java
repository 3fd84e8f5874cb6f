package meridian.harness.gateway;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static meridian.operator.venue.ExampleVenue.MARKET_MAKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.SessionGroup;
import meridian.client.TraderClient;
import meridian.client.example.FirstTrade;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes and real sockets, with our client and with two that share no code with the gateway. */
@Timeout(120)
@Tag("slow")
class OrderEntryTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration WINDOW = Duration.ofMillis(1_250);
    private static final int BITCOIN = 1;
    private static final long ABOVE_THE_ASK = 6_010_000;
    private static final long BELOW_THE_BID = 5_950_000;
    private static final long HUNDREDTH = 1_000_000;

    private static LocalCluster cluster;
    private static Venue venue;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.create(
                Layout.SPREAD
                        .withTwoFrontEnds(directory)
                        .nodes(NodeRole.RELAY, 1)
                        .nodes(NodeRole.RISK, 1)
                        .nodes(NodeRole.SNAPSHOTTER, 1)
                        .nodes(NodeRole.MARKETDATA, 0)
                        .nodes(NodeRole.DROPCOPY, 0),
                node -> Launch.supervised());
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        venue = new Venue(cluster.cluster(), cluster.passwords(), Passwords.FIRST_OPERATOR);
        ExampleVenue.seed(venue);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void awaitHealth() {
        cluster.awaitReady(PATIENCE);
    }

    @Test
    void nassauTradesDropsAndResumesAtAnotherGateway() throws Exception {
        List<Response> seen;
        long nextId;
        try (NassauClient first = new NassauClient(gateway(0), ALICE, password(ALICE), 0)) {
            first.readUntil(() -> !first.responses.isEmpty());
            nextId = ((Response.LoggedIn) first.responses.get(0)).nextClientOrderId();
            first.buy(nextId, BITCOIN, ABOVE_THE_ASK, HUNDREDTH);
            first.readUntil(() -> first.responses.size() >= 3);
            seen = first.responses;
        }
        assertThat(seen.get(2)).isInstanceOf(Response.OrderFilled.class);

        try (NassauClient second =
                new NassauClient(gateway(1), ALICE, password(ALICE), seen.get(1).number())) {
            second.buy(nextId, BITCOIN, ABOVE_THE_ASK, HUNDREDTH); // A copy, which must not trade again.
            second.buy(nextId + 1, BITCOIN, BELOW_THE_BID, HUNDREDTH);
            second.readUntil(() -> second.responses.size() >= 5);

            assertThat(second.responses).startsWith(seen.get(1), seen.get(2));
            assertThat(second.responses.subList(2, 5))
                    .hasExactlyElementsOfTypes(
                            Response.LoggedOut.class, Response.LoggedIn.class, Response.OrderAccepted.class);
            assertThat(second.responses.get(4).clientOrderId()).isEqualTo(nextId + 1);
        }
        try (NassauClient stranger = new NassauClient(gateway(0), BOB, "wrong", 0)) {
            assertThat(stranger.rejection).isEqualTo((byte) 'A');
        }
    }

    @Test
    void bytesOfAnotherProtocolGetAnErrorAndTheDoor() throws Exception {
        try (Socket socket = new Socket(gateway(0).getAddress(), gateway(0).getPort())) {
            socket.getOutputStream().write(new byte[] {0, 3, 'G', 'E', 'T'});

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .contains("+protocol_error 0 ");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "pause", "drain"})
    void theLibraryLosesAndDoublesNothingWhenItsGatewayGoes(String fault) {
        int openBefore = venue.query(risk -> risk.account(MARKET_MAKER)).openOrders();
        List<Response> responses = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Bid>> bids = new ArrayList<>();
        try (TraderClient trader = venue.as(MARKET_MAKER).trader(responses::add)) {
            NodeConfig gateway = onlyBusyGateway();
            bid(trader, 500, bids);
            switch (fault) {
                case "kill" -> cluster.process(gateway.name()).kill();
                case "pause" -> cluster.process(gateway.name()).pause();
                default -> cluster.cluster().action(gateway, "drain", Map.of("seconds", 0));
            }
            bid(trader, 500, bids);
            trader.awaitOutcomes(PATIENCE);
            switch (fault) {
                case "kill" -> cluster.start(gateway.name());
                case "pause" -> cluster.process(gateway.name()).resume();
                default -> cluster.cluster().action(gateway, "drain", Map.of("on", false));
            }
            cluster.awaitReady(PATIENCE);
            // A slow machine may have had the library refuse some. Those have no ID, and are placed again.
            for (int left = 500; left > 0; left = 1_500 - countSent(bids)) {
                bid(trader, left, bids);
                trader.awaitOutcomes(PATIENCE);
            }
        }

        long firstId = ((Response.LoggedIn) responses.get(0)).nextClientOrderId();
        assertThat(responses.stream().map(Response::clientOrderId).filter(id -> id != 0))
                .containsExactlyElementsOf(
                        LongStream.range(firstId, firstId + 1_500).boxed().toList());
        long accepted = responses.stream()
                .filter(Response.OrderAccepted.class::isInstance)
                .count();
        long newest = responses.get(responses.size() - 1).sequence();
        assertThat(venue.query(risk -> risk.atLeast(newest).account(MARKET_MAKER))
                        .openOrders())
                .isEqualTo(openBefore + accepted);
    }

    @Test
    void theSessionsOfAGroupEndOneByOne() {
        Order bid = Order.limit(BITCOIN, Side.Buy, BELOW_THE_BID, HUNDREDTH);
        SessionConfig alices = new SessionConfig(List.of(gateway(0)), ALICE, password(ALICE));
        SessionConfig bobs = new SessionConfig(List.of(gateway(0)), BOB, password(BOB));
        List<Response> heardByBob = new CopyOnWriteArrayList<>();
        TraderClient bob;
        try (SessionGroup group = new SessionGroup()) {
            bob = TraderClient.connect(group, bobs, PATIENCE, heardByBob::add);
            TraderClient.connect(group, alices, PATIENCE, response -> {}).close();
            TraderClient alice = TraderClient.connect(group, alices, PATIENCE, response -> {
                if (response.clientOrderId() != 0) {
                    throw new IllegalStateException("the disk is full");
                }
            });

            assertThatThrownBy(alice.massCancel(BITCOIN)::join).hasMessageContaining("the disk is full");
            bob.cancel(bob.place(bid).join().orderRef()).join();
            assertThat(heardByBob)
                    .filteredOn(Response.LoggedIn.class::isInstance)
                    .hasSize(1);
        }

        assertThatThrownBy(bob.place(bid)::join).hasMessageContaining("was closed");
    }

    @Test
    void theExampleBuys() throws Exception {
        List<String> arguments = List.of("" + BOB, addresses(NodeRole.GATEWAY), addresses(NodeRole.RISK));
        Process example = asBob(Jvm.process(Distribution.current(), List.of(), FirstTrade.class, arguments));

        assertThat(example.inputReader().lines()).contains("bought 0.01000000 at 60030.00");
        assertThat(example.waitFor()).isZero();
    }

    @Test
    void aPythonClientStopsWhenItCannotPrint() throws Exception {
        try (var python = new ClientUnderTest.Python(bob())) {
            python.stopReading();
            python.type("cancel 999999");

            assertThat(python.complaint()).contains("could not be printed");
        }
    }

    @Test
    void aPythonClientTradesThroughTheLossOfItsConnection() throws Exception {
        try (var python = new ClientUnderTest.Python(bob())) {
            new NassauClient(gateway(1), BOB, password(BOB), 0).close();
            python.buy(BITCOIN, ABOVE_THE_ASK, HUNDREDTH);
            python.type("cancel 999999");

            assertThat(python.printed().stream().filter(line -> !line.startsWith("Logged")))
                    .satisfiesExactly(
                            line -> assertThat(line).startsWith("OrderAccepted"),
                            line -> assertThat(line)
                                    .startsWith("OrderFilled")
                                    .contains("price=6003000 quantity=1000000 "),
                            line -> assertThat(line).startsWith("Rejected").contains("reason=24"));
            assertThat(python.finish().error()).isEmpty();
        }
    }

    @Nested
    class TheJavaClient extends ReconnectScenarios {
        @Override
        SessionConfig session() {
            return bob();
        }

        @Override
        Venue operator() {
            return venue;
        }

        @Override
        ClientUnderTest start(SessionConfig config) {
            return new ClientUnderTest.Java(config);
        }
    }

    @Nested
    class ThePythonClient extends ReconnectScenarios {
        @Override
        SessionConfig session() {
            return bob();
        }

        @Override
        Venue operator() {
            return venue;
        }

        @Override
        ClientUnderTest start(SessionConfig config) throws IOException {
            return new ClientUnderTest.Python(config);
        }
    }

    private static SessionConfig bob() {
        return new SessionConfig(cluster.cluster().addresses(NodeRole.GATEWAY), BOB, password(BOB));
    }

    private record Bid(long placedNanos, long endedNanos, boolean refused) {
        boolean wasOverdueAt(Bid later) {
            return !refused && endedNanos > later.placedNanos && later.endedNanos - placedNanos > WINDOW.toNanos();
        }
    }

    /** Fails if one was refused while no earlier one had waited for longer than the window. */
    private static int countSent(List<CompletableFuture<Bid>> futures) {
        List<Bid> bids = futures.stream().map(CompletableFuture::join).toList();
        assertThat(bids)
                .filteredOn(Bid::refused)
                .allMatch(refused -> bids.stream().anyMatch(earlier -> earlier.wasOverdueAt(refused)));
        return (int) bids.stream().filter(bid -> !bid.refused()).count();
    }

    private static void bid(TraderClient trader, int orders, List<CompletableFuture<Bid>> bids) {
        for (int i = 0; i < orders; i++) {
            long placedNanos = System.nanoTime();
            bids.add(trader.place(Order.limit(BITCOIN, Side.Buy, BELOW_THE_BID, HUNDREDTH))
                    .handle((accepted, failure) ->
                            new Bid(placedNanos, System.nanoTime(), RejectedException.isRefusal(failure))));
        }
    }

    private static NodeConfig onlyBusyGateway() {
        List<NodeConfig> busy = new ArrayList<>();
        Await.until("one gateway to have a session", PATIENCE, () -> {
            busy.clear();
            cluster.cluster().statuses(cluster.config().nodes(NodeRole.ORDERS)).stream()
                    .filter(status -> status.number("sessions") > 0)
                    .forEach(status -> busy.add(status.node()));
            return Await.unless(busy.size() == 1, busy + " have sessions");
        });
        return busy.get(0);
    }

    private static Process asBob(ProcessBuilder program) throws Exception {
        program.environment().put("MERIDIAN_PASSWORD", password(BOB));
        return program.redirectErrorStream(true).start();
    }

    private static InetSocketAddress gateway(int index) {
        return cluster.cluster().addresses(NodeRole.GATEWAY).get(index);
    }

    private static String addresses(NodeRole role) {
        return cluster.cluster().addresses(role).stream()
                .map(address -> address.getHostString() + ":" + address.getPort())
                .collect(Collectors.joining(","));
    }

    private static String password(int sessionId) {
        return cluster.passwords().of(sessionId);
    }
}
