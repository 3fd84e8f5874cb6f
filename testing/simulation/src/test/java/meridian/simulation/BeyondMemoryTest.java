package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.client.marketdata.LocalBook;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.DisableSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.Side;
import meridian.simulator.Fabric;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.SimulatedProcess;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Somebody needs output that has left the replicas' memory. */
@Tag("slow")
class BeyondMemoryTest {
    private static final int NEW_SESSION = 50;

    private final Venue venue = new Venue(1, Layout.SPREAD, Fabric.Tap.NONE, drawn -> {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RECENT_OUTPUT_MB, 8L);
        settings.put(Setting.OUTPUT_ARCHIVE_MB, 4_096L);
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    });
    private final Simulation simulation = new Simulation(venue);
    private final SimulatedProcess subscribers = venue.newProcess("subscribers", venue.newHost(250));
    private final List<String> disconnections = new ArrayList<>();

    @BeforeEach
    void open() {
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
    }

    @Test
    void aSessionResumesFromOneArchive() {
        resumeWithout(1);
    }

    @Test
    void andEvenWhileBothSnapshottersAreDown() {
        resumeWithout(2);
    }

    @Test
    @ExpectedToFail(value = "X25: only the snapshotters keep older responses", withExceptions = Violation.class)
    void howeverFarBack() {
        tradeBeyondMemory();
        resumeWithout(2);
    }

    @Test
    @ExpectedToFail(value = "X30: a gap is bridged only from a replica's memory", withExceptions = AssertionError.class)
    void aFrontEndForFeedsBridgesAnyGap() {
        Machine feeds = venue.machines(node -> node.is(NodeRole.FEEDS)).get(0);
        long before = feeds.interruptions();

        Runnable resume = feeds.process().pause();
        feeds.process().resetLinks(() -> true);
        tradeBeyondMemory();
        resume.run();
        simulation.settle();

        assertThat(feeds.interruptions()).isEqualTo(before);
    }

    @Test
    void subscribersStayAtAFrontEndThatHasMissedMoreThanThat() {
        List<LocalBook> books = List.of(
                follow(BookView.Orders, Listings.OPERATOR),
                follow(BookView.Levels, Listings.OPERATOR),
                follow(BookView.Conflated, Listings.OPERATOR));

        for (int gap = 0; gap < 2; gap++) {
            missOutput(() -> {});
        }
        simulation.settle();
        venue.scheduler.runFor(SECONDS.toNanos(1));

        assertThat(disconnections).isEmpty();
        LocalBook truth = new LocalBook();
        venue.oracle
                .output(Channel.FEED, 1)
                .forEach(message -> truth.apply(new UnsafeBuffer(message), 0, message.length));
        for (LocalBook book : books) {
            assertThat(book.number()).isEqualTo(truth.number());
            assertThat(book.levels(Side.Buy, 20)).isEqualTo(truth.levels(Side.Buy, 20));
            assertThat(book.levels(Side.Sell, 20)).isEqualTo(truth.levels(Side.Sell, 20));
        }
    }

    @Test
    void butNotOneThatWasDisabledMeanwhile() {
        new Listings(venue.scheduler, venue.clients::operate).admit(NEW_SESSION);
        venue.scheduler.runFor(SECONDS.toNanos(1));
        LocalBook book = follow(BookView.Orders, NEW_SESSION);
        long[] numberBefore = {0};

        missOutput(() -> {
            numberBefore[0] = venue.oracle.output(Channel.FEED, 1).size();
            venue.clients.operate(Messages.of(
                    new DisableSessionEncoder(), it -> it.sessionId(NEW_SESSION).disabled(Flag.Yes)));
        });

        assertThat(disconnections).startsWith("the password has been changed, or the session disabled");
        assertThat(book.number()).isBetween(1L, numberBefore[0]);
    }

    private LocalBook follow(BookView view, int sessionId) {
        LocalBook book = new LocalBook();
        SimulatedNetwork network = subscribers.newNetwork();
        MarketDataClient client = new MarketDataClient(
                network,
                subscribers,
                venue.cluster.serviceAddresses(NodeRole.FEEDS).subList(0, 1),
                sessionId,
                Messages.PASSWORD,
                new MarketDataListener() {
                    @Override
                    public void onMessage(int instrumentId, DirectBuffer message, int offset, int length) {
                        book.apply(message, offset, length);
                    }

                    @Override
                    public void onDisconnected(InetSocketAddress frontEnd, String reason) {
                        disconnections.add(reason);
                    }
                });
        client.subscribe(1, view, MarketDataClient.FROM_SNAPSHOT);
        subscribers.run(network, client);
        venue.scheduler.runFor(SECONDS.toNanos(1));
        return book;
    }

    /** The subscribers sleep through it, or they would leave of their own accord. */
    private void missOutput(Runnable meanwhile) {
        Machine feeds = venue.machines(node -> node.is(NodeRole.FEEDS)).get(0);
        long gaps = feeds.admin().number("output_gaps");
        List<Runnable> resume = List.of(feeds.process().pause(), subscribers.pause());
        venue.machines(node -> node.is(NodeRole.MARKETDATA))
                .forEach(replica -> replica.process().resetLinks(() -> true));
        meanwhile.run();
        tradeBeyondMemory();
        resume.forEach(Runnable::run);
        venue.scheduler.runFor(SECONDS.toNanos(2));
        assertThat(feeds.admin().number("output_gaps")).isGreaterThan(gaps);
    }

    private void resumeWithout(int snapshotters) {
        venue.machines(node -> node.is(NodeRole.SNAPSHOTTER))
                .subList(0, snapshotters)
                .forEach(node -> node.process().kill());
        tradeBeyondMemory();
        venue.clients.stopTrading();
        for (int restarts = 0; restarts < 20; restarts++) {
            venue.clients.restartOne();
            simulation.await(() -> venue.clients.whatTheyAwait().filter(what -> what.startsWith("session")));
        }
    }

    private void tradeBeyondMemory() {
        for (long until = venue.oracle.sequence() + 1_000; venue.oracle.sequence() < until; ) {
            simulation.advance();
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
