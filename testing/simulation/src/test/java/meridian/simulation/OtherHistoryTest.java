package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A replica comes back with files of another history. A seed gives the same history each time, so a first run makes the records
 * that a second, after an outage, goes on without. The simulation holds all that is certified or heard against the true history.
 */
@Tag("slow")
class OtherHistoryTest {
    private static final long SEED = 1;
    private static final long SNAPSHOT_EVERY = 100;
    private static final int ABANDONED_RECORDS = 600;

    enum Source {
        ABANDONED_RECORDS,
        ANOTHER_CLUSTER
    }

    private Venue venue;
    private Simulation simulation;
    private BiConsumer<InetSocketAddress, Boolean> tap = (server, fromServer) -> {};
    private long partedAt;
    private long otherEnd;
    private Map<String, byte[]> otherDisk;

    @ParameterizedTest
    @EnumSource(Source.class)
    void itsSnapshotDoesNotBecomeTheVenuesStateAtTheNextRestart(Source source) {
        partFrom(source, Long.MAX_VALUE);
        runUntil(otherEnd + 10);

        restartEveryReplicaWithOnly(otherDisk);

        expectOnlyOurHistory();
    }

    @ParameterizedTest
    @EnumSource(Source.class)
    void norIfItIsBeyondTheEndOfTheStream(Source source) {
        partFrom(source, Long.MAX_VALUE);
        if (venue.oracle.sequence() >= otherEnd - SNAPSHOT_EVERY) { // A burst of orders has waited out the outage.
            venue.close();
            partFrom(source, Long.MAX_VALUE, 2 * ABANDONED_RECORDS);
        }
        assertThat(venue.oracle.sequence()).isLessThan(otherEnd - SNAPSHOT_EVERY);

        restartEveryReplicaWithOnly(otherDisk);

        expectOnlyOurHistory();
    }

    @ParameterizedTest
    @EnumSource(Source.class)
    void itsOutputIsKnownEvenIfTheStreamHasLeftItBehind(Source source) {
        partFrom(source, 0);
        runUntilTheStreamStartsAfter(otherEnd + 1);

        restartWith(snapshotter(), otherDisk);

        expectOnlyOurHistory(name -> name.startsWith("output"));
    }

    /** A dead relay's files make the stream seem to reach back, so the replica loads the other history's snapshot, or none. */
    @ParameterizedTest
    @CsvSource({"ABANDONED_RECORDS, true", "ABANDONED_RECORDS, false", "ANOTHER_CLUSTER, true", "ANOTHER_CLUSTER, false"
    })
    void norDoesADeadRelayVouchForItsOutput(Source source, boolean withSnapshots) {
        partFrom(source, 0);
        Machine dead = machines(NodeRole.RELAY).get(1);
        dead.process().kill();
        runUntilTheStreamStartsAfter(otherEnd + 1);
        otherDisk.keySet().removeIf(name -> !withSnapshots && name.startsWith("snapshots"));

        restartWith(snapshotter(), otherDisk);
        runFor(5);
        dead.start();

        expectOnlyOurHistory(name -> name.startsWith("output"));
    }

    /** The dead relay's files lead from the first record on to the running relay's, so the first core is never given up. */
    @ParameterizedTest
    @EnumSource(Source.class)
    void itsOutputIsKnownAfterAReplayFromADeadRelaysFiles(Source source) {
        partFrom(source, Long.MAX_VALUE);
        LongStream.rangeClosed(1, 4).forEach(times -> runUntil(times * otherEnd));
        Machine dead = machines(NodeRole.RELAY).get(1);
        long deadEnd = dead.admin().number("sequence");
        dead.process().kill();
        restartSnapshottersWith(with(venue.cluster, Setting.RETAIN_MESSAGES, 2 * otherEnd));
        runUntilTheStreamStartsAfter(otherEnd + 1);
        restartSnapshottersWith(venue.cluster);
        assertThat(machines(NodeRole.RELAY).get(0).admin().number("stream_oldest"))
                .isLessThan(deadEnd);
        otherDisk.keySet().removeIf(name -> name.startsWith("snapshots"));

        restartWith(snapshotter(), otherDisk);
        runFor(5);
        dead.start();

        expectOnlyOurHistory(name -> name.startsWith("output"));
    }

