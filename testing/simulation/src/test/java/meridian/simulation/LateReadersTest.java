package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.sbe.SubscribedDecoder;
import meridian.simulator.Fabric;
import meridian.simulator.Host;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whichever hop is late, a reader has all that was sequenced 2 s ago, or has been told that it may not. */
@org.junit.jupiter.api.Tag("slow")
class LateReadersTest {
    private static final int BOOK = 1;
    private static final int STEP_MILLIS = 50;

    private enum Hop {
        TO_RELAYS,
        TO_FRONT_ENDS,
        TO_READERS
    }

    private record Moment(long nanos, long feed, long reports) {}

    private final Venue venue = new Venue(2, Layout.COMPACT, Fabric.Tap.NONE, drawn -> {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        settings.put(Setting.RECENT_OUTPUT_MB, Setting.RECENT_OUTPUT_MB.max());
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    });
    private final Simulation simulation = new Simulation(venue);
    private final SimulatedProcess process = venue.newProcess("readers", venue.newHost(250));
    private final Queue<Moment> moments = new ArrayDeque<>();
    private final List<Runnable> checks = new ArrayList<>();
    private Moment due = new Moment(0, 0, 0);

    @BeforeEach
    void open() {
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
        venue.clients.endDropCopy();
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @ParameterizedTest
    @EnumSource
    void theLibraryTellsASubscriber(Hop hop) {
        Told told = new Told();
        SimulatedNetwork network = process.newNetwork();
        MarketDataClient client = new MarketDataClient(
                network, process, first(NodeRole.FEEDS), Listings.OPERATOR, Messages.PASSWORD, told);
        client.subscribe(BOOK, BookView.Orders, MarketDataClient.FROM_SNAPSHOT);
        process.run(network, client);
        checks.add(() -> told.check(client.nextNumber(BOOK) - 1, due.feed()));

        fallBehindAndRecover(hop, told);
    }

    @ParameterizedTest
    @EnumSource
    void andAClearingFirm(Hop hop) {
        Told told = new Told();
        SimulatedNetwork network = process.newNetwork();
        DropCopyClient client = new DropCopyClient(
                network, process, first(NodeRole.CLEARING), Listings.CLEARING, Messages.PASSWORD, 1, told);
        process.run(network, client);
        checks.add(() -> told.check(client.nextNumber() - 1, due.reports()));

        fallBehindAndRecover(hop, told);
    }

    @ParameterizedTest
    @EnumSource(names = {"TO_RELAYS", "TO_FRONT_ENDS"})
    void theFrontEndTellsASubscriberThatMeasuresNothing(Hop hop) {
        Told told = new Told();
        PlainSubscriber subscriber = new PlainSubscriber(process.newNetwork(), told, feedLength());
        checks.add(() -> told.check(subscriber.last, due.feed()));

        fallBehindAndRecover(hop, told);
    }

    @Test
    void aLoginIsNoProofOfBeingUpToDate() {
        SimulatedNetwork network = process.newNetwork();
        MarketDataClient client = new MarketDataClient(
                network, process, first(NodeRole.FEEDS), Listings.OPERATOR, Messages.PASSWORD, new Told());
        process.run(network, client);
        delay(Hop.TO_READERS, 200);
        for (int step = 0; step < 100 && !client.connected(); step++) {
            runFor(STEP_MILLIS);
        }

        assertThat(client.connected()).isTrue();
        assertThat(process.nanoTime() - client.upToDateAsOfNanos()).isGreaterThan(SECONDS.toNanos(2));
    }

    @Test
    void alsoWhileOnlyItsOwnFeedIsBehind() {
        runFor(20_000);
        delayLittleByLittle(Hop.TO_FRONT_ENDS, 200);
        Told told = new Told();
        PlainSubscriber subscriber = new PlainSubscriber(process.newNetwork(), told, 0);
        runFor(3_000);

        assertThat(subscriber.last).isBetween(1L, due.feed() - 1);
        assertThat(told.warnings).containsExactly("your feeds are still catching up");
        delay(Hop.TO_FRONT_ENDS, 0);
        runFor(5_000);
        assertThat(told.believesItIsCurrent).isTrue();
        assertThat(told.warnings).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"TO_RELAYS", "TO_FRONT_ENDS"})
    void anEngineThatMeasuresNothingIsToldByTheEndOfItsSession(Hop hop) {
        PlainEngine engine = new PlainEngine();

        delayLittleByLittle(hop, 4_000);

        assertThat(engine.told.warnings).singleElement().asString().contains("behind");
    }

