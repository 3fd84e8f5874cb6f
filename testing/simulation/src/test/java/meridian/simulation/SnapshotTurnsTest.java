package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The compact layout's two replicas for risk and snapshots, with saves that outlast the interval between snapshots. */
@Tag("slow")
class SnapshotTurnsTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20).filter(seed -> Layout.of(seed) == Layout.COMPACT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyNeverBothStopHoweverSnapshotsAreAskedFor(long seed) {
        try (Venue venue = new Venue(seed, Fabric.Tap.NONE)) {
            Simulation simulation = started(venue);
            List<Machine> pair = venue.machines(node -> node.is(NodeRole.SNAPSHOTTER));
            List<Machine> replicas = venue.machines(node -> node.config().isReplica());
            pair.forEach(node -> node.process().slowDisk(SECONDS.toNanos(2)));

            long stops = 0;
            for (int step = 0; step < 3_000; step++) {
                if (venue.scheduler.oneIn(100)) {
                    Machine asked = replicas.get(venue.scheduler.between(0, replicas.size() - 1));
                    asked.admin().begin("snapshot", Map.of());
                }
                venue.scheduler.runFor(MILLISECONDS.toNanos(10));
                long stopped = pair.stream()
                        .mapToLong(node -> node.admin().number("stopped_to_save"))
                        .sum();
                assertThat(stopped).isLessThan(2);
                stops += stopped;
            }

            assertThat(stops).isGreaterThan(100);
            pair.forEach(node -> node.process().slowDisk(0));
            simulation.settle();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void historyStaysWhileOneIsAwayEvenIfTheOthersDiskIsLow(long seed) {
        try (Venue venue = new Venue(seed, Layout.COMPACT, Fabric.Tap.NONE, SnapshotTurnsTest::keepingLittle)) {
            Simulation simulation = started(venue);
            Machine away = venue.machines(node -> node.is(NodeRole.SNAPSHOTTER)).get(0);
            Machine relay = venue.machines(node -> node.is(NodeRole.RELAY)).get(0);
            away.process().kill();
            venue.machines(node -> node.is(NodeRole.SNAPSHOTTER))
                    .forEach(node -> node.host().setFreeBytes(() -> venue.cluster.bytes(Setting.DISK_FULL_MB) - 1));
            long killedAt = venue.oracle.sequence();

            venue.scheduler.runFor(SECONDS.toNanos(20));
            assertThat(relay.admin().number("stream_oldest")).isLessThanOrEqualTo(killedAt);

            away.start();
            simulation.settle();
            simulation.await(() ->
                    Optional.of("history stays").filter(why -> relay.admin().number("stream_oldest") <= killedAt));
            assertThat(venue.trace.events()).doesNotContain("archive_gap");
        }
    }

    private static Simulation started(Venue venue) {
        Simulation simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        simulation.awaitEveryNode();
        return simulation;
    }

    private static ClusterConfig keepingLittle(ClusterConfig drawn) {
        Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
        settings.put(Setting.RETAIN_MESSAGES, 0L);
        return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
    }
}