    /** The running relay no longer reaches back to the snapshot, and the dead one's word does not count. */
    @ParameterizedTest
    @EnumSource(Source.class)
    void aDeadRelayDoesNotKeepItWaitingAtTheOtherHistorysSnapshot(Source source) {
        partFrom(source, Long.MAX_VALUE);
        runUntil(otherEnd + 10);
        machines(NodeRole.RELAY).get(1).process().kill();
        restartSnapshottersWith(with(venue.cluster, Setting.RETAIN_MESSAGES, 0));
        runUntilTheStreamStartsAfter(otherEnd + 1);

        restartWith(snapshotter(), otherDisk);

        long sequence = venue.oracle.sequence();
        simulation.await(() -> snapshotter().whyNotAt(sequence));
    }

    @ParameterizedTest
    @EnumSource(Source.class)
    void itsLastStateIsNotKeptForAnOperator(Source source) {
        partFrom(source, Long.MAX_VALUE);
        String newest = newestOtherSnapshot();
        String lastState = newest.replace(".snapshot", ".uncertified");
        Machine witness = machines(NodeRole.MATCHING).get(0);

        restartWith(witness, Map.of(lastState, otherDisk.get(newest)));
        runFor(2);

        assertThat(filesOf(witness, "snapshots")).doesNotContainKey(lastState);
        assertThat(filesOf(witness, "other-history")).hasSize(1);
    }

    /** No gap before that number would be replayed, by either snapshotter. */
    @ParameterizedTest
    @CsvSource({"ABANDONED_RECORDS, true", "ANOTHER_CLUSTER, true", "ANOTHER_CLUSTER, false"})
    void whatItHadGivenUpIsForgotten(Source source, boolean withOutput) {
        partFrom(source, Long.MAX_VALUE);
        String marker = "output/0000000000001000000.given-up";
        Map<String, byte[]> disk = new TreeMap<>(withOutput ? otherDisk : Map.of());
        disk.put(marker, new byte[0]);

        restartWith(snapshotter(), disk);
        runFor(5);

        assertThat(snapshotter().config().directory().resolve(marker)).doesNotExist();
        simulation.settle();
    }

    /** Output that was never certified can be given up beyond the last chunk, and so after the histories parted. */
    @Test
    void evenIfAllOfItsChunksAreOfTheHistoryThatTheyShare() {
        open(SEED, Layout.COMPACT, Long.MAX_VALUE);
        runUntil(venue.oracle.sequence() + ABANDONED_RECORDS);
        String marker = "output/0000000000001000000.given-up";
        Map<String, byte[]> disk = filesOf(snapshotter(), "snapshots", "output");
        disk.put(marker, new byte[0]);

        restartWith(snapshotter(), disk);
        runFor(5);

        assertThat(snapshotter().config().directory().resolve(marker)).doesNotExist();
        simulation.settle();
    }

    /** Its holder has checked its disk long ago, as one would that ran on while the histories parted. */
    @ParameterizedTest
    @EnumSource(Source.class)
    void aSnapshotOnOfferIsJudgedByWhoeverLoadsOrCopiesIt(Source source) {
        partFrom(source, Long.MAX_VALUE);
        String newest = newestOtherSnapshot();
        Disks.write(snapshotter().config().directory().resolve(newest), otherDisk.get(newest));

        machines(NodeRole.MATCHING).forEach(witness -> restartWith(witness, Map.of()));
        runFor(15);

        simulation.awaitEveryNode();
        for (Machine other : venue.machines(machine -> machine.config().isReplica() && machine != snapshotter())) {
            assertThat(filesOf(other, "snapshots").values()).doesNotContain(otherDisk.get(newest));
        }
    }