    @Test
    void evenIfItsStreamStandsStill() {
        PlainEngine engine = new PlainEngine();

        delay(Hop.TO_RELAYS, 8_000);
        runFor(4_000);

        assertThat(engine.told.warnings).singleElement().asString().contains("behind");
    }

    @Test
    @ExpectedToFail(
            value = "X39: a front end that reaches nothing takes the venue for stopped",
            withExceptions = AssertionError.class)
    void andIfNoFrontEndReachesAnything() {
        PlainEngine engine = new PlainEngine();

        hosts(node -> !node.is(NodeRole.FEEDS))
                .forEach(host -> hosts(node -> node.is(NodeRole.FEEDS)).forEach(host::cutWayTo));
        runFor(4_000);

        assertThat(engine.told.believesItIsCurrent).isFalse();
    }

    @Test
    void butItStaysWhileTheVenueItselfDoes() {
        PlainEngine engine = new PlainEngine();
        checks.clear();

        List<Runnable> resume = venue.machines(node -> node.is(NodeRole.SEQUENCER)).stream()
                .map(node -> node.process().pause())
                .toList();
        runFor(6_000);
        resume.forEach(Runnable::run);
        runFor(5_000);

        assertThat(engine.told.warnings).isEmpty();
    }

    private void fallBehindAndRecover(Hop hop, Told told) {
        runFor(5_000);
        assertThat(told.believesItIsCurrent).isTrue();
        assertThat(told.warnings).isEmpty();

        delayLittleByLittle(hop, 4_000);
        assertThat(told.believesItIsCurrent).isFalse();

        delay(hop, 0);
        checks.clear();
        runFor(12_000);
        assertThat(told.believesItIsCurrent).isTrue();
    }

    private void delayLittleByLittle(Hop hop, int lastMillis) {
        for (int millis = 0; millis <= lastMillis; millis += 8) {
            delay(hop, millis);
            runFor(STEP_MILLIS);
        }
    }

    private void delay(Hop hop, int millis) {
        List<Host> frontEnds = hosts(node -> node.is(NodeRole.FEEDS));
        List<Host> senders = switch (hop) {
            case TO_RELAYS -> hosts(node -> node.is(NodeRole.SEQUENCER));
            case TO_FRONT_ENDS -> hosts(node -> node.is(NodeRole.MARKETDATA));
            case TO_READERS -> frontEnds;
        };
        List<Host> receivers = switch (hop) {
            case TO_RELAYS -> hosts(node -> node.is(NodeRole.RELAY));
            case TO_FRONT_ENDS -> frontEnds;
            case TO_READERS -> List.of(process.host());
        };
        receivers.forEach(to -> senders.forEach(from -> to.delayArrivals(from, MILLISECONDS.toNanos(millis))));
    }

    private List<Host> hosts(Predicate<Machine> which) {
        return venue.machines(which).stream().map(Machine::host).toList();
    }

    private void runFor(int millis) {
        for (int step = 0; step < millis / STEP_MILLIS; step++) {
            moments.add(new Moment(
                    process.nanoTime(),
                    feedLength(),
                    venue.oracle.output(Channel.CLEARING, Listings.CLEARING).size()));
            venue.scheduler.runFor(MILLISECONDS.toNanos(STEP_MILLIS));
            while (process.nanoTime() - moments.element().nanos() > SECONDS.toNanos(2)) {
                due = moments.remove();
            }
            checks.forEach(Runnable::run);
        }
    }

