package meridian.harness.feeds;

import static meridian.client.marketdata.MarketDataClient.FROM_SNAPSHOT;
import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.frontend.common.MessageRun;
import meridian.harness.feeds.ScriptedVenue.Output;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndEncoder;
import meridian.protocol.sbe.SnapshotEntryEncoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Packets;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MarketDataTest {
    private final ScriptedVenue venue = new ScriptedVenue(2);
    private final Subscriber subscriber = new Subscriber();
    private List<InetSocketAddress> frontEnds;
    private MarketDataClient client;

    @BeforeEach
    void openMarket() {
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        venue.churn(3_000, 2);
        frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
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
        // Too many levels to be listed at once, so the price-level view is copied in ranges too.
        for (int away = 50; away < 8_300; away++) {
            venue.place(12, 1, Side.Buy, MID - away, 1);
            venue.place(12, 1, Side.Sell, MID + away, 1);
        }
        assertThat(List.of(Side.Buy, Side.Sell))
                .allMatch(side -> venue.core.levels(1, side, 8_250).size() == 8_250);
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

    @ParameterizedTest
    @EnumSource(names = {"Levels", "Conflated"})
    void theLevelsThatAFallHasLeftBehindTakeOneRoundTripForEachSide(BookView view) {
        int roundTripSteps = 200;
        venue.openTrader(12, 0, 1_000_000_000_000L);
        for (int order = 0; order < 20_000; order++) {
            venue.place(12, 1, Side.Sell, MID + 50 + order % 5_000, 1);
        }
        venue.run(200);
        venue.replicas.forEach(replica -> replica.lookSteps = roundTripSteps);
        long askedNanos = venue.nanoTime();

        client.subscribe(1, view, FROM_SNAPSHOT);
        awaitEnd(subscriber, 1);

        assertThat((venue.nanoTime() - askedNanos) / 1_000_000).isLessThan(5 * roundTripSteps);
        assertThat(List.of(
                        subscriber.book(1).levels(Side.Buy, 20),
                        subscriber.book(1).levels(Side.Sell, 20)))
                .isEqualTo(bestOfCore());
    }

    @Test
    void aLevelThatIsTooLongForOneAnswerIsCopiedInPartsWhileItTrades() {
        venue.openTrader(12, 0, 1_000_000_000_000L);
        venue.replicas.forEach(ScriptedReplica::fence);
        for (int order = 0; order < 610_000; order++) {
            venue.place(12, 1, Side.Buy, MID, 2);
        }
        venue.replicas.forEach(ScriptedReplica::open);
        venue.restartFrontEnds();
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        venue.runUntil("the snapshot", () -> {
            if (subscriber.received.isEmpty()) {
                venue.place(11, 1, Side.Sell, MID, 3);
                venue.place(10, 1, Side.Buy, MID, 1);
            }
            return subscriber.book(1).complete() || !subscriber.refusals.isEmpty();
        });
        assertThat(subscriber.refusals).isEmpty();

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Orders);
    }

    @Test
    void aLargeSnapshotThatAFailoverCutsShortStartsAgain() {
        for (int order = 0; order < 60_000; order++) {
            venue.place(10, 1, Side.Buy, MID - 100 - order % 500, 1);
        }
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        venue.runUntil("the first entries", () -> !subscriber.received.isEmpty());
        venue.frontEndAt(client.replica()).stop();
        venue.runUntil("the move", () -> !subscriber.disconnections.isEmpty());
        assertThat(subscriber.book(1).complete()).isFalse();

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Orders);
    }

    @Test
    void messagesThatAreDamagedInTheFrontEndsMemoryAreFetchedAgain() throws ReflectiveOperationException {
        client.subscribe(1, BookView.Orders, 1);
        tradeFor(100); // More than is sent at once, so that a replay hands over to memory.
        awaitEnd(subscriber, 1);
        for (InetSocketAddress frontEnd : frontEnds) {
            Object book = ((Object[]) field(venue.frontEndAt(frontEnd), "duty", "books", "books"))[1];
            MessageRun kept = (MessageRun) field(book, "orders", "newer");
            kept.bytes().byteArray()[kept.offset(kept.end()) - 1] ^= 0x10;
        }
        venue.run(5);

        Subscriber late = new Subscriber();
        MarketDataClient lateClient = connect(late, PASSWORD);
        venue.runUntil("the login", lateClient::connected);
        lateClient.subscribe(1, BookView.Orders, 1);
        venue.runUntil("the feed again", () -> late.received.size() == subscriber.received.size());

        assertThat(late.received).isEqualTo(subscriber.received);
    }

    enum ConflatedPart {
        LEVELS,
        STATE,
        PUBLISHED
    }

    @ParameterizedTest
    @EnumSource
    void aConflatedBookThatIsDamagedInTheFrontEndsMemoryIsCopiedAgain(ConflatedPart part)
            throws ReflectiveOperationException {
        client.subscribe(1, BookView.Conflated, FROM_SNAPSHOT);
        awaitEnd(subscriber, 1);
        InetSocketAddress frontEnd = client.replica();
        Object book = ((Object[]) field(venue.frontEndAt(frontEnd), "duty", "conflation", "books"))[1];
        switch (part) {
            case LEVELS -> ((long[]) field(book, "asks", "quantities"))[(int) field(book, "asks", "best")] ^= 1 << 12;
            case STATE ->
                ((UnsafeBuffer) field(book, "state")).byteArray()[InstrumentUpdateEncoder.markPriceEncodingOffset()] ^=
                        0x10;
            case PUBLISHED -> flipLastPacket((Packets) field(book, "published"));
        }
        if (part != ConflatedPart.PUBLISHED) {
            venue.place(10, 1, Side.Buy, MID - 900, 1);
            venue.run(200);
        }

        Subscriber late = new Subscriber();
        MarketDataClient lateClient = new MarketDataClient(venue, venue, List.of(frontEnd), 11, PASSWORD, late);
        venue.clients.add(lateClient);
        lateClient.subscribe(1, BookView.Conflated, FROM_SNAPSHOT);

        for (Subscriber each : List.of(subscriber, late)) {
            awaitEnd(each, 1);
            assertThat(List.of(each.book(1).levels(Side.Buy, 99), each.book(1).levels(Side.Sell, 99)))
                    .isEqualTo(bestOfCore());
            assertThat(each.book(1).markPrice())
                    .isEqualTo(venue.core.instrument(1).markPrice());
        }
    }

    private static void flipLastPacket(Packets packets) {
        packets.bytes().byteArray()[packets.length() - 3 * Long.BYTES] ^= 0x10;
    }

    @Test
    void aSnapshotThatIsDamagedWhileItIsSentStartsAgain() throws ReflectiveOperationException {
        subscribeToALargeBook();
        venue.runUntil("the first entries", () -> !subscriber.received.isEmpty());
        Map<?, ?> held = (Map<?, ?>) field(venue.frontEndAt(client.replica()), "duty", "snapshots", "newest");
        Packets packets = (Packets) field(held.values().iterator().next(), "snapshot", "packets");
        int lastEntry =
                packets.length() - Packets.sizeOf(SnapshotEndEncoder.BLOCK_LENGTH) - SnapshotEntryEncoder.BLOCK_LENGTH;
        packets.bytes().byteArray()[lastEntry + SnapshotEntryEncoder.quantityEncodingOffset() + 1] ^= 0x10;

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Orders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBookThatIsDamagedWhileItIsCopiedIsCopiedAgain(boolean inItsFeed) throws ReflectiveOperationException {
        subscribeToALargeBook();
        List<?> jobs = (List<?>) field(venue.frontEndAt(client.replica()), "duty", "copies", "running");
        venue.runUntil("the copy", () -> !jobs.isEmpty());
        Object copy = field(jobs.get(0), "copy");
        Map<?, ?> levels = (Map<?, ?>) field(copy, "bids", "levels");
        venue.runUntil("its first range", () -> !levels.isEmpty());
        if (inItsFeed) {
            List<?> messages = (List<?>) field(copy, "feedOffsets");
            venue.place(
                    11, 1, Side.Buy, venue.core.levels(1, Side.Buy, 1).get(0).price(), 1);
            venue.runUntil("the order", () -> !messages.isEmpty());
            int body = (int) messages.get(0) + Envelope.HEADER_BYTES;
            ((DirectBuffer) field(copy, "feed")).byteArray()[body + BookOrderAddedDecoder.orderIdEncodingOffset()] ^=
                    0x10;
        } else {
            ((long[]) field(levels.values().iterator().next(), "queue"))[1] ^= 1 << 12;
        }
        assertThat(jobs).as("the copy is still under way").isNotEmpty();

        awaitEnd(subscriber, 1);
        assertMatchesCore(subscriber.book(1), BookView.Orders);
        assertThat(subscriber.disconnections).isEmpty();
    }

    private void subscribeToALargeBook() {
        for (int order = 0; order < 60_000; order++) {
            venue.place(10, 1, Side.Buy, MID - 100 - order % 500, 1);
        }
        venue.run(200);
        client.subscribe(1, BookView.Orders, FROM_SNAPSHOT);
    }

    private static Object field(Object owner, String... path) throws ReflectiveOperationException {
        Object value = owner;
        for (String name : path) {
            Field field = value.getClass().getDeclaredField(name);
            field.setAccessible(true);
            value = field.get(value);
        }
        return value;
    }

    enum ReplicaFailure {
        FENCED(ScriptedReplica::fence, "no output is coming"),
        FROZEN(replica -> replica.frozen = true, "the links to its replicas are slow"),
        CUT_OFF(replica -> replica.current = replica.certifying = false, "nothing is being sequenced");

        final Consumer<ScriptedReplica> strike;

        /** What subscribers are told if it strikes both. */
        final String warning;

        ReplicaFailure(Consumer<ScriptedReplica> strike, String warning) {
            this.strike = strike;
            this.warning = warning;
        }
    }

    @ParameterizedTest
    @CsvSource({"FENCED, 0", "FENCED, 1", "FROZEN, 0", "FROZEN, 1", "CUT_OFF, 0", "CUT_OFF, 1"})
    void aFailingReplicaDisconnectsNobodyEvenInTheMiddleOfASnapshot(ReplicaFailure failure, int victim) {
        for (int order = 0; order < 20_000; order++) {
            venue.place(10, 1, Side.Buy, MID - 100 - order % 500, 1);
        }
        Subscriber joiner = new Subscriber();
        client.subscribe(1, BookView.Orders, 1);
        connect(joiner, PASSWORD).subscribe(1, BookView.Orders, FROM_SNAPSHOT);
        tradeFor(20);
        assertThat(joiner.received).isEmpty();
        failure.strike.accept(venue.replicas.get(victim));
        tradeFor(50);
        venue.run(3_000);
        tradeFor(20);

        awaitEnd(subscriber, 1);
        awaitEnd(joiner, 1);
        assertGotTheWholeFeed();
        assertMatchesCore(joiner.book(1), BookView.Orders);
        assertThat(subscriber.disconnections).isEmpty();
        assertThat(joiner.disconnections).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriberThatMovesGetsTheCoresBytesWithoutGapOrDuplicate(boolean frozen) {
        client.subscribe(1, BookView.Orders, 1);
        tradeFor(20);
        InetSocketAddress first = client.replica();
        if (frozen) {
            venue.frontEndAt(first).frozen = true;
        } else {
            venue.frontEndAt(first).stop();
        }
        tradeFor(50);

        awaitEnd(subscriber, 1);
        assertThat(client.replica()).isNotEqualTo(first);
        assertGotTheWholeFeed();
    }

    @ParameterizedTest
    @EnumSource
    void aFrontEndThatLosesBothReplicasDoesNotPassForAQuietMarket(ReplicaFailure failure) {
        client.subscribe(1, BookView.Orders, 1);
        tradeFor(20);
        venue.replicas.forEach(failure.strike);
        tradeFor(20);
        venue.run(1_500);
        assertThat(subscriber.warnings).first().isEqualTo(failure.warning);
        assertThat(subscriber.disconnections).isEmpty();
        assertThat(venue.frontEnds).noneMatch(ScriptedFrontEnd::isReady);

        for (ScriptedReplica replica : venue.replicas) {
            replica.frozen = false;
            replica.current = replica.certifying = true;
            if (failure == ReplicaFailure.FENCED) {
                replica.open();
            }
        }
        awaitEnd(subscriber, 1);
        assertGotTheWholeFeed();
    }

    /** Both copies of the feed together are about 1,500 bytes a step. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 400, 800, 1_200})
    void aFrontEndWithASlowLinkLetsItsSubscribersGoBeforeTheyAreTwoSecondsBehind(int bytesPerStep) {
        client.subscribe(1, BookView.Orders, 1);
        awaitEnd(subscriber, 1);
        InetSocketAddress first = client.replica();
        venue.frontEndAt(first).network.bytesPerStep = bytesPerStep;

        List<Long> lastNumbers = new ArrayList<>();
        for (int step = 0; step < 6_000; step++) {
            venue.churn(8, 1);
            lastNumbers.add(venue.core.lastNumber(Channel.FEED, 1));
            venue.run(1);
            assertThat(subscriber.book(1).number())
                    .isGreaterThanOrEqualTo(step < 2_000 ? 0 : lastNumbers.get(step - 2_000));
        }
        awaitEnd(subscriber, 1);
        assertThat(client.replica()).isNotEqualTo(first);
        assertGotTheWholeFeed();
    }

    @Test
    void aSubscriberThatIsFarBehindOutrunsABusyFeedThoughReplaysAreSlow() {
        venue.churn(100_000, 1);
        venue.restartFrontEnds();
        venue.replicas.forEach(replica -> replica.replaySteps = 60);
        venue.run(10);
        long[] heard = {0};
        MarketDataClient late = new MarketDataClient(
                venue, venue, frontEnds, 11, PASSWORD, (book, message, offset, length) -> heard[0]++);
        venue.clients.add(late);
        late.subscribe(1, BookView.Orders, 1);
        tradeFor(1_500);
        assertThat(venue.core.lastNumber(Channel.FEED, 1) - heard[0]).isLessThan(1_000);
    }

    @Test
    void replicasThatStayBehindButMoveKeepTheSubscribersWhoAreToldOfIt() {
        client.subscribe(1, BookView.Orders, 1);
        venue.replicas.forEach(replica -> replica.current = false);
        for (int second = 1; second <= 10; second++) {
            assertThat(subscriber.warnings).isEmpty();
            venue.churn(10, 1);
            venue.run(1_050);
        }
        assertThat(subscriber.warnings).containsExactly("its replicas are behind");
        assertThat(subscriber.disconnections).isEmpty();
        venue.churn(10, 1);
        awaitEnd(subscriber, 1);
    }

    @Test
    void conflatedLevelsAreTheBooksBestTenTimesASecondAtMostAndEndWithItsLastState() {
        Map<Long, List<?>> booksByNumber = new HashMap<>();
        client.subscribe(1, BookView.Conflated, FROM_SNAPSHOT);
        for (int step = 0; step < 1_000; step++) {
            booksByNumber.put(venue.core.lastNumber(Channel.FEED, 1), bestOfCore());
            venue.churn(10, 2);
            venue.run(1);
        }
        booksByNumber.put(venue.core.lastNumber(Channel.FEED, 1), bestOfCore());
        awaitEnd(subscriber, 1);

        assertThat(subscriber.received).hasSizeBetween(9, 11);
        LocalBook book = new LocalBook();
        for (DirectBuffer message : subscriber.received) {
            book.apply(message, 0, message.capacity());
            assertThat(List.of(book.levels(Side.Buy, 99), book.levels(Side.Sell, 99)))
                    .isEqualTo(booksByNumber.get(book.number()));
        }
        assertThat(book.levels(Side.Buy, 99)).hasSize(20);
        assertThat(book.markPrice()).isEqualTo(venue.core.instrument(1).markPrice());
    }

    @Test
    void conflatedLevelsAreNeitherRepeatedNorLostInAMove() {
        client.subscribe(1, BookView.Conflated, FROM_SNAPSHOT);
        client.subscribe(3, BookView.Conflated, 1);
        client.subscribe(4, BookView.Conflated, FROM_SNAPSHOT);
        awaitEnd(subscriber, 1);
        venue.runUntil("the refusal", () -> !subscriber.refusals.isEmpty());
        venue.run(50);
        subscriber.received.clear();
        venue.frontEndAt(client.replica()).stop();
        venue.run(500);
        assertThat(subscriber.received).isEmpty();

        venue.list(3);
        venue.indexPrice(1, MID + 1);
        awaitEnd(subscriber, 1);
        awaitEnd(subscriber, 3);
        assertThat(subscriber.book(1).indexPrice()).isEqualTo(MID + 1);
        assertThat(subscriber.disconnections).hasSize(1);
        assertThat(subscriber.refusals).containsExactly("4 UnknownInstrument 0");
    }

    @Test
    void liveSubscribersCostTheReplicasNoReplays() {
        List<Subscriber> audience = Stream.generate(Subscriber::new).limit(20).toList();
        audience.forEach(viewer -> connect(viewer, PASSWORD).subscribe(1, BookView.Orders, FROM_SNAPSHOT));
        tradeFor(100);
        audience.forEach(viewer -> awaitEnd(viewer, 1));
        venue.replicas.forEach(replica -> replica.replays = 0);

        tradeFor(200);
        audience.forEach(viewer -> awaitEnd(viewer, 1));
        assertThat(venue.replicas).allMatch(replica -> replica.replays == 0);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatOnlyAnAbsentNodeMayHaveIsRefusedWithoutNamingTheOldest(boolean isAnArchive) {
        venue.replicas.forEach(replica -> replica.oldestRetained = 500);
        if (isAnArchive) {
            venue.replicas.forEach(replica -> replica.lacksAnArchive = true);
        } else {
            venue.replicas.get(0).fence();
        }
        client.subscribe(1, BookView.Orders, 499);
        venue.run(1_000);

        assertThat(subscriber.refusals).containsExactly("1 NoLongerRetained 0");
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

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Conflated"})
    void butNotAListingThatTheReplicasHaveYetToComeTo(BookView view) {
        subscribeToANewListingAfterALagOf(250, 500, view);
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Conflated"})
    void howeverLongTheyHaveLagged(BookView view) {
        subscribeToANewListingAfterALagOf(250, 23_000, view);
    }

    @Test
    void evenIfTheirRelaysHearOfEverythingSecondsLate() {
        subscribeToANewListingAfterALagOf(2_000, 25_000, BookView.Orders);
    }

    private void subscribeToANewListingAfterALagOf(int lagMillis, int millis, BookView view) {
        venue.run(200);
        venue.replicas.forEach(replica -> replica.lagNanos = lagMillis * 1_000_000L);
        venue.run(millis);
        client.subscribe(3, view, FROM_SNAPSHOT);
        client.subscribe(4, view, FROM_SNAPSHOT);
        venue.run(lagMillis - 10);
        venue.list(3);
        venue.runUntil("a refusal", () -> !subscriber.refusals.isEmpty());

        assertThat(subscriber.refusals).containsExactly("4 UnknownInstrument 0");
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
        ScriptedFrontEnd frontEnd = venue.frontEndAt(client.replica());
        try (Socket slow = new Socket()) {
            slow.setReceiveBufferSize(4096);
            slow.connect(frontEnd.address());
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
            assertThat(frontEnd.admin.status()).containsEntry("feeds_slow_clients_dropped", 0L);

            venue.run(5_100);
            assertThat(frontEnd.admin.status()).containsEntry("feeds_slow_clients_dropped", 1L);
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

    @Test
    void aChangeOfAccessThatChangesNothingLosesNothing() {
        client.subscribe(1, BookView.Orders, 1);
        for (int change = 0; change < 20; change++) {
            venue.disableSession(10, false);
            tradeFor(change);
        }
        awaitEnd(subscriber, 1);
        assertGotTheWholeFeed();
        assertThat(subscriber.disconnections).isEmpty();
    }

    @Test
    void aTraderCannotHoldUpAnothersFeedByAskingToDisableIt() {
        venue.disableSession(11, 10, true);
        assertThat(venue.stream(Channel.FEED, Channel.ACCESS_KEY)).isEmpty();
    }

    /** The replica that checks the login falls silent before it answers, and the other brings the change first. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void aLoginThatCrossesAChangeOfPasswordHearsNothingFromAfterIt(int steps) {
        Subscriber thief = new Subscriber();
        connect(thief, PASSWORD).subscribe(1, BookView.Orders, 1);
        venue.run(steps);
        venue.replicas.get(0).frozen = true;
        long last = venue.core.lastNumber(Channel.FEED, 1);
        venue.changePassword(10, "brand.new");
        tradeFor(5);
        venue.replicas.get(0).frozen = false;
        tradeFor(100);

        assertThat(thief.book(1).number()).isLessThanOrEqualTo(last);
        assertThat(thief.disconnections).isNotEmpty();
    }

    private void assertGotTheWholeFeed() {
        assertThat(subscriber.received)
                .isEqualTo(venue.stream(Channel.FEED, 1).stream()
                        .map(Output::message)
                        .toList());
    }

    private List<?> bestOfCore() {
        return Stream.of(Side.Buy, Side.Sell)
                .map(side -> venue.core.levels(1, side, 20).stream()
                        .map(level -> new LocalBook.Level(level.price(), level.quantity()))
                        .toList())
                .toList();
    }

    private MarketDataClient connect(Subscriber listener, String password) {
        MarketDataClient connected = new MarketDataClient(venue, venue, frontEnds, 10, password, listener);
        venue.clients.add(connected);
        return connected;
    }

    private void tradeFor(int steps) {
        for (int step = 0; step < steps; step++) {
            venue.churn(40, 2);
            venue.run(1);
        }
    }

    /** The end can move meanwhile, since ticks finish a large mass cancel. */
    private void awaitEnd(Subscriber listener, int instrumentId) {
        LocalBook book = listener.book(instrumentId);
        venue.runUntil(
                "the feed's last number",
                () -> book.complete() && book.number() == venue.core.lastNumber(Channel.FEED, instrumentId));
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
