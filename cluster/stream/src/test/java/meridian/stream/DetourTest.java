package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica shares a machine with relay-1 alone, and has loaded a snapshot from far beyond that relay's last block. */
@Tag("slow")
class DetourTest {
    private static final long HISTORY = 500_000;
    private static final long SNAPSHOT = HISTORY - 1_050;

    @TempDir
    Path directory;

    @Test
    void onAnEmptyMachineAReplicaDoesNotWaitForHistoryWhichTheRelayStillGetsInFull() {
        try (var cluster = clusterWithHistoryAt(4)) {
            cluster.stop("relay-1");
            IoUtil.delete(cluster.config("relay-1").directory().toFile(), false);
            cluster.commit(HISTORY);
            cluster.awaitRelay("relay-2");
            cluster.awaitRelay("relay-3");

            cluster.start("relay-1");
            cluster.seek(SNAPSHOT + 1);
            cluster.awaitReplica();
            cluster.commit(1_000);
            cluster.awaitReplica();
            long[] heard = {0};
            cluster.await("an attestation comes back", () -> {
                cluster.tail().attest(HISTORY, 99);
                cluster.tail().pollAttestations((id, sequence, chain) -> heard[0] = sequence);
                return heard[0] == HISTORY;
            });
            assertThat(cluster.number("relay-1", "sequence")).isLessThan(SNAPSHOT);

            cluster.awaitRelay("relay-1");
            cluster.stop("relay-2", "relay-3");
            cluster.commit(1_000);
            cluster.awaitReplica();
            assertThat(cluster.events("matching-1")).contains("stream_detour_ended");
            cluster.stop("relay-1");
            Path files = StreamLog.directoryIn(cluster.config("relay-1").directory());
            assertThat(SegmentReader.replay(files, 1, Long.MAX_VALUE, new History.Checker(1)))
                    .isEqualTo(HISTORY + 2_000);
        }
    }

    @Test
    void theDetourSurvivesTheLossOfEitherRelayAndStartsAgainAfterASeek() {
        try (var cluster = clusterWithHistoryAt(200)) {
            leaveOwnRelayBehind(cluster);

            for (String lost : List.of("relay-2", "relay-3")) {
                cluster.seek(SNAPSHOT + 1);
                cluster.awaitReplica();
                cluster.node(lost).isolate(true);
                cluster.commit(20_000);
                cluster.awaitReplica();
                cluster.node(lost).isolate(false);
                cluster.awaitRelay(lost);
            }
            assertThat(cluster.tail().head()).isEqualTo(HISTORY + 40_000);
        }
    }

    @Test
    void theDetourYieldsNothingThatAMajorityHasNotVouchedFor() {
        try (var cluster = clusterWithHistoryAt(200)) {
            leaveOwnRelayBehind(cluster);
            cluster.seek(SNAPSHOT + 1);
            cluster.awaitReplica();

            cluster.stop("sequencer-3");
            cluster.corrupt("sequencer-2");
            cluster.commit(1_000);

            cluster.expectReplicaStaysAt(HISTORY);
        }
    }

    @Test
    void theDetourDoesNotBelieveTheHeadOfAnotherClustersRelay() {
        try (var cluster = clusterWithHistoryAt(200)) {
            leaveOwnRelayBehind(cluster);
            cluster.giveForeignDisk("relay-3", 2 * HISTORY, 2 * HISTORY + 1_000);

            cluster.seek(SNAPSHOT + 1);
            cluster.awaitReplica();
            cluster.expectReplicaStaysAt(HISTORY);

            assertThat(cluster.tail().head()).isEqualTo(HISTORY);
        }
    }

    /** A reader that has only just been put at a number has no digest to hold the first block against. */
    @Test
    void norDoesItTakeThatRelaysRecords() {
        try (var cluster = clusterWithHistoryAt(200)) {
            leaveOwnRelayBehind(cluster);
            cluster.giveForeignDisk("relay-3", 2 * HISTORY, 2 * HISTORY + 1_000);

            cluster.seek(2 * HISTORY + 1);

            cluster.expectReplicaStaysAt(2 * HISTORY);
        }
    }

    @Test
    void aReplicaThatIsLevelWithItsRelayWaitsForIt() {
        try (var cluster = clusterWithHistoryAt(200)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.node("relay-1").isolate(true);
            cluster.commit(HISTORY);
            cluster.awaitRelay("relay-2");

            cluster.expectReplicaStaysAt(1_000);
        }
    }

    private static void leaveOwnRelayBehind(StreamCluster cluster) {
        cluster.commit(1_000);
        cluster.awaitReplica();
        cluster.node("relay-1").isolate(true);
        cluster.commit(HISTORY - 1_000);
        cluster.awaitRelay("relay-2");
        cluster.awaitRelay("relay-3");
    }

    /** Machines are told apart by their names, so a second name for loopback makes a second machine. */
    private StreamCluster clusterWithHistoryAt(int megabytesPerSecond) {
        ClusterConfig one = StreamCluster.layout(directory, 3, 3)
                .set(Setting.HISTORY_MB_PER_S, megabytesPerSecond)
                .build();
        List<NodeConfig> nodes = one.nodes().stream()
                .map(node -> node.has(NodeRole.RELAY) && !node.name().equals("relay-1")
                        ? new NodeConfig(
                                node.id(), node.name(), node.roles(), "localhost", node.port(), node.directory())
                        : node)
                .toList();
        return new StreamCluster(new ClusterConfig(one.name(), one.operatorCredential(), nodes, one.settings()));
    }
}
