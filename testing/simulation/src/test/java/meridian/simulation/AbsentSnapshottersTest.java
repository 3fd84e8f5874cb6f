package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.replica.snapshot.SnapshotStore;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** While no snapshotter runs, the stream is all there is to make clients' output from. */
@Tag("slow")
class AbsentSnapshottersTest {

    private final Map<Setting, Long> changed = new EnumMap<>(Setting.class);
    private Venue venue;
    private Simulation simulation;
    private List<Machine> snapshotters;
    private long killedAt;

    static Stream<Arguments> seeds() {
        return Stream.of(Layout.values())
                .flatMap(layout -> LongStream.rangeClosed(1, 4).mapToObj(seed -> Arguments.of(seed, layout)));
    }

    static Stream<Arguments> oneSeed() {
        return seeds().filter(run -> run.get()[0].equals(1L));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noOutputIsLostWhileTheDisksHaveRoom(long seed, Layout layout) {
        openAndKillTheSnapshotters(seed, layout);

        runFor(40);

        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);
        snapshotters.forEach(Machine::start);
        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).doesNotContain("archive_gap");
        assertArchivesReachBackTo(killedAt);
    }

    @Test
    void norOnceTheyAreNearlyFull() {
        openAndKillTheSnapshotters(1, Layout.COMPACT);
        venue.machines.forEach(machine -> machine.host().setFreeBytes(() -> 0));
        runFor(40);
        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);

        venue.machines.forEach(machine -> machine.host().setFreeBytes(() -> Long.MAX_VALUE));
        snapshotters.forEach(Machine::start);
        simulation.awaitEveryNode();
        assertArchivesReachBackTo(killedAt);
    }

    /** The stream shrinks only after the replay, so the replay's output must fit beside it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenTheSnapshottersComeBackToSuchDisks(boolean periodIsOver) {
        changed.put(Setting.INITIAL_RETENTION_S, periodIsOver ? 1 : Setting.INITIAL_RETENTION_S.defaultValue());
        changed.put(Setting.OUTPUT_ARCHIVE_MB, 32L);
        openAndKillTheSnapshotters(1, Layout.COMPACT);
        while (venue.oracle.sequence() < 6_000) { // Well beyond the chain values that witnesses keep.
            simulation.advance();
        }
        venue.clients.process().kill(); // So small an archive has no room for a subscriber's market data.
        venue.machines.forEach(machine -> machine.host().setFreeBytes(() -> 0));
        for (Machine snapshotter : snapshotters) {
            snapshotter.limitReplay(400);
            snapshotter.start();
        }
        runFor(30);
        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);

        venue.machines.forEach(machine -> machine.host().setFreeBytes(() -> Long.MAX_VALUE));
        runFor(15);

        simulation.awaitEveryNode();
        assertThat(venue.trace.events()).doesNotContain("archive_gap");
        assertArchivesReachBackTo(periodIsOver ? venue.oracle.sequence() : killedAt);
    }

    /** What it has replayed is published only once it is certified, and is thrown away if it dies before that. */
    @Test
    void aSnapshotterReleasesNoHistoryWhoseOutputItsDeathWouldLose() {
        openAndKillTheSnapshotters(1, Layout.COMPACT);
        runFor(40);
        List<Machine> away = new ArrayList<>(machines(NodeRole.MATCHING));
        away.remove(0);
        away.forEach(machine -> machine.process().kill());
        machines(NodeRole.RELAY).forEach(relay -> relay.process().kill()); // With the last attestations.
        runFor(1);
        machines(NodeRole.RELAY).forEach(Machine::start);
        snapshotters.forEach(Machine::start);
        runFor(15);
        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);

        snapshotters.forEach(machine -> machine.process().kill());
        runFor(1);
        away.forEach(Machine::start);
        snapshotters.forEach(Machine::start);
        simulation.awaitEveryNode();
        assertArchivesReachBackTo(killedAt);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void emptySnapshottersArchiveAllThatTheStreamStillGives(long seed, Layout layout) {
        openAndKillTheSnapshotters(seed, layout);
        runFor(40);

        snapshotters.forEach(Machine::wipe);
        snapshotters.forEach(Machine::start);
        simulation.awaitEveryNode();

        assertArchivesReachBackTo(killedAt);
    }

    /** What a replay has made counts as archived only once it is certified, which is at its end. */
    @ParameterizedTest
    @MethodSource("oneSeed")
    void emptySnapshottersThatDieWhileTheyReplayLoseNoOutput(long seed, Layout layout) {
        openAndKillTheSnapshotters(seed, layout, true);
        runFor(40);
        // The run outgrows the archives, which then rightly give up their oldest market data, and nothing else.
        venue.oracle.onOutputLostThrough(() -> Math.max(killedAt, marketDataDroppedByBoth()));
        for (Machine snapshotter : snapshotters) {
            snapshotter.wipe();
            snapshotter.limitReplay(200);
            snapshotter.start();
        }
        long head = venue.oracle.sequence();
        while (snapshotters.stream().anyMatch(each -> each.admin().number("sequence") < head - 50)) {
            simulation.advance();
        }

        snapshotters.forEach(this::restartAtFullSpeed);
        simulation.awaitEveryNode();

        assertArchivesReachBackTo(killedAt);
    }

    /** That the first holds snapshots does not mean that it has archived what came after them. */
    @ParameterizedTest
    @MethodSource("oneSeed")
    void anEmptySnapshotterDoesNotCountOnOneThatIsStillReplaying(long seed, Layout layout) {
        openAndKillTheSnapshotters(seed, layout, true);
        runFor(40);
        Machine first = snapshotters.get(0);
        first.limitReplay(10);
        first.start();
        runFor(1);

        snapshotters.get(1).wipe();
        snapshotters.get(1).start();
        runFor(25);
        restartAtFullSpeed(first);
        simulation.awaitEveryNode();

        assertArchivesReachBackTo(killedAt);
    }

    /** Those that it asks first have a sound one only from later, which would leave a gap. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSnapshotterWhoseSnapshotsAreDamagedLooksEverywhereForAnEarlyOne(long seed) {
        openAndKillTheSnapshotters(seed, Layout.COMPACT, true);
        runFor(40);
        venue.oracle.onOutputLostThrough(() -> Math.max(killedAt, marketDataDroppedByBoth()));
        for (Machine holder :
                List.of(snapshotters.get(0), machines(NodeRole.MATCHING).get(0))) {
            SnapshotStore store = new SnapshotStore(holder.config().directory().resolve("snapshots"));
            LongStream.of(store.list())
                    .filter(snapshot -> snapshot <= killedAt)
                    .forEach(snapshot -> Disks.flipABit(store.file(snapshot)));
        }

        snapshotters.get(0).start();
        runFor(25);
        snapshotters.get(1).start();
        simulation.awaitEveryNode();

        assertArchivesReachBackTo(killedAt);
    }

    /** Its own reserve is as old as the snapshotters' absence is long. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aReplicaThatRestartsMeanwhileMovesToTheWitnessesSnapshot(long seed) {
        openAndKillTheSnapshotters(seed, Layout.SPREAD, true);
        runFor(40);
        long newest = machines(NodeRole.MATCHING).get(0).admin().number("snapshot_held");
        Machine gateway = machines(NodeRole.GATEWAY).get(0);

        gateway.process().kill();
        gateway.limitReplay(200);
        gateway.start();
        runFor(2);

        assertThat(gateway.admin().number("sequence")).isGreaterThanOrEqualTo(newest);
    }

    private void restartAtFullSpeed(Machine snapshotter) {
        snapshotter.process().kill();
        snapshotter.limitReplay(1_000_000);
        snapshotter.start();
    }

    private void openAndKillTheSnapshotters(long seed, Layout layout) {
        openAndKillTheSnapshotters(seed, layout, false);
    }

    private void openAndKillTheSnapshotters(long seed, Layout layout, boolean onceHistoryIsDropped) {
        venue = new Venue(seed, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.RETAIN_MB, 64L);
            settings.putAll(changed);
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        while (onceHistoryIsDropped && oldestRecord() <= 1) {
            simulation.advance();
        }
        snapshotters = machines(NodeRole.SNAPSHOTTER);
        snapshotters.forEach(machine -> machine.process().kill());
        killedAt = venue.oracle.sequence();
    }

    private void assertArchivesReachBackTo(long sequence) {
        long head = venue.oracle.sequence();
        simulation.await(() -> snapshotters.stream()
                .filter(machine -> machine.admin().number("archived") < head
                        || machine.admin().number("archived_after") > sequence)
                .findFirst()
                .map(machine -> machine.config().name() + " has archived only what follows "
                        + machine.admin().number("archived_after")));
    }

    private long marketDataDroppedByBoth() {
        return snapshotters.stream()
                .mapToLong(this::marketDataDroppedForItsSize)
                .min()
                .orElseThrow();
    }

    /** An archive that has dropped more than it had to has no excuse. A chunk is about a sixteenth of it. */
    private long marketDataDroppedForItsSize(Machine snapshotter) {
        List<File> chunks = Stream.of(snapshotter
                        .config()
                        .directory()
                        .resolve("market-data")
                        .toFile()
                        .listFiles())
                .filter(file -> file.getName().contains(".output"))
                .sorted()
                .toList();
        return chunks.stream().mapToLong(File::length).sum() < venue.cluster.bytes(Setting.OUTPUT_ARCHIVE_MB) * 7 / 8
                ? 0
                : Long.parseLong(chunks.get(0).getName().split("-")[0]);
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