    private long feedLength() {
        return venue.oracle.output(Channel.FEED, BOOK).size();
    }

    private List<InetSocketAddress> first(NodeRole role) {
        return venue.cluster.serviceAddresses(role).subList(0, 1);
    }

    private static final class Told implements MarketDataListener, DropCopyListener {
        final List<String> warnings = new ArrayList<>();
        boolean believesItIsCurrent;

        void check(long has, long isDue) {
            if (believesItIsCurrent) {
                assertThat(has)
                        .as("the last message of a reader that has been told nothing")
                        .isGreaterThanOrEqualTo(isDue);
            }
        }

        @Override
        public void onConnected(InetSocketAddress frontEnd) {
            believesItIsCurrent = true;
        }

        @Override
        public void onAvailable(InetSocketAddress frontEnd) {
            believesItIsCurrent = true;
        }

        @Override
        public void onUnavailable(InetSocketAddress frontEnd, String reason) {
            believesItIsCurrent = false;
            warnings.add(reason);
        }

        @Override
        public void onDisconnected(InetSocketAddress frontEnd, String reason) {
            onUnavailable(frontEnd, reason);
        }

        @Override
        public void onMessage(int book, DirectBuffer message, int offset, int length) {}

        @Override
        public void onFill(long number, DirectBuffer fill, int offset, int length) {}
    }

    /** It speaks as release 0.4.0 does. */
    private final class PlainSubscriber extends SoupReplicaConnection {
        long last;

        PlainSubscriber(SimulatedNetwork network, ConnectionListener listener, long last) {
            super(network, process, first(NodeRole.FEEDS), Listings.OPERATOR, Messages.PASSWORD, listener);
            this.last = last;
            process.run(network, this);
        }

        @Override
        protected void resume() {
            send(request(new SubscribeEncoder())
                    .instrumentId((short) BOOK)
                    .view(BookView.Orders)
                    .fromNumber(last + 1));
        }

        @Override
        protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
            last += templateId == SubscribedDecoder.TEMPLATE_ID ? 0 : 1;
        }
    }

    /** With the usual 30 s between heartbeats, it has nothing to say after its Logon. */
    private final class PlainEngine implements LinkHandler {
        final Told told = new Told();
        private final FixReader reader = new FixReader(this::onMessage);
        private long last;

        PlainEngine() {
            SimulatedNetwork network = process.newNetwork();
            Link link = network.connect(first(NodeRole.CLEARING).get(0), Wire.RAW, this);
            process.run(network, nowNanos -> {
                link.flush();
                return 0;
            });
            checks.add(() -> told.check(last, due.reports()));
            runFor(3_000);
            assertThat(told.believesItIsCurrent).isTrue();
        }

        @Override
        public void onOpen(Link link) {
            FixWriter logon = new FixWriter(Integer.toString(Listings.CLEARING), Fix.VENUE)
                    .begin(Fix.LOGON, 1_000, process.epochNanos())
                    .integer(Tag.ENCRYPT_METHOD, 0)
                    .integer(Tag.HEART_BT_INT, 30)
                    .integer(Tag.USERNAME, Listings.CLEARING)
                    .text(Tag.PASSWORD, Messages.PASSWORD);
            link.send(logon.finish(), logon.offset(), logon.length());
        }

        @Override
        public void onFrame(Link link, DirectBuffer bytes, int offset, int length) {
            reader.read(bytes, offset, length);
        }

        private void onMessage(FixMessage message) {
            last = message.integer(Tag.MSG_SEQ_NUM);
            told.believesItIsCurrent = message.type() != Fix.REJECT;
            if (!told.believesItIsCurrent) {
                told.warnings.add(message.text(Tag.TEXT));
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            told.believesItIsCurrent = false;
        }
    }
}
