package meridian.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.simulator.Fabric;
import meridian.stream.log.StreamSize;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A shortage of disk stops input, and deletes nothing. */
@Tag("slow")
class ShortOfDiskTest {
    private static final long LOW = 1;
    private static final long FULL = 2;

    private Venue venue;
    private Simulation simulation;
    private long retainedMessages;

    @ParameterizedTest
    @EnumSource(Layout.class)
    void theStreamFillsNoDiskWhileTheSnapshottersAreAway(Layout layout) {
        open(layout, 1);
        machines(NodeRole.SNAPSHOTTER).forEach(machine -> machine.process().kill());
        long killedAt = venue.oracle.sequence();
        long diskBytes = streamBytes() + 2 * venue.cluster.bytes(Setting.DISK_LOW_MB);
        machines(NodeRole.SEQUENCER).forEach(machine -> machine.host().setFreeBytes(() -> diskBytes - streamBytes()));

        runUntilLevel(LOW);
        runUntilLevel(FULL);
        assertThat(oldestRecord()).isLessThanOrEqualTo(killedAt);

        machines(NodeRole.SNAPSHOTTER).forEach(Machine::start);
        while (level() != 0) {
            assertThat(streamBytes()).isLessThan(diskBytes);
            simulation.advance();
        }
        assertThat(venue.trace.events()).doesNotContain("archive_gap");
        simulation.settle();
    }

    @Test
    void oneFullSequencerStopsNothingUntilTheVenueDependsOnIt() {
        open(Layout.COMPACT, 1);
        List<Machine> sequencers = machines(NodeRole.SEQUENCER);
        sequencers.get(0).host().setFreeBytes(() -> 0);
        runFor(15);
        assertThat(level()).isZero();

        List<Machine> lost = sequencers.subList(1, 1 + sequencers.size() / 2);
        lost.forEach(machine -> machine.process().kill());
        runUntilLevel(FULL);

        lost.forEach(Machine::start);
        runUntilLevel(0);
        simulation.settle();
    }

    @Test
    void noHistoryGoesBeforeThePeriodIsOverWhateverTheLimitsOnItsSize() {
        open(Layout.COMPACT, 30);
        machines(NodeRole.RELAY).get(0).host().setFreeBytes(() -> 0);
        runFor(25);
        assertThat(oldestRecord()).isOne();

        runFor(20);
        assertThat(oldestRecord()).isGreaterThan(1);
    }

    @Test
    void historyThatIsPastThePeriodGoesBeforeAnyOrderIsRefused() {
        retainedMessages = 1_000_000_000;
        open(Layout.COMPACT, 1);
        runFor(25);
        assertThat(oldestRecord()).isOne();

        long nearlyLow = venue.cluster.bytes(Setting.DISK_LOW_MB) * 7 / 5;
        venue.machines.forEach(machine -> machine.host().setFreeBytes(() -> nearlyLow));
        runFor(20);

        assertThat(oldestRecord()).isGreaterThan(1);
        assertThat(level()).isZero();
    }

    /** Their own cores stand still, and so would never see the period end. */
    @Test
    void snapshottersThatWaitForRoomMakeItOnceThePeriodIsOver() {
        open(Layout.SPREAD, 20);
        runFor(10);
        List<Machine> pair = machines(NodeRole.SNAPSHOTTER);
        for (Machine each : pair) {
            each.host().setFreeBytes(() -> each.admin().number("archived_after") == 0 ? 0 : Long.MAX_VALUE);
        }
        runFor(5);
        assertThat(pair).allMatch(each -> each.admin().number("archive_awaits_room") == 1);

        runFor(15);
        assertThat(pair).allMatch(each -> each.admin().number("archive_awaits_room") == 0);
        simulation.awaitEveryNode();
    }

    @ParameterizedTest
    @EnumSource(Layout.class)
    void theWholePeriodsOutputIsMadeAgainAfterBothArchivesAreLost(Layout layout) {
        open(layout, 30);
        runFor(30);
        long periodStart = venue.oracle.sequence();
        runFor(30);
        assertThat(oldestRecord()).isGreaterThan(1);

        List<Machine> pair = machines(NodeRole.SNAPSHOTTER);
        pair.forEach(each -> each.process().kill());
        pair.forEach(Machine::wipe);
        pair.forEach(Machine::start);

        long head = venue.oracle.sequence();
        simulation.await(() -> pair.stream()
                .filter(each ->
                        each.admin().number("archived") < head || each.admin().number("archived_after") > periodStart)
                .findFirst()
                .map(each ->
                        "the archive begins at " + each.admin().number("archived_after") + ", not " + periodStart));
    }

    private void open(Layout layout, long retentionSeconds) {
        venue = new Venue(1, layout, Fabric.Tap.NONE, drawn -> {
            Map<Setting, Long> settings = new EnumMap<>(drawn.settings());
            settings.put(Setting.INITIAL_RETENTION_S, retentionSeconds);
            settings.put(Setting.SNAPSHOT_EVERY_S, 10L);
            settings.put(Setting.RETAIN_MESSAGES, retainedMessages);
            if (retainedMessages > 0) {
                settings.put(Setting.RETAIN_MB, 65_536L);
            }
            settings.put(Setting.OUTPUT_ARCHIVE_MB, 4_096L);
            settings.put(Setting.DISK_LOW_MB, 128L);
            settings.put(Setting.DISK_FULL_MB, 64L);
            return new ClusterConfig(drawn.name(), drawn.operatorCredential(), drawn.nodes(), settings);
        });
        simulation = new Simulation(venue);
        venue.machines(machine -> machine.is(NodeRole.SEQUENCER) || machine.is(NodeRole.RELAY))
                .forEach(Machine::reportItsDisk);
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
    }

    private void runUntilLevel(long wanted) {
        for (int second = 0; second < 120 && level() != wanted; second++) {
            runFor(1);
        }
        assertThat(level()).isEqualTo(wanted);
    }

    private long level() {
        return machines(NodeRole.MATCHING).get(0).admin().number("venue_disk_level");
    }

    private long streamBytes() {
        return StreamSize.of(machines(NodeRole.RELAY).get(0).config().directory())
                .bytesAfter(0);
    }

    private long oldestRecord() {
        return machines(NodeRole.RELAY).get(0).admin().number("stream_oldest");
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
