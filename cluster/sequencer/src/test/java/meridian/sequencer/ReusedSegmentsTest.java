package meridian.sequencer;

import static meridian.sequencer.RejoinTest.PAST_COMPACTION;
import static meridian.sequencer.RejoinTest.oldest;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import meridian.platform.disk.SharedDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A busy Raft log goes round and round the same files. */
@Timeout(180)
@Tag("slow")
class ReusedSegmentsTest {
    private static final int SAMPLE_BYTES = 4096;

    @TempDir
    Path directory;

    @Test
    void aCompactedSegmentIsWrittenAgainAndEveryMemberCanStartFromSuchFiles() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            // Held open, so that a new file cannot pass for it by getting its inode.
            try (FileChannel first = FileChannel.open(openSegment(cluster.directory(members.get(0))))) {
                cluster.trade(200);
                byte[] original = start(first);
                cluster.await("its first segment to hold later entries", () -> {
                    cluster.trade(500);
                    byte[] now = start(first);
                    return !Arrays.equals(now, original) && !isZeros(now, SAMPLE_BYTES / 2);
                });
            }
            cluster.crash(cluster.leader()); // The others close a segment early, and keep its zeros.
            cluster.trade(500);
            cluster.names().forEach(cluster::crash);
            for (String member : members) {
                cluster.start(member);
            }

            cluster.trade(PAST_COMPACTION);
            members.forEach(member ->
                    assertThat(cluster.status(member).get("events").toString()).doesNotContain("damage"));
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aDeposedLeaderTakesItsLastEntriesBackFromABlankSegment() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            List<String> members = cluster.names();
            for (int round = 0; round < 3; round++) {
                String deposed = cluster.leader();
                cluster.await("a blank segment", () -> {
                    cluster.trade(100);
                    return hasJustBegunABlank(cluster.directory(deposed));
                });
                cluster.isolate(deposed, true); // It goes on logging ticks, which nobody else gets.
                cluster.trade(100);
                cluster.isolate(deposed, false);
                cluster.awaitAllReady();
                cluster.awaitAllApplied();
            }
            members.forEach(cluster::crash);
            for (String member : members) {
                cluster.start(member);
            }

            cluster.trade(500);
            members.forEach(member ->
                    assertThat(cluster.status(member).get("events").toString()).doesNotContain("damage"));
            cluster.stopAndCheckStreams();
        }
    }

    /** Ratis by itself writes only one burst of zeros ahead. */
    private static boolean hasJustBegunABlank(Path member) {
        try {
            byte[] open = Files.readAllBytes(openSegment(member));
            return open.length > SharedDisk.BURST_BYTES && isZeros(open, SharedDisk.BURST_BYTES / 2);
        } catch (IOException | UncheckedIOException | NoSuchElementException betweenSegments) {
            return false;
        }
    }

    /** Not that of the rehearsal, which a member has beside its log just after it starts. */
    private static Path openSegment(Path member) throws IOException {
        return oldest(member.resolve("raft"), "log_inprogress");
    }

    private static byte[] start(FileChannel file) {
        ByteBuffer bytes = ByteBuffer.allocate(SAMPLE_BYTES);
        try {
            file.read(bytes, 0);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        return bytes.array();
    }

    private static boolean isZeros(byte[] bytes, int from) {
        return Arrays.equals(bytes, from, bytes.length, new byte[bytes.length], from, bytes.length);
    }
}
