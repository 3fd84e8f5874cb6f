package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.snapshot.SnapshotStore;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every process stops at once, in a venue that has kept all its history, and they come back in no particular order. */
@Tag("slow")
class PowerCutTest {
    private static final long HISTORY = 3_000;
    private static final long RESERVE_AGE = 750;

    /** A real replay takes much longer than a real start, and a simulated one would take no time at all. */
    private static final int REPLAYED_PER_SECOND = 500;

    private static final long DELAY_NANOS = MILLISECONDS.toNanos(1_000);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void replicasThatStartBeforeTheSnapshottersDoNotReplayAllHistory(long seed) {
        try (Venue venue = new Venue(seed, Layout.of(seed), Fabric.Tap.NONE, PowerCutTest::keepingAllHistory)) {
            long requests = tradeUntilThePowerIsCut(venue);

            startTheSnapshottersLast(venue);

            assertResumesFromASnapshot(venue, requests);
        }
    }

    /** They have no snapshot to start from, so only a second look can spare them the replay. */
    @ParameterizedTest
    @MethodSource("seeds")
    void norDoThoseWithEmptyDisks(long seed) {
        try (Venue venue = new Venue(seed, Layout.of(seed), Fabric.Tap.NONE, PowerCutTest::keepingAllHistory)) {
            long requests = tradeUntilThePowerIsCut(venue);
            venue.machines(node -> node.config().isReplica() && !node.is(NodeRole.SNAPSHOTTER))
                    .forEach(Machine::wipe);

            startTheSnapshottersLast(venue);

            assertResumesFromASnapshot(venue, requests);
        }
    }

    /** When the snapshotters come, few records are left, but they would take far longer than a load. */
    @ParameterizedTest
    @MethodSource("seeds")
    void norDoThoseThatHaveStartedFromAnOldReserve(long seed) throws IOException {
        try (Venue venue = new Venue(seed, Layout.of(seed), Fabric.Tap.NONE, PowerCutTest::keepingAllHistory)) {
            Simulation simulation = open(venue);
            Machine snapshotter =
                    venue.machines(node -> node.is(NodeRole.SNAPSHOTTER)).get(0);
            while (snapshotter.admin().number("snapshot") < HISTORY - RESERVE_AGE) {
                simulation.advance();
            }
            long reserve = snapshotter.admin().number("snapshot");
            byte[] bytes = Files.readAllBytes(snapshotFile(snapshotter, reserve));
            while (snapshotter.admin().number("snapshot") < reserve + RESERVE_AGE) {
                simulation.advance();
            }
            long requests = cutThePower(venue);
            for (Machine replica :
                    venue.machines(node -> node.config().isReplica() && !node.is(NodeRole.SNAPSHOTTER))) {
                replica.wipe();
                Files.createDirectories(snapshotFile(replica, reserve).getParent());
                Files.write(snapshotFile(replica, reserve), bytes);
            }

            startTheSnapshottersLast(venue);

            assertResumesFromASnapshot(venue, requests);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSnapshotThatCouldNotBeReadAtFirstIsFetchedAgain(long seed) {
        AtomicBoolean garbling = new AtomicBoolean();
        List<Integer> ports = new ArrayList<>();
        Fabric.Tap tap = (wire, server, fromServer, frame) -> {
            // A list of snapshots is shorter than this, and a part of one is longer.
            if (garbling.get() && fromServer && ports.contains(server.getPort()) && frame.length > 200) {
                frame[frame.length - 1] ^= 1;
            }
            return frame;
        };
        try (Venue venue = new Venue(seed, Layout.of(seed), tap, PowerCutTest::keepingAllHistory)) {
            // Not only the snapshotters: a stand-in may happen to hold the newest too.
            venue.cluster
                    .replicas()
                    .forEach(node -> ports.add(node.peerAddress().getPort()));
            long requests = tradeUntilThePowerIsCut(venue);

            // A witness that still had its snapshot in reserve might fetch nothing.
            venue.machines(node -> node.config().isReplica() && !node.is(NodeRole.SNAPSHOTTER))
                    .forEach(Machine::wipe);
            garbling.set(true);
            venue.machines.forEach(Machine::start);
            venue.scheduler.runFor(2 * DELAY_NANOS);
            garbling.set(false);

            assertThat(venue.trace.events()).contains("snapshot_unusable");
            assertResumesFromASnapshot(venue, requests);
        }
    }

    private static Simulation open(Venue venue) {
        Simulation simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        return simulation;
    }

    private static void startTheSnapshottersLast(Venue venue) {
        venue.machines(node -> !node.is(NodeRole.SNAPSHOTTER)).forEach(Machine::start);
        venue.scheduler.runFor(DELAY_NANOS);
        venue.machines(node -> node.is(NodeRole.SNAPSHOTTER)).forEach(Machine::start);
    }

    private static Path snapshotFile(Machine replica, long sequence) {
        return new SnapshotStore(replica.config().directory().resolve("snapshots")).file(sequence);
    }

    private static long tradeUntilThePowerIsCut(Venue venue) {
        Simulation simulation = open(venue);
        while (venue.oracle.sequence() < HISTORY) {
            simulation.advance();
        }
        return cutThePower(venue);
    }

    /** Returns how many requests the history holds. */
    private static long cutThePower(Venue venue) {
        venue.clients.stopTrading();
        long requests = replicas(venue).get(0).admin().number("requests_applied");
        venue.machines.forEach(node -> node.process().kill());
        venue.machines.forEach(node -> node.limitReplay(REPLAYED_PER_SECOND));
        return requests;
    }

    private static void assertResumesFromASnapshot(Venue venue, long requests) {
        Simulation simulation = new Simulation(venue);
        simulation.awaitEveryNode();
        for (Machine replica : replicas(venue)) {
            assertThat(replica.admin().number("requests_applied"))
                    .as("requests that %s replayed", replica.config().name())
                    .isLessThan(requests / 4);
        }
        simulation.settle();
    }

    private static List<Machine> replicas(Venue venue) {
        return venue.machines(node -> node.config().isReplica());
    }

    private static ClusterConfig keepingAllHistory(ClusterConfig drawn) {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, Long.MAX_VALUE);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    }
}
