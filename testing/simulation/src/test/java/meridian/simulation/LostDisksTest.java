package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replicas lose their disks after history has been dropped, so that the stream alone cannot bring them back. */
class LostDisksTest {
    private Venue venue;
    private Simulation simulation;

    static Stream<Arguments> seeds() {
        return Stream.of(Layout.values())
                .flatMap(layout -> LongStream.rangeClosed(1, 4).mapToObj(seed -> Arguments.of(seed, layout)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void bothSnapshottersComeBackEmpty(long seed, Layout layout) {
        openAndDropHistory(seed, layout);

        replace(machine -> machine.is(NodeRole.SNAPSHOTTER));

        expectRecovery();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theDiskOfAnyOneWitnessIsEnoughAfterAPowerCut(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.MATCHING).get((int) (seed % 3));

        survivor.process().kill();
        replace(machine -> machine.config().isReplica() && machine != survivor);
        survivor.start();

        expectRecovery();
        assertThat(venue.trace.events()).doesNotContain("snapshot_uncertified");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theMemoryOfOneReplicaIsEnough(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.GATEWAY).get(0);

        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(machine -> machine.config().isReplica() && machine != survivor);

        runFor(15);
        simulation.awaitEveryNode();
        venue.clients.sendOneOrderEach();
        // Nothing from before the survivor's state can be replayed, so a firm may rightly be told that a message is
        // gone.
        simulation.await(() -> venue.clients.whatTheyAwait().filter(what -> !what.startsWith("drop copy has stopped")));
        venue.oracle.checkMoney();
    }

    /** The replica that is away may hold a certified snapshot, which is worth more than the word of one. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aStateThatNobodyCanCheckIsNotHandedOutWhileAReplicaIsAway(long seed, Layout layout) {
        openAndDropHistory(seed, layout);
        Machine survivor = machines(NodeRole.MATCHING).get(0);
        Machine away = machines(NodeRole.SNAPSHOTTER).get(0);

        away.process().kill();
        Disks.wipe(survivor.config().directory().resolve("snapshots"));
        replace(machine -> machine.config().isReplica() && machine != survivor && machine != away);
        runFor(30);
        away.start();

        expectRecovery();
        assertThat(venue.trace.events()).doesNotContain("snapshot_uncertified");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theStreamKeepsToItsSizeWhileNoSnapshotterRuns(long seed, Layout layout) {
        open(seed, layout, Setting.RETAIN_MB, 64);
        machines(NodeRole.SNAPSHOTTER).forEach(machine -> machine.process().kill());
        long killedAt = venue.oracle.sequence();

        runFor(40);

        assertThat(oldestRecord()).isGreaterThan(killedAt);
        machines(NodeRole.SNAPSHOTTER).forEach(Machine::start);
        simulation.awaitEveryNode();
    }

    private void open(long seed, Layout layout, Setting limit, long value) {
        venue = new Venue(seed, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(limit, value);
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
    }

    private void openAndDropHistory(long seed, Layout layout) {
        open(seed, layout, Setting.RETAIN_MESSAGES, 0);
        simulation.await(() -> Optional.of("history stays").filter(why -> oldestRecord() <= 1));
        // Every client has its answers by then, for those that only the lost disks held are gone with them.
        venue.clients.stopTrading();
        simulation.await(venue.clients::whatTheyAwait);
        runFor(5);
    }

    private void replace(Predicate<Machine> lost) {
        List<Machine> replaced = venue.machines(lost);
        replaced.forEach(machine -> machine.process().kill());
        replaced.forEach(Machine::wipe);
        replaced.forEach(Machine::start);
    }

    private void expectRecovery() {
        runFor(15);
        simulation.awaitEveryNode();
        simulation.settle();
    }

    private long oldestRecord() {
        return machines(NodeRole.RELAY).stream()
                .mapToLong(relay -> relay.admin().number("stream_oldest"))
                .min()
                .orElseThrow();
    }

    private List<Machine> machines(NodeRole role) {
        return venue.machines(machine -> machine.is(role));
    }

    private void runFor(int seconds) {
        for (long end = venue.scheduler.nanoTime() + SECONDS.toNanos(seconds); venue.scheduler.nanoTime() < end; ) {
            simulation.advance();
        }
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
