package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.consumer.RecordingStream;
import meridian.platform.node.LiveNode;
import meridian.protocol.RecordKind;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import meridian.stream.relay.Relay;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A relay's disk has another history than the sequencers'. */
@Timeout(180)
@Tag("slow")
class WrongRelayTest {
    private static final String SURVIVOR = "sequencer-1";
    private static final long WRONG_TIMELINE = 66;
    private static final long WRONG_RECORDS = 100_000;

    @TempDir
    Path directory;

    /** With no checkpoint and no stream, only the file of timelines is left to tell the histories apart. */
    @Test
    void anotherClustersRecordsAreNotPutBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeAndLoseTwoDisks(cluster);
            FileUtils.deleteFully(StreamLog.directoryIn(cluster.directory(SURVIVOR)));
            writeWrongHistory(cluster, null, WRONG_RECORDS);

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
                writeWrongHistory(cluster, first, WRONG_RECORDS);
            }

            expectARefusalThatLosesNothing(cluster);
        }
    }

    /** No sequencer has anything left to hold it against. */
    @Test
    void norThoseThatAnotherRelayContradicts() throws Exception {
        try (Cluster cluster = Cluster.withTwoRelays(directory);
                LiveNode sound = LiveNode.embedded(cluster.file(), "relay-2")) {
            Relay.start(sound);
            cluster.trade(100);
            cluster.await("the sound relay", () -> sound.admin().sequence() > 100);
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            writeWrongHistory(cluster, null, WRONG_RECORDS);
            try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
                Relay.start(relay);
                for (String member : members) {
                    cluster.wipe(member);
                    cluster.start(member);
                }
                cluster.await("it to ask", () -> cluster.whyNotReady(SURVIVOR).matches(".*put-back.*relay-1 holds.*"));

                assertThatThrownBy(() -> cluster.post(SURVIVOR, "/admin/put-back", Map.of("reason", "status said so")))
                        .hasMessageContaining("another history than relay-2");
            }
        }
    }

    /** Its disk holds the only copy of what was confirmed. */
    @Test
    void evenIfThatRelayIsDown() throws Exception {
        try (Cluster cluster = Cluster.withTwoRelays(directory)) {
            try (LiveNode sound = LiveNode.embedded(cluster.file(), "relay-2")) {
                Relay.start(sound);
                cluster.trade(100);
                cluster.await("the sound relay", () -> sound.admin().sequence() > 100);
            }
            List<String> members = cluster.names();
            members.forEach(cluster::crash);
            writeWrongHistory(cluster, null, 5_000);
            try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
                Relay.start(relay);
                for (String member : members) {
                    cluster.wipe(member);
                    cluster.start(member);
                }
                cluster.await("it to ask", () -> cluster.whyNotReady(SURVIVOR).matches(".*put-back.*relay-1 holds.*"));

                assertThatThrownBy(() -> cluster.post(SURVIVOR, "/admin/put-back", Map.of("reason", "status said so")))
                        .hasMessageContaining("relay-2");
            }
        }
    }

    @Test
    void anEmptySequencerFetchesItsStreamFromThatRelayOnlyOnce() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(16_000); // More than a leader keeps in its log.
            writeWrongHistory(cluster, null, WRONG_RECORDS);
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

    /** That relay cannot halt while it hears no majority, and no sound keeper's block follows on from its last. */
    @Test
    void norDoesItStayWhereThatRelaysStreamEnds() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(16_000);
            writeWrongHistory(cluster, null, 5_000);
            String emptied = cluster.followers().get(0);
            try (LiveNode relay = LiveNode.embedded(cluster.fileWithout(cluster.names()), "relay-1")) {
                Relay.start(relay);
                cluster.crash(emptied);
                cluster.wipe(emptied);

                cluster.start(emptied);

                cluster.stopAndCheckStreams();
            }
        }
    }

    /** A history that was given up differs from there on, so this block must be there to refuse it after a power cut. */
    @Test
    void theFirstBlockOfANewTermIsForcedToDisk() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3);
                RecordingStream forces = new RecordingStream()) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            Path stream =
                    StreamLog.directoryIn(cluster.directory(cluster.followers().get(0)));
            AtomicInteger forced = new AtomicInteger();
            forces.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            forces.onEvent("jdk.FileForce", force -> {
                if (String.valueOf(force.getString("path")).startsWith(stream.toString())) {
                    forced.incrementAndGet();
                }
            });
            forces.startAsync();

            cluster.crash(cluster.leader());

            cluster.await("a follower to force its stream", () -> forced.get() > 0);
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
    private static void writeWrongHistory(Cluster cluster, Block first, long records) {
        try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1");
                StreamLog log = StreamLog.open(relay)) {
            if (first != null) {
                log.append(first);
            }
            while (log.lastSequence() < records) {
                BlockBuilder block =
                        new BlockBuilder().inTimeline(WRONG_TIMELINE).begin(log.lastSequence() + 1, log.lastDigest());
                while (block.count() < 100) {
                    block.add(RecordKind.TICK, 0, new UnsafeBuffer(new byte[0]), 0, 0);
                }
                log.append(block.finish(1, 0));
            }
        }
    }

    private static void expectARefusalThatLosesNothing(Cluster cluster) throws Exception {
        List<String> members = List.of(SURVIVOR, "sequencer-2", "sequencer-3");
        Path timelines = cluster.directory(SURVIVOR).resolve("timelines");
        byte[] timelinesBefore = Files.readAllBytes(timelines);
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
        assertThat(timelines).hasBinaryContent(timelinesBefore);
        for (String member : members) {
            cluster.start(member);
        }
        for (String member : members) {
            cluster.await("it to say why", () -> cluster.whyNotReady(member).contains("have their data"));
        }
        for (String member : members.subList(0, 2)) {
            cluster.post(member, "/admin/override", Map.of("reason", "two disks lost", "lost", "relay-1"));
        }
        cluster.trade(100);
        cluster.stopAndCheckStreams();
    }
}