    /** It cannot know what the venue does while it is cut off. */
    @Test
    void aSnapshotterThatRunsOnWithoutTheStreamStopsServingItsOutput() {
        open(SEED, Layout.COMPACT, Long.MAX_VALUE);
        runUntil(venue.oracle.sequence() + ABANDONED_RECORDS);
        assertThat(archiveAnswers()).isTrue();

        machines(NodeRole.RELAY).forEach(relay -> relay.process().kill());
        runFor(11);
        assertThat(archiveAnswers()).isFalse();

        machines(NodeRole.RELAY).forEach(Machine::start);
        runFor(5);
        assertThat(archiveAnswers()).isTrue();
        simulation.settle();
    }

    /** Output that is older than the stream may be the only copy. */
    @ParameterizedTest
    @EnumSource(Layout.class)
    void anOldDiskOfThisHistoryKeepsItsFiles(Layout layout) {
        open(SEED, layout, 0);
        runUntil(venue.oracle.sequence() + ABANDONED_RECORDS);
        Map<String, byte[]> disk = filesOf(snapshotter(), "snapshots", "output");
        long end = venue.oracle.sequence();
        stopTheSequenceFor(20);
        runUntilTheStreamStartsAfter(end + 1);

        restartWith(snapshotter(), disk);
        runFor(5);

        simulation.settle();
        assertThat(venue.trace.events()).doesNotContain("other_history");
    }

    private void partFrom(Source source, long retainedMessages) {
        partFrom(source, retainedMessages, ABANDONED_RECORDS);
    }

    private void partFrom(Source source, long retainedMessages, int otherRecords) {
        open(source == Source.ANOTHER_CLUSTER ? SEED + 2 : SEED, Layout.COMPACT, retainedMessages);
        long startNanos = venue.scheduler.nanoTime();
        runUntil(venue.oracle.sequence() + otherRecords);
        otherEnd = venue.oracle.sequence();
        otherDisk = filesOf(snapshotter(), "snapshots", "output");
        long lastedNanos = venue.scheduler.nanoTime() - startNanos;
        venue.close();

        open(SEED, Layout.COMPACT, retainedMessages);
        stopTheSequenceFor(1 + (int) (lastedNanos / SECONDS.toNanos(1)));
    }

    private void open(long seed, Layout layout, long retainedMessages) {
        venue = new Venue(
                seed,
                layout,
                (wire, server, fromServer, frame) -> {
                    tap.accept(server, fromServer);
                    return Fabric.Tap.NONE.onFrame(wire, server, fromServer, frame);
                },
                drawn -> with(
                        with(drawn, Setting.RETAIN_MESSAGES, retainedMessages),
                        Setting.SNAPSHOT_EVERY_MESSAGES,
                        SNAPSHOT_EVERY));
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
    }

    private static ClusterConfig with(ClusterConfig cluster, Setting setting, long value) {
        Map<Setting, Long> settings = new EnumMap<>(cluster.settings());
        settings.put(setting, value);
        return new ClusterConfig(cluster.name(), cluster.operatorCredential(), cluster.nodes(), settings);
    }

    private void stopTheSequenceFor(int seconds) {
        machines(NodeRole.SEQUENCER).forEach(sequencer -> sequencer.process().kill());
        partedAt = venue.oracle.sequence();
        runFor(seconds);
        machines(NodeRole.SEQUENCER).forEach(Machine::start);
        runUntil(partedAt + 20);
    }

    /** The witnesses come last, and find no snapshot but the other history's. */
    private void restartEveryReplicaWithOnly(Map<String, byte[]> disk) {
        List<Machine> others = venue.machines(machine -> machine.config().isReplica() && machine != snapshotter());
        others.forEach(machine -> machine.process().kill());
        restartWith(snapshotter(), disk);
        runFor(1);
        others.forEach(machine -> restartWith(machine, Map.of()));
    }

