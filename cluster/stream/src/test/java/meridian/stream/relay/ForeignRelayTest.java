package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.platform.node.LiveNode;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sound nodes do not follow a relay whose disk has another history, are not blamed by it, and are not taken for one. */
@Tag("slow")
class ForeignRelayTest {
    @TempDir
    Path directory;

    /** As after records have been given up. The other history is the longer. */
    @Test
    void aSoundRelayDoesNotFollowOneWhoseHistoryPartsWhereItsOwnEnds() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            cluster.awaitRelay("relay-2");
            cluster.awaitReplica();
            cluster.stop("relay-2");
            try (var node = LiveNode.embedded(cluster.node("relay-1").cluster(), "relay-2");
                    StreamLog forked = StreamLog.open(node)) {
                History.extendAsForeign(forked, 5_000);
            }

            cluster.start("relay-2");

            expectRelayStaysAt(1_000, cluster);
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void anEmptyRelayDoesNotFillItselfFromAForeignOne() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.giveForeignDisk("relay-2", 0, 5_000);

            expectRelayStaysAt(0, cluster);
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    /** The sound relay cannot reach the sequencers, so that their block does not come first by chance. */
    @Test
    void nobodyFollowsARelayThatRanOnWhileItsRecordsWereGivenUp() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            cluster.node("relay-1").isolate(true);
            cluster.commit(4_000);
            cluster.awaitRelay("relay-2");
            cluster.awaitReplica();
            assertThat(cluster.number("relay-1", "sequence"))
                    .as("while it is cut off")
                    .isEqualTo(1_000);
            cluster.beginTimelineAfter(1_000);
            cluster.partFromSequencers("relay-1");

            cluster.await(
                    "relay-2 is either followed or found out",
                    () -> cluster.number("relay-1", "sequence") > 1_000
                            || cluster.number("relay-2", "sequence") == 1_000);
            assertThat(cluster.number("relay-1", "sequence"))
                    .as("the sound relay's last record")
                    .isEqualTo(1_000);
        }
    }

    private static void expectRelayStaysAt(long sequence, StreamCluster cluster) {
        for (int round = 0; round < 5; round++) {
            cluster.expectReplicaStaysAt(sequence);
        }
        assertThat(cluster.number("relay-1", "sequence")).isEqualTo(sequence);
    }

    @Test
    void itDoesNotAccuseTheSequencersOfDissent() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.giveForeignDisk("relay-1", 50, 1_050); // It ends in the middle of one of their blocks.

            cluster.commit(3_000);

            cluster.awaitReplica();
            assertThat(cluster.number("relay-1", "sequencer_dissents")).isZero();
        }
    }

    @Test
    void soundRelaysThatAllRestartInAnIdleVenueBecomeReady() {
        try (var cluster = new StreamCluster(directory, 3, 6)) {
            cluster.commit(1_000);
            for (int number = 1; number <= 6; number++) {
                cluster.awaitRelay("relay-" + number);
            }
            for (int number = 1; number <= 6; number++) {
                cluster.stop("relay-" + number);
            }
            for (int number = 1; number <= 6; number++) {
                cluster.start("relay-" + number);
            }

            for (int number = 1; number <= 6; number++) {
                String relay = "relay-" + number;
                cluster.await(relay + " is ready", () -> {
                    cluster.commit(History.BLOCK_RECORDS); // A tick.
                    cluster.awaitRelay(relay);
                    return cluster.number(relay, "up_and_ready") == 1;
                });
            }
        }
    }
}
