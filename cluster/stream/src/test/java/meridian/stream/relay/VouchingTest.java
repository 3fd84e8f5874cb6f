package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import meridian.stream.block.Block;
import meridian.stream.log.StreamLog;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only what a majority of sequencers says reaches a replica. */
@Tag("slow")
class VouchingTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-1", "sequencer-2", "sequencer-3"})
    void aLiarGetsNothingThroughEvenWhenItSpeaksFirst(String liar) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.corrupt(liar);
            cluster.expectReplicaStaysAt(1_000);
            cluster.commit(5_000);

            cluster.awaitReplica();
            cluster.awaitEvent("relay-1", liar + " has another history");
            assertThat(cluster.number("relay-1", "sequencer_dissents")).isEqualTo(1);
        }
    }

    @Test
    void aSequencerThatTakesBackAWrongBlockIsHeardAgain() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("sequencer-3");
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.corrupt("sequencer-2");
            cluster.commit(1_000);
            cluster.expectReplicaStaysAt(1_000);

            cluster.log("sequencer-2").truncateAfter(1_000);
            cluster.commit(1_000);

            cluster.awaitReplica();
        }
    }

    @Test
    void aWrongBodyUnderTheTrueDigestIsRefused() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("sequencer-3");
            StreamLog forger = cluster.log("sequencer-2");
            forger.append(withAlteredPayload(History.block(1, Block.INITIAL_DIGEST, 0, 0)));
            cluster.commit(1_000);

            cluster.awaitEvent("relay-1", "does not have its digest");
            cluster.expectReplicaStaysAt(0);

            cluster.start("sequencer-3");
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void twoLiarsOfFiveAreOutvoted() {
        try (var cluster = new StreamCluster(directory, 5, 1)) {
            cluster.stop("sequencer-5");
            for (String liar : new String[] {"sequencer-3", "sequencer-4"}) {
                cluster.log(liar).append(History.block(1, Block.INITIAL_DIGEST, 0, 1));
            }
            cluster.commit(1_000);
            cluster.expectReplicaStaysAt(0);

            cluster.start("sequencer-5");
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sequencer-1", "sequencer-2", "sequencer-3"})
    void anyOneSequencerCanBeCutOffOrStopped(String victim) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.node(victim).isolate(true);
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.stop(victim);
            cluster.commit(300_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void aLoneSequencerIsNotBelieved() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("sequencer-1", "sequencer-2");
            cluster.commit(1_000);
            cluster.expectReplicaStaysAt(0);

            cluster.start("sequencer-1");
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void removedSequencersHaveNoVoteEvenIfTheyAreAMajorityOfTheOldOnes() {
        try (var cluster = new StreamCluster(directory, 5, 1)) {
            cluster.report(List.of(1, 2, 3), 10, "sequencer-1", "sequencer-2");
            cluster.stop("sequencer-1", "sequencer-2"); // So that only the new list can get a block through.
            cluster.report(List.of(3, 4, 5), 20, "sequencer-3", "sequencer-4", "sequencer-5");
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.start("sequencer-1");
            cluster.start("sequencer-2");
            cluster.report(List.of(), 0, "sequencer-4", "sequencer-5"); // As after a restart.
            cluster.report(List.of(1, 2, 3), 15, "sequencer-3"); // As while it replays its log.
            cluster.commit(1_000);
            cluster.awaitRelayComplaint("relay-1", "it hears only [sequencer-3]");
            cluster.expectReplicaStaysAt(1_000);

            cluster.report(List.of(3, 4, 5), 30, "sequencer-4");
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void oneSequencerCannotChangeTheVoters() {
        try (var cluster = new StreamCluster(directory, 5, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();

            cluster.stop("sequencer-3", "sequencer-4", "sequencer-5");
            cluster.report(List.of(1, 2, 3), 99, "sequencer-2");
            cluster.commit(1_000);
            cluster.awaitRelayComplaint("relay-1", "it hears only [sequencer-1, sequencer-2]");
            cluster.report(List.of(2), 99, "sequencer-2");
            cluster.expectReplicaStaysAt(1_000);
        }
    }

    @Test
    void historyIsVouchedForToo() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("relay-1");
            cluster.commit(1_000);
            cluster.corrupt("sequencer-2");
            cluster.commit(500_000);

            cluster.start("relay-1");
            cluster.awaitReplica();
        }
    }

    private static Block withAlteredPayload(Block block) {
        UnsafeBuffer bytes = new UnsafeBuffer(block.buffer().byteArray());
        bytes.putLong(Block.HEADER_BYTES + Block.RECORD_HEADER_BYTES, -1);
        CRC32C crc = new CRC32C();
        crc.update(bytes.byteArray(), 8, block.length() - 8);
        bytes.putInt(4, (int) crc.getValue());
        assertThat(block.checksumMatches()).isTrue();
        return block;
    }
}