    private void restartSnapshottersWith(ClusterConfig cluster) {
        for (Machine snapshotter : machines(NodeRole.SNAPSHOTTER)) {
            snapshotter.process().kill();
            snapshotter.start(cluster);
        }
    }

    private static void restartWith(Machine replica, Map<String, byte[]> disk) {
        replica.process().kill();
        replica.wipe();
        disk.forEach((name, bytes) -> Disks.write(replica.config().directory().resolve(name), bytes));
        replica.start();
    }

    private void expectOnlyOurHistory() {
        expectOnlyOurHistory(name -> true);
    }

    private void expectOnlyOurHistory(Predicate<String> kind) {
        runFor(5);
        simulation.settle();
        List<String> foreign = otherDisk.keySet().stream()
                .filter(name -> kind.test(name) && lastRecordOf(name) > partedAt)
                .toList();
        assertThat(foreign).anyMatch(name -> name.startsWith("output"));
        for (Machine replica : venue.machines(machine -> machine.config().isReplica())) {
            Map<String, byte[]> held = filesOf(replica, "snapshots", "output");
            assertThat(foreign).noneMatch(name -> Arrays.equals(held.get(name), otherDisk.get(name)));
        }
        assertThat(filesOf(snapshotter(), "other-history")).hasSizeGreaterThanOrEqualTo(foreign.size());
    }

    /** An archive that serves sends heartbeats. */
    private boolean archiveAnswers() {
        AtomicBoolean heard = new AtomicBoolean();
        tap = (server, fromServer) -> heard.compareAndSet(
                false, fromServer && server.equals(snapshotter().config().extraAddress()));
        runFor(1);
        return heard.get();
    }

    private String newestOtherSnapshot() {
        return otherDisk.keySet().stream()
                .filter(name -> name.endsWith(".snapshot"))
                .max(String::compareTo)
                .orElseThrow();
    }

    private static long lastRecordOf(String name) {
        return Long.parseLong(name.split("[/.-]")[name.startsWith("output") ? 2 : 1]);
    }

    /** Without drafts, and output that is not yet certified. */
    private static Map<String, byte[]> filesOf(Machine replica, String... directories) {
        Map<String, byte[]> found = new TreeMap<>();
        for (String name : directories) {
            Path directory = replica.config().directory().resolve(name);
            try (Stream<Path> files = Files.isDirectory(directory) ? Files.walk(directory) : Stream.empty()) {
                for (Path file : files.toList()) {
                    if (file.getFileName().toString().matches("[\\p{XDigit}-]+\\.(snapshot|uncertified|output)")) {
                        found.put(name + "/" + file.getFileName(), Files.readAllBytes(file));
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return found;
    }

    private void runUntilTheStreamStartsAfter(long sequence) {
        runUntil(sequence);
        simulation.await(() -> Optional.of("history stays")
                .filter(why -> machines(NodeRole.RELAY).stream()
                        .filter(relay -> relay.process().isAlive())
                        .anyMatch(relay -> relay.admin().number("stream_oldest") <= sequence)));
    }

    private void runUntil(long sequence) {
        simulation.await(() -> Optional.of("short of " + sequence).filter(why -> venue.oracle.sequence() < sequence));
    }

    private void runFor(int seconds) {
        for (long end = venue.scheduler.nanoTime() + SECONDS.toNanos(seconds); venue.scheduler.nanoTime() < end; ) {
            simulation.advance();
        }
    }

    private Machine snapshotter() {
        return machines(NodeRole.SNAPSHOTTER).get(0);
    }

    private List<Machine> machines(NodeRole role) {
        return venue.machines(machine -> machine.is(role));
    }

    @AfterEach
    void close() {
        venue.close();
    }
}
