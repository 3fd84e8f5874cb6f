package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.platform.Setting;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.SegmentReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sequencers go on in a new timeline without records that relays and replicas have had. */
@Tag("slow")
class AbandonedBranchTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRelayKeepsWhatWasGivenUpAsideAndFollowsTheNewTimeline(boolean runsOn) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.node("matching-1").isolate(true);
            cluster.commit(100_000);
            cluster.awaitRelay("relay-1");
            if (!runsOn) {
                cluster.stop("relay-1");
            }

            cluster.beginTimelineAfter(30_000);
            cluster.commit(10_000);
            if (!runsOn) {
                cluster.start("relay-1");
            }

            cluster.awaitRelay("relay-1");
            cluster.node("matching-1").isolate(false);
            cluster.awaitReplica();
            assertThat(cluster.tail().timelineAt(30_001)).isEqualTo(History.TIMELINE + 1);
            assertThat(cluster.number("relay-1", "stream_abandoned")).isOne();
            Path aside = cluster.config("relay-1")
                    .directory()
                    .resolve("abandoned")
                    .resolve(Timelines.nameOf(History.TIMELINE));
            assertThat(SegmentReader.replay(aside, 30_001, 200_000, new History.Checker(30_001)))
                    .isEqualTo(100_000);
        }
    }

    @Test
    void withNoSequencerInReachItTakesTheWordOfARelayThatHasHeardOfTheLoss() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.node("matching-1").isolate(true);
            cluster.commit(5_000);
            cluster.awaitRelay("relay-1");
            cluster.awaitRelay("relay-2");
            cluster.node("relay-1").isolate(true);
            cluster.beginTimelineAfter(1_000);
            cluster.awaitEvent("relay-2", "stream_abandoned");
            cluster.stop("sequencer-1", "sequencer-2", "sequencer-3");
            cluster.await(
                    "relay-2 to be alone",
                    () -> cluster.node("relay-2")
                            .admin()
                            .status()
                            .get("timeline_current")
                            .equals(0));

            cluster.node("relay-1").isolate(false);

            cluster.awaitEvent("relay-1", "stream_abandoned");
            assertThat(cluster.number("relay-1", "sequence")).isEqualTo(1_000);
        }
    }

    @Test
    void itsArchiveLosesThemTooButNothingElse() throws IOException {
        try (var cluster = new StreamCluster(StreamCluster.layout(directory, 3, 1)
                .set(Setting.ARCHIVE_STREAM, 1)
                .build())) {
            Path archive = cluster.config("relay-1").directory().resolve("stream-archive");
            cluster.node("matching-1").isolate(true);
            cluster.commit(99_000);
            cluster.awaitRelay("relay-1"); // It would skip what was released before it got there.
            cluster.releaseHistoryBefore(80_000);
            cluster.commit(1_000);
            try (SegmentReader archived = new SegmentReader(archive)) {
                cluster.await("the archive", () -> archived.read(50_000, new Block()) == SegmentReader.Result.FOUND);
            }

            cluster.beginTimelineAfter(30_000);

            cluster.awaitEvent("relay-1", "stream_abandoned");
            assertThat(SegmentReader.replay(archive, 1, 100_000, new History.Checker(1)))
                    .isEqualTo(30_000);
        }
    }

    @Test
    void aTimelineThatLosesNothingDisturbsNobody() {
        try (var cluster = new StreamCluster(directory, 3, 6)) {
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.beginTimelineAfter(1_000);
            cluster.commit(1_000);

            cluster.awaitReplica();
            for (int number = 1; number <= 6; number++) {
                cluster.awaitRelay("relay-" + number);
                assertThat(cluster.number("relay-" + number, "stream_abandoned"))
                        .isZero();
            }
            assertThat(cluster.node("matching-1").haltReason()).isNotDone();
        }
    }

    /** One relay of the replica's machine is cut off, and never learns that the records in its memory have been given up. */
    @Test
    void aReplicaTakesNothingFromARelayThatRanOn() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.node("matching-1").isolate(true);
            cluster.commit(4_000);
            cluster.awaitRelay("relay-1");
            cluster.node("relay-1").isolate(true);
            cluster.beginTimelineAfter(1_000);
            cluster.commit(1_000);
            cluster.awaitRelay("relay-2");

            cluster.node("matching-1").isolate(false);

            cluster.awaitReplica();
            cluster.expectReplicaStaysAt(2_000);
            assertThat(cluster.tail().head()).isEqualTo(2_000);
            assertThat(cluster.node("matching-1").haltReason()).isNotDone();
        }
    }

    @Test
    void aReplicaThatHasAppliedThemHalts() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(5_000);
            cluster.awaitReplica();

            cluster.beginTimelineAfter(4_900);

            cluster.await("it halts", cluster.node("matching-1").haltReason()::isDone);
            assertThat(cluster.node("matching-1").haltReason().join()).contains("up to 5000", "given up");
        }
    }

    /** Damaged memory can make it number fewer records, so that the right timeline begins at a wrong number. */
    @Test
    void oneSequencerCannotMoveTheStartOfATimeline() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(5_000);
            cluster.awaitReplica();
            cluster.stop("relay-1");
            cluster.report(History.TIMELINES.then(History.TIMELINE + 1, 1_001, 50), "sequencer-1");
            cluster.beginTimelineAfter(5_000);
            cluster.stop("sequencer-3");

            cluster.start("relay-1");
            cluster.await("it hears both", () -> cluster.number("relay-1", "head") == 5_000);
            cluster.expectReplicaStaysAt(5_000);

            assertThat(cluster.number("relay-1", "stream_abandoned")).isZero();
            cluster.start("sequencer-3");
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    /** A sequencer that reports no voters does not vouch for what it says. */
    @Test
    void aMinorityCannotChangeARelaysTimelines() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(5_000);
            cluster.awaitReplica();
            cluster.report(List.of(), 0, "sequencer-2", "sequencer-3");

            cluster.beginTimelineAfter(1_000);

            cluster.awaitRelayComplaint("relay-1", "it hears only [sequencer-1]");
            assertThat(cluster.number("relay-1", "sequence")).isEqualTo(5_000);
            assertThat(cluster.tail().timelines()).isEmpty();
        }
    }
}
