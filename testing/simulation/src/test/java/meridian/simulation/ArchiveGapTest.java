package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Output that no archive has is made again from the stream, and the stream is kept until two archives have it. */
@Tag("slow")
class ArchiveGapTest {
    private Venue venue;
    private Simulation simulation;
    private List<Machine> pair;
    private boolean oneSnapshotter;

    static Stream<Arguments> seeds() {
        return Stream.of(Layout.values())
                .flatMap(layout -> LongStream.rangeClosed(1, 2).mapToObj(seed -> Arguments.of(seed, layout)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatHasRottedInTheOnlyCopyIsMadeAgain(long seed, Layout layout) {
        open(seed, layout, Long.MAX_VALUE);

        Disks.flipABit(chunks(pair.get(1)).get(1).toPath());
        replaceDisk(pair.get(0));

        awaitArchivesWholeAfter(0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soIsWhatBothLackAndOnlyOneGoesBackForIt(long seed, Layout layout) {
        open(seed, layout, Long.MAX_VALUE);
        pair.forEach(each -> each.process().kill());
        loseOutputOf(pair.get(0).admin().number("archived") / 2);
        pair.forEach(Machine::start);

        awaitArchivesWholeAfter(0);
        assertThat(venue.trace.story())
                .filteredOn(line -> line.contains("has a gap"))
                .hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soIsWhatTheSecondDiskTookWithItBeforeTheFirstWasRefilled(long seed, Layout layout) {
        open(seed, layout, Long.MAX_VALUE);
        Machine first = pair.get(0);
        venue.delay(pair.get(1).host(), SECONDS.toNanos(1) / 10); // So that copying takes a while.
        replaceDisk(first);
        await("it to have loaded", () -> first.admin().number("sequence") > 0);
        pair.get(1).process().kill();
        venue.delay(pair.get(1).host(), 0);
        await("an archive with a gap", () -> first.admin().number("archived_after") > 0);
        replaceDisk(pair.get(1));

        awaitArchivesWholeAfter(0);
    }

    @Test
    void soIsWhatAClustersOnlySnapshotterLacks() {
        oneSnapshotter = true;
        open(1, Layout.SPREAD, Long.MAX_VALUE);
        pair.get(0).process().kill();
        loseOutputOf(1);
        loseOutputOf(bound(chunks(pair.get(0)).get(1), 1));
        pair.get(0).start();

        awaitArchivesWholeAfter(0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void historyIsKeptForAGapUntilItIsFilled(long seed, Layout layout) {
        open(seed, layout, 0);
        await("history to be dropped", () -> oldestRecord() > 1);
        long lost = venue.oracle.sequence() + 1;
        await(
                "it to be archived",
                () -> pair.stream().allMatch(each -> chunks(each).stream().anyMatch(chunk -> bound(chunk, 0) >= lost)));
        pair.forEach(each -> each.process().kill());
        assertThat(oldestRecord()).isLessThanOrEqualTo(lost);
        loseOutputOf(lost);
        pair.forEach(Machine::start);

        awaitArchivesWholeAfter(0);
        await("history to be dropped again", () -> oldestRecord() > lost);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneDiskMayBeLostAfterTheOtherSnapshotterHasLongBeenAway(long seed, Layout layout) {
        open(seed, layout, 0);
        await("history to be dropped", () -> oldestRecord() > 1);
        pair.get(0).process().kill();
        long killedAt = venue.oracle.sequence();
        runFor(25);
        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);

        replaceDisk(pair.get(1));
        pair.get(0).start();

        awaitArchivesWholeAfter(0);
        await("history to be dropped again", () -> oldestRecord() > killedAt);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aGapThatTheStreamHasLeftBehindHoldsNothingUp(long seed, Layout layout) {
        open(seed, layout, 0);
        await("history to be dropped", () -> oldestRecord() > 1);
        pair.forEach(each -> each.process().kill());
        loseOutputOf(1);
        long restartedAt = venue.oracle.sequence();
        pair.forEach(Machine::start);

        runFor(10);
        await("history to be dropped again", () -> oldestRecord() > restartedAt);
        assertThat(venue.trace.story()).noneMatch(line -> line.contains("has a gap"));
    }

    private void open(long seed, Layout layout, long retainedMessages) {
        venue = new Venue(seed, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.RETAIN_MESSAGES, retainedMessages);
            settings.put(Setting.OUTPUT_ARCHIVE_MB, 4_096L); // So that no market data is given up either.
            List<NodeConfig> nodes = new ArrayList<>(drawn.nodes());
            if (oneSnapshotter) {
                nodes.remove(drawn.nodes(NodeRole.SNAPSHOTTER).get(1));
            }
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), nodes, settings);
        });
        simulation = new Simulation(venue);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        pair = venue.machines(machine -> machine.is(NodeRole.SNAPSHOTTER));
        await("some chunks", () -> pair.stream().allMatch(each -> chunks(each).size() >= 4));
    }

    private void awaitArchivesWholeAfter(long sequence) {
        runFor(10);
        long head = venue.oracle.sequence();
        await(
                "whole archives",
                () -> pair.stream()
                        .allMatch(each -> each.admin().number("archived") >= head
                                && each.admin().number("archived_after") <= sequence));
        simulation.awaitEveryNode();
    }

    private void loseOutputOf(long record) {
        pair.stream()
                .flatMap(each -> chunks(each).stream())
                .filter(chunk -> bound(chunk, 0) < record && record <= bound(chunk, 1))
                .forEach(chunk -> assertThat(chunk.delete()).isTrue());
    }

    private static void replaceDisk(Machine snapshotter) {
        snapshotter.process().kill();
        snapshotter.wipe();
        snapshotter.start();
    }

    private static List<File> chunks(Machine snapshotter) {
        return Stream.of(snapshotter
                        .config()
                        .directory()
                        .resolve("output")
                        .toFile()
                        .listFiles())
                .filter(file -> file.getName().endsWith(".output"))
                .sorted()
                .toList();
    }

    private static long bound(File chunk, int which) {
        return Long.parseLong(chunk.getName().split("[-.]")[which]);
    }

    private long oldestRecord() {
        return venue.machines(machine -> machine.is(NodeRole.RELAY)).stream()
                .mapToLong(relay -> relay.admin().number("stream_oldest"))
                .max()
                .orElseThrow();
    }

    private void await(String what, BooleanSupplier condition) {
        simulation.await(() -> Optional.of("waiting for " + what).filter(why -> !condition.getAsBoolean()));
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
