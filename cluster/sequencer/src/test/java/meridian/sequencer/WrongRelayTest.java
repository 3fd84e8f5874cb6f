package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.relay.Relay;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A relay's disk has another history, which has got further than the sequencers' own. */
@Timeout(180)
class WrongRelayTest {
    private static final String SURVIVOR = "sequencer-1";
    private static final long WRONG_RECORDS = 100_000;

    @TempDir
    Path directory;

    /** With no checkpoint and no stream, only the origin is left to tell the histories apart. */
    @Test
    void anotherClustersRecordsAreNotPutBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeAndLoseTwoDisks(cluster);
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(SURVIVOR)));
            writeWrongHistory(cluster, null);

            expectARefusalThatLosesNothing(cluster);
        }
    }

    @Test
    void norAreThoseOfAHistoryThatBeganAsOurs() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeAndLoseTwoDisks(cluster);
            Block first = new Block();
            try (var files = new SegmentReader(StreamLog.directoryIn(cluster.directory(SURVIVOR)))) {
                assertThat(files.read(1, first)).isEqualTo(SegmentReader.Result.FOUND);
                writeWrongHistory(cluster, first);
            }

            expectARefusalThatLosesNothing(cluster);
        }
    }

    @Test
    void anEmptySequencerFetchesItsStreamFromThatRelayOnlyOnce() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(16_000); // More than a leader keeps in its log.
            writeWrongHistory(cluster, null);
            try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
                Relay.start(relay);
                String emptied = cluster.followers().get(0);
                cluster.crash(emptied);
                cluster.wipe(emptied);

                cluster.start(emptied);

                cluster.await("it to be ready", () -> {
                    String events = cluster.status(emptied).get("events").toString();
                    assertThat(events.split("hold another history")).hasSizeLessThan(4);
                    return events.contains("restored");
                });
                cluster.stopAndCheckStreams();
            }
        }
    }

    private static void tradeAndLoseTwoDisks(Cluster cluster) throws IOException {
        cluster.trade(100);
        cluster.awaitAllApplied();
        cluster.names().forEach(cluster::crash);
        cluster.wipe("sequencer-2");
        cluster.wipe("sequencer-3");
    }

    /** @param first the block that it shares with the venue's history, or null */
    private static void writeWrongHistory(Cluster cluster, Block first) {
        try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1");
                StreamLog log = StreamLog.open(relay)) {
            if (first != null) {
                log.append(first);
            }
            while (log.lastSequence() < WRONG_RECORDS) {
                BlockBuilder block = new BlockBuilder().begin(log.lastSequence() + 1, log.lastDigest());
                while (block.count() < 100) {
                    block.add(RecordKind.TICK, 0, new UnsafeBuffer(new byte[0]), 0, 0);
                }
                log.append(block.finish(1, 0));
            }
        }
    }

    private static void expectARefusalThatLosesNothing(Cluster cluster) throws Exception {
        List<String> members = List.of(SURVIVOR, "sequencer-2", "sequencer-3");
        Path origin = cluster.directory(SURVIVOR).resolve("origin");
        byte[] originBefore = Files.readAllBytes(origin);
        try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
            Relay.start(relay);
            for (String member : members) {
                cluster.start(member);
            }
            cluster.await("it to ask", () -> cluster.whyNotReady(SURVIVOR).matches(".*put-back.*lacks.*"));

            assertThatThrownBy(() -> cluster.post(SURVIVOR, "/admin/put-back", Map.of("reason", "status said so")))
                    .hasMessageContaining("holds another history");
        }

        members.forEach(cluster::crash);
        assertThat(origin).hasBinaryContent(originBefore);
        for (String member : members) {
            cluster.start(member);
        }
        for (String member : members) {
            cluster.await("it to say why", () -> cluster.whyNotReady(member).contains("have their data"));
        }
        for (String member : members.subList(0, 2)) {
            cluster.post(member, "/admin/override", Map.of("reason", "two disks lost"));
        }
        cluster.trade(100);
        cluster.stopAndCheckStreams();
    }
}
