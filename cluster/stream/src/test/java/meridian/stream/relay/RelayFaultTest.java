package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;
import meridian.platform.node.LiveNode;
import meridian.stream.Disks;
import meridian.stream.History;
import meridian.stream.RelayTail;
import meridian.stream.StreamCluster;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.net.RelayConnection;
import meridian.stream.net.StreamReader;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever happens to relays and their disks, a replica reads the true sequence, each record once. */
@Tag("slow")
class RelayFaultTest {
    @TempDir
    Path directory;

    @Test
    void aReplicaReadsOnThroughRandomRelayFaults() throws IOException {
        Random random = new Random(1);
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            for (int round = 0; round < 16; round++) {
                String relay = "relay-" + (1 + random.nextInt(2));
                Path disk = cluster.config(relay).directory();
                Path oldDisk = directory.resolve("copy-of-" + relay);
                cluster.commit(100 * random.nextInt(400));
                cluster.node(relay).isolate(true);
                cluster.commit(100 * random.nextInt(400));
                cluster.awaitReplica();

                cluster.stop(relay);
                if (!Files.exists(oldDisk)) {
                    Disks.copy(disk, oldDisk);
                }
                int fault = random.nextInt(3);
                if (fault > 0) {
                    IoUtil.delete(disk.toFile(), false);
                }
                if (fault > 1) {
                    Disks.copy(oldDisk, disk);
                }
                cluster.start(relay);
                cluster.seek(1 + random.nextInt(1_000));
            }
            cluster.awaitRelay("relay-1");
            cluster.awaitRelay("relay-2");
            cluster.awaitReplica();
        }
    }

    @Test
    void aRelayCatchesUpFromAnotherWithNoSequencerUp() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.await("it knows the timeline", () -> cluster.number("relay-2", "stream_trusted") == 1);
            cluster.stop("relay-2");
            cluster.commit(400_000);
            cluster.awaitRelay("relay-1");
            cluster.stop("sequencer-1", "sequencer-2", "sequencer-3");

            cluster.start("relay-2");

            cluster.awaitRelay("relay-2");
        }
    }

    @Test
    void aChildFallsBackOnOtherRootsAndThenOnTheSequencers() {
        try (var cluster = new StreamCluster(directory, 3, 5)) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-5");

            cluster.node("relay-1").isolate(true);
            cluster.commit(1_000);
            cluster.awaitRelay("relay-5");

            cluster.stop("relay-1", "relay-2", "relay-3", "relay-4");
            cluster.commit(1_000);
            cluster.awaitRelay("relay-5");
        }
    }

    @Test
    void rootsThatReachNoSequencerAreFedByAChildThatDoes() {
        try (var cluster = new StreamCluster(directory, 3, 6)) {
            cluster.partFromSequencers("relay-1", "relay-2", "relay-3", "relay-4", "relay-5");

            for (int round = 0; round < 2; round++) {
                cluster.commit(1_000);
                List.of("relay-1", "relay-2", "relay-3", "relay-4", "relay-5").forEach(cluster::awaitRelay);
            }
        }
    }

    @Test
    void aRelayWhoseSharedMemoryIsDeletedMakesItAgainForOldAndNewReaders() throws IOException {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            Path relay = cluster.config("relay-1").directory();

            Files.delete(LiveFile.publishedBy(relay));

            try (var restarted = new RelayTail(cluster.node("matching-1"), cluster.network())) {
                var checker = new History.Checker(1);
                cluster.await("a new reader gets the stream", () -> {
                    restarted.poll(checker, 1_000);
                    return checker.last() == 1_000;
                });
            }
            cluster.commit(1_000);
            cluster.awaitReplica();
            long[] attested = {0};
            cluster.await("an attestation comes back", () -> {
                cluster.tail().attest(++attested[0], 99);
                return cluster.tail().pollAttestations((id, sequence, chain) -> {}) > 0;
            });
        }
    }

    @Test
    void damagedAndMissingSegmentsAreReportedAndFetchedAgain() throws IOException {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(300_000);
            cluster.awaitReplica();
            Path files = StreamLog.directoryIn(cluster.config("relay-1").directory());
            List<Path> segments = Disks.segmentsIn(files);
            Disks.flipBit(segments.get(0), 500_000);
            Disks.cutTo(segments.get(1), 7);
            Files.delete(segments.get(3));

            cluster.seek(1);

            cluster.awaitReplica();
            assertThat(cluster.events("relay-1")).contains("stream_damaged", "stream_repaired");
            assertThat(SegmentReader.replay(files, 1, 200_000, new History.Checker(1)))
                    .isEqualTo(200_000);
        }
    }

    @Test
    void aBlockThatHasJustArrivedIsNotSoughtInTheFiles() throws IOException {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(100);
            cluster.awaitRelay("relay-1");
            NodeConfig config = cluster.config("relay-1");
            Files.delete(
                    Disks.segmentsIn(StreamLog.directoryIn(config.directory())).get(0));
            var connection = new RelayConnection(cluster.node("matching-1"), cluster.network(), config);

            try (var relay = new LocalRelay(config.directory(), connection, 0)) {
                relay.upkeep();
                assertThat(relay.readOld(100, new Block(), 0)).isTrue();
            }
        }
    }

    @Test
    void aSequencerRepairsTheSegmentThatARelayNeeds() throws IOException {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.stop("relay-1", "sequencer-3");
            cluster.commit(150_000);
            cluster.log("sequencer-2").force();
            Disks.flipBit(
                    Disks.segmentsIn(cluster.log("sequencer-2").directory()).get(1), 500_000);

            cluster.start("relay-1");

            cluster.awaitReplica();
            cluster.awaitEvent("sequencer-2", "stream_repaired");
        }
    }

    @Test
    void aRelayBehindRetentionStartsAtWhatIsLeftAndItsReplicaIsTold() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.stop("relay-1");
            cluster.releaseHistoryBefore(100_000);
            cluster.commit(200_000);
            for (String sequencer : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                cluster.await("retention", () -> cluster.log(sequencer).oldestSequence() > 1);
            }

            cluster.start("relay-1");
            cluster.awaitRelay("relay-1");
            cluster.expectReplicaStaysAt(1_000);

            assertThat(cluster.tail().oldest()).isBetween(1_002L, 100_000L);
            cluster.seek(100_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void aRelayThatGotFromAnotherWhatTheSequencersHadDroppedGoesOnWithoutIt() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.stop("relay-2");
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            for (String sequencer : List.of("sequencer-1", "sequencer-2", "sequencer-3")) {
                StreamLog log = cluster.log(sequencer);
                log.restartAfter(log.lastSequence(), log.lastDigest());
            }
            cluster.node("relay-1").isolate(true);
            cluster.start("relay-2");
            cluster.await("it has asked the sequencers", () -> cluster.number("relay-2", "head") == 1_000);
            cluster.node("relay-1").isolate(false);
            cluster.commit(1_000);
            cluster.awaitRelay("relay-2");

            cluster.stop("relay-1");
            cluster.commit(1_000);

            cluster.awaitRelay("relay-2");
        }
    }

    @Test
    void aRelayWithAnotherClustersStreamMovesItAside() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.stop("relay-2");
            IoUtil.delete(cluster.config("relay-2").directory().toFile(), false);
            try (var node = LiveNode.embedded(cluster.node("relay-1").cluster(), "relay-2");
                    StreamLog foreign = StreamLog.open(node)) {

                History.extendAsForeign(foreign, 2_000);
            }

            cluster.start("relay-2");
            cluster.expectReplicaStaysAt(1_000);
            cluster.commit(2_000);

            cluster.awaitEvent("relay-2", "stream_abandoned");
            cluster.awaitReplica();
            cluster.stop("relay-1");
            cluster.seek(1);
            cluster.awaitReplica();
        }
    }

    /** Only a fault in a majority of the sequencers can do this. */
    @Test
    void aRelayThatDiffersWithinATimelineHalts() {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            cluster.stop("relay-1");
            IoUtil.delete(cluster.config("relay-1").directory().toFile(), false);
            try (var node = LiveNode.embedded(cluster.node("matching-1").cluster(), "relay-1");
                    StreamLog wrong = StreamLog.open(node)) {
                wrong.append(History.block(1, Block.INITIAL_DIGEST, 0, 1));
                History.extend(wrong, 2_000, 0);
            }
            cluster.start("relay-1");
            cluster.awaitEvent("matching-1", "stream_forked");

            cluster.commit(2_000);

            cluster.await("it halts", cluster.node("relay-1").haltReason()::isDone);
            cluster.expectReplicaStaysAt(1_000);
        }
    }

    /** One has more of it than the other, which could therefore add blocks. Neither reaches the sequencers. */
    @Test
    void twoRelaysWithAnotherClustersDisksDoNotVouchForEachOther() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            cluster.stop("relay-1", "relay-2", "sequencer-2", "sequencer-3");
            for (int number = 1; number <= 2; number++) {
                IoUtil.delete(cluster.config("relay-" + number).directory().toFile(), false);
                try (var node = LiveNode.embedded(cluster.node("matching-1").cluster(), "relay-" + number);
                        StreamLog foreign = StreamLog.open(node)) {

                    History.extendAsForeign(foreign, 1_000 * number);
                }
            }
            cluster.start("relay-1");
            cluster.expectReplicaStaysAt(0);
            cluster.start("relay-2");

            for (int round = 0; round < 5; round++) {
                cluster.expectReplicaStaysAt(0);
            }
            assertThat(cluster.number("relay-1", "sequence")).isEqualTo(1_000);
            assertThat(cluster.number("relay-1", "stream_trusted")).isZero();
            assertThat(cluster.number("relay-2", "stream_trusted")).isZero();
            assertThat(cluster.tail().timelines()).isEmpty();

            cluster.stop("relay-1", "relay-2");
            IoUtil.delete(cluster.config("relay-1").directory().toFile(), false);
            List.of("relay-1", "sequencer-2", "sequencer-3").forEach(cluster::start);
            cluster.commit(3_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void aSoundRelayNeitherSkipsToAForeignOneThatIsAheadNorPassesOnItsHead() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            putAForeignRelayAhead(cluster);

            for (int round = 0; round < 5; round++) {
                cluster.expectReplicaStaysAt(1_000);
            }

            assertThat(cluster.number("relay-1", "sequence")).isEqualTo(1_000);
            assertThat(cluster.tail().head()).isEqualTo(1_000);
            cluster.commit(1_000);
            cluster.awaitReplica();
        }
    }

    @Test
    void norDoesAReaderOfHistoryTakeItsRecords() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            putAForeignRelayAhead(cluster);
            List<Long> read = new ArrayList<>();
            try (var reader = new StreamReader(
                    Clock.SYSTEM,
                    cluster.network(),
                    List.of(
                            cluster.config("relay-1").peerAddress(),
                            cluster.config("relay-2").peerAddress()),
                    50_001,
                    block -> read.add(block.firstSequence()))) {
                long endNanos = System.nanoTime() + 30_000_000_000L;
                cluster.await(
                        "it has read, or long tried",
                        () -> reader.doWork(System.nanoTime()) > 0 || System.nanoTime() - endNanos > 0);
            }

            assertThat(read).isEmpty();
        }
    }

    @Test
    void norDoesItSayThatItIsReadyWhileItHoldsThem() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            putAForeignRelayAhead(cluster);
            var admin = cluster.node("relay-2").admin();
            cluster.await("it is ready", () -> admin.reasonsNotReady().isEmpty());

            assertThat(cluster.number("relay-2", "sequence")).isBetween(1L, 1_000L);
            assertThat(cluster.events("relay-2")).contains("stream_abandoned");
        }
    }

    /** No block contradicts it, since the sequencers have not come as far as it begins. */
    private static void putAForeignRelayAhead(StreamCluster cluster) {
        cluster.commit(1_000);
        cluster.awaitRelay("relay-1");
        cluster.awaitReplica();
        cluster.stop("relay-2");
        IoUtil.delete(cluster.config("relay-2").directory().toFile(), false);
        try (var node = LiveNode.embedded(cluster.node("relay-1").cluster(), "relay-2");
                StreamLog foreign = StreamLog.open(node)) {
            foreign.restartAfter(50_000, 7);
            History.extendAsForeign(foreign, 52_000);
        }
        cluster.start("relay-2");
    }

    @Test
    void attestationsArriveThroughAnyRelayButNotWhileCutOff() {
        try (var cluster = new StreamCluster(directory, 3, 2)) {
            List<String> heard = new ArrayList<>();
            int witness = cluster.config("matching-1").id();
            cluster.stop("relay-1");
            long[] attested = {0};
            cluster.await("an attestation comes back", () -> {
                cluster.tail().attest(++attested[0], 99);
                cluster.tail().pollAttestations((id, sequence, chain) -> heard.add(id + ":" + chain));
                return !heard.isEmpty();
            });
            assertThat(heard).containsOnly(witness + ":99");

            cluster.node("matching-1").isolate(true);
            cluster.commit(1_000);
            cluster.awaitRelay("relay-2");
            cluster.expectReplicaStaysAt(0);
            assertThat(cluster.tail().head()).isZero();

            cluster.node("matching-1").isolate(false);
            cluster.awaitReplica();
            assertThat(cluster.tail().head()).isEqualTo(1_000);
        }
    }
}
