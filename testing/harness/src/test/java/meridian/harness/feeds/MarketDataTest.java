package meridian.harness.feeds;

import static meridian.client.marketdata.MarketDataClient.FROM_SNAPSHOT;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.harness.feeds.ScriptedVenue.Output;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Soup;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MarketDataTest {
    private final ScriptedVenue venue = new ScriptedVenue(2);
    private final Subscriber subscriber = new Subscriber();
    private List<InetSocketAddress> replicas;
    private MarketDataClient client;

    @BeforeEach
    void openMarket() {
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        venue.churn(3_000, 2);
        replicas = venue.start(NodeRole.MARKETDATA, MarketData::new);
        client = connect(subscriber, PASSWORD);
        venue.runUntil("the login", client::connected);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels"})
    void aLateJoinersSnapshotSplicesIntoTheMovingFeed(BookView view) {
        client.subscribe(1, view, FROM_SNAPSHOT);
        tradeFor(50);

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), view);
        assertThat(subscriber.disconnections).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels"})
    void aBookThatIsCopiedInManyStepsWhileItTradesIsStillExact(BookView view) {
        venue.openTrader(12, 0, 1_000_000_000_000L);
        for (int order = 0; order < 20_000; order++) {
            venue.place(12, 1, Side.Buy, MID - 1 - order % 40, 1);
            venue.place(12, 1, Side.Sell, MID + 1 + order % 40, 1);
        }
        client.subscribe(1, view, FROM_SNAPSHOT);
        long numberAsked = venue.core.lastNumber(Channel.FEED, 1);
        venue.runUntil("the snapshot", () -> {
            venue.churn(200, 1);
            return subscriber.book(1).complete();
        });

        awaitEnd(subscriber, 1);
        long numberCopied = new SnapshotStartDecoder()
                .wrapAndApplyHeader(subscriber.received.get(0), 0, new MessageHeaderDecoder())
                .number();
        assertThat(numberCopied - numberAsked).as("messages during the copy").isGreaterThan(2_000);
        assertMatchesCore(subscriber.book(1), view);
    }

    @Test
    void aLargeSnapshotThatAFailoverCutsShortStartsAgain() {
        for (int order = 0; order < 60_000; order++) {
            venue.place(10, 1, Side.Buy, MID - 100 - order % 500, 1);
        }
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        venue.runUntil("the first entries", () -> !subscriber.received.isEmpty());
        venue.replicaAt(client.replica()).fence();
        venue.runUntil("the move", () -> !subscriber.disconnections.isEmpty());
        assertThat(subscriber.book(1).complete()).isFalse();

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Orders);
    }

    enum Failure {
        FENCED(ScriptedReplica::fence),
        FROZEN(replica -> replica.frozen = true),
        CUT_OFF(replica -> replica.current = replica.certifying = false);

        final Consumer<ScriptedReplica> strike;

        Failure(Consumer<ScriptedReplica> strike) {
            this.strike = strike;
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSubscriberThatMovesGetsTheCoresBytesWithoutGapOrDuplicate(Failure failure) {
        client.subscribe(1, BookView.Orders, 1);
        tradeFor(20);
        InetSocketAddress first = client.replica();
        failure.strike.accept(venue.replicaAt(first));
        tradeFor(50);

        awaitEnd(subscriber, 1);
        assertThat(client.replica()).isNotEqualTo(first);
        assertThat(subscriber.received)
                .isEqualTo(venue.stream(Channel.FEED, 1).stream()
                        .map(Output::message)
                        .toList());
    }

    @Test
    void aReplicaThatIsBehindButMovingKeepsItsSubscribersForAWhile() {
        client.subscribe(1, BookView.Orders, 1);
        venue.replicaAt(client.replica()).current = false;
        for (int second = 1; second <= 11; second++) {
            assertThat(subscriber.disconnections).isEmpty();
            venue.churn(10, 1);
            venue.run(second == 10 ? 900 : 1_000);
        }
        assertThat(subscriber.disconnections).containsExactly("this replica is behind; use another");
    }

    @Test
    void aSnapshotWaitsToBeCertified() {
        venue.replicas.forEach(replica -> replica.certifying = false);
        venue.churn(10, 1);
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        venue.run(200);
        assertThat(subscriber.received).isEmpty();

        venue.replicas.forEach(replica -> replica.certifying = true);
        awaitEnd(subscriber, 1);
    }

    @Test
    void whatCannotBeHadIsRefusedWithAReason() {
        venue.replicas.forEach(replica -> replica.oldestRetained = 500);
        client.subscribe(1, BookView.Orders, 499);
        client.subscribe(3, BookView.Orders, FROM_SNAPSHOT);
        client.subscribe(1024, BookView.Orders, 1);

        venue.runUntil("three refusals", () -> subscriber.refusals.size() == 3);
        assertThat(subscriber.refusals)
                .containsExactlyInAnyOrder("1 NoLongerRetained 500", "3 UnknownInstrument 0", "1024 InvalidField 0");
    }

    @Test
    void aFeedCanBeSubscribedToBeforeItsListing() {
        client.subscribe(3, BookView.Levels, 1);
        venue.run(20);
        venue.list(3);
        venue.churn(300, 3);

        awaitEnd(subscriber, 3);
    }

    @Test
    void subscribingAgainIgnoresTheOldSubscriptionsTail() {
        client.subscribe(1, BookView.Orders, 1);
        tradeFor(10);
        client.unsubscribe(1);
        client.subscribe(1, BookView.Levels, FROM_SNAPSHOT);
        tradeFor(20);

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Levels);
        assertThat(subscriber.disconnections).isEmpty();
    }

    @Test
    void aWrongPasswordGetsNothingAndIsThrottled() {
        Subscriber stranger = new Subscriber();
        connect(stranger, "guess").subscribe(1, BookView.Orders, 1);
        venue.run(2_500);

        assertThat(stranger.received).isEmpty();
        assertThat(stranger.disconnections)
                .containsOnly("wrong session or password")
                .hasSizeBetween(2, 6);
        venue.run(2_500);
        assertThat(stranger.disconnections).hasSize(4);
        assertThat(stranger.failure).isEqualTo("wrong session or password");
    }

    @Test
    void aSubscriberThatStopsReadingIsDroppedWhileAnotherGetsEverything() throws IOException {
        client.subscribe(1, BookView.Orders, 1);
        ScriptedReplica replica = venue.replicaAt(client.replica());
        try (Socket slow = new Socket()) {
            slow.setReceiveBufferSize(4096);
            slow.connect(replica.address());
            write(slow, new LoginRequest("11", PASSWORD, "", 0).encode().byteArray());
            venue.run(50);
            UnsafeBuffer subscribe = new UnsafeBuffer(new byte[9 + SubscribeEncoder.BLOCK_LENGTH]);
            subscribe.putByte(0, Soup.UNSEQUENCED_DATA);
            new SubscribeEncoder()
                    .wrapAndApplyHeader(subscribe, 1, new MessageHeaderEncoder())
                    .instrumentId((short) 1)
                    .view(BookView.Orders)
                    .fromNumber(1);
            write(slow, subscribe.byteArray());
            for (int burst = 0; burst < 200; burst++) {
                venue.churn(1_000, 1);
                venue.run(1);
            }
            awaitEnd(subscriber, 1);
            assertThat(replica.admin.status()).containsEntry("slow_clients_dropped", 0L);

            venue.run(5_100);
            assertThat(replica.admin.status()).containsEntry("slow_clients_dropped", 1L);
            assertThat(subscriber.disconnections).isEmpty();
        }
    }

    private static void write(Socket socket, byte[] packet) throws IOException {
        socket.setTcpNoDelay(true);
        DataOutputStream out = new DataOutputStream(socket.getOutputStream());
        out.writeShort(packet.length);
        out.write(packet);
    }

    @Test
    void aDisabledSessionHearsNoMoreAndGivesUp() {
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        awaitEnd(subscriber, 1);
        int heard = subscriber.received.size();

        venue.disableSession(10, true); // This cancels its orders, so the feed has news at once.
        venue.place(11, 1, Side.Buy, MID - 1, 1);
        venue.run(4_000);

        assertThat(subscriber.failure).isEqualTo("the session is disabled");
        assertThat(subscriber.received).hasSize(heard);
    }

    private MarketDataClient connect(Subscriber listener, String password) {
        MarketDataClient connected = new MarketDataClient(venue, venue, replicas, 10, password, listener);
        venue.clients.add(connected);
        return connected;
    }

    private void tradeFor(int steps) {
        for (int step = 0; step < steps; step++) {
            venue.churn(40, 2);
            venue.run(1);
        }
    }

    private void awaitEnd(Subscriber listener, int instrumentId) {
        LocalBook book = listener.book(instrumentId);
        long last = venue.core.lastNumber(Channel.FEED, instrumentId);
        venue.runUntil("number " + last, () -> book.complete() && book.number() == last);
    }

    private void assertMatchesCore(LocalBook book, BookView view) {
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            List<LocalBook.RestingOrder> orders = new ArrayList<>();
            venue.core.forEachOrder(
                    1,
                    side,
                    order -> orders.add(
                            new LocalBook.RestingOrder(order.orderId(), order.price(), order.shownQuantity())));
            assertThat(book.orders(side)).isEqualTo(view == BookView.Orders ? orders : List.of());
            assertThat(book.levels(side, Integer.MAX_VALUE))
                    .isNotEmpty()
                    .isEqualTo(venue.core.levels(1, side, Integer.MAX_VALUE).stream()
                            .map(level -> new LocalBook.Level(level.price(), level.quantity()))
                            .toList());
        }
    }
}
