package meridian.replica.archive;

import static meridian.protocol.Channel.FEED;
import static meridian.protocol.Channel.RESPONSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.ArchiveReadEncoder;
import meridian.protocol.links.ArchiveReplyDecoder;
import meridian.replica.archive.SimulatedArchives.Reading;
import meridian.replica.peer.OutputKind;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveFaultTest {
    private static final int TRADER = 1;
    private static final int OTHER = 2;
    private static final long A_QUARTER_HOUR_MILLIS = 15 * 60_000;

    private SimulatedArchives venue;

    @BeforeEach
    void start(@TempDir Path directory) {
        venue = new SimulatedArchives(new ClusterLayout(directory));
    }

    @Test
    void aMessageDamagedInMemoryIsNeverArchivedAndFencesItsReplica() throws Exception {
        venue.produce(RESPONSE, TRADER, 100);
        long[][] batch =
                (long[][]) field(field(field(venue.snapshotters[0].writer, "privateOutput"), "filling"), "slabs");
        batch[0][6] ^= 0x10;
        venue.cut();
        venue.kill(1);

        assertThat(venue.read(RESPONSE, TRADER, 1, 100).wrong).isEmpty();
        assertThat(venue.snapshotters[0].fencedFor).isNotNull();
        assertThat(venue.snapshotters[1].fencedFor).isNull();
    }

    @Test
    void anAnswerDamagedOnItsWayIsNotPassedOn() {
        venue.produce(RESPONSE, TRADER, 100);
        venue.cut();
        venue.onAnswer = frame -> {
            if (frame.length > 1_000) {
                frame[frame.length - 1] ^= 0x10;
                venue.onAnswer = sound -> sound;
            }
            return frame;
        };

        venue.expectMessages(RESPONSE, TRADER, 1, 100);
    }

    @Test
    void aQuestionDamagedOnItsWayBringsNobodyElsesMessages() {
        venue.produce(RESPONSE, TRADER, 100);
        venue.produce(RESPONSE, TRADER ^ 2, 100);
        venue.cut();

        for (int at = 0; at < LinkMessages.HEADER_BYTES + ArchiveReadEncoder.BLOCK_LENGTH; at++) {
            int damaged = at;
            venue.onQuestion = frame -> {
                frame[damaged] ^= 2;
                venue.onQuestion = sound -> sound;
                return frame;
            };
            venue.expectMessages(RESPONSE, TRADER, 1, 100);
            venue.runMillis(500);
        }
    }

    @Test
    void nothingIsGoneWhileASnapshotterThatMayHaveItIsAway() {
        venue.produce(RESPONSE, TRADER, 100);
        venue.cut();
        venue.kill(0);
        venue.kill(1);
        venue.runMillis(A_QUARTER_HOUR_MILLIS);

        Reading reading = venue.read(RESPONSE, TRADER, 1, 100);

        assertThat(reading.oldestRetained).isZero();
        venue.start(1);
        venue.runMillis(2_000);
        venue.expectMessages(RESPONSE, TRADER, 1, 100);
    }

    @Test
    void norWhileAReplayCanStillMakeIt() throws IOException {
        for (int chunk = 0; chunk < 3; chunk++) {
            venue.produce(RESPONSE, TRADER, 100);
            venue.cut();
        }
        for (var snapshotter : venue.snapshotters) {
            Files.delete(snapshotter.files().get(1));
        }

        venue.read(RESPONSE, TRADER, 150, 1); // This one finds that the files are missing.
        assertThat(venue.read(RESPONSE, TRADER, 150, 1).oldestRetained).isZero();
        venue.runningSeconds = venue.retentionSeconds + 1;
        venue.runMillis(500);
        for (var snapshotter : venue.snapshotters) {
            assertThat(snapshotter.archive.files().needsHistoryAfter()).isEqualTo(100);
            ((ChunkStores) snapshotter.archive.files()).of(OutputKind.PRIVATE).replayableAfter(200);
        }
        assertThat(venue.read(RESPONSE, TRADER, 150, 1).oldestRetained).isEqualTo(201);
    }

    @Test
    void aClientThatWaitsForAGapDoesNotCutTheArchiveIntoShreds() throws IOException {
        for (int chunk = 0; chunk < 3; chunk++) {
            venue.produce(RESPONSE, TRADER, 100);
            venue.cut();
        }
        venue.kill(1);
        Files.delete(venue.snapshotters[0].files().get(1));

        for (int attempt = 0; attempt < 10; attempt++) {
            venue.produce(RESPONSE, OTHER, 1);
            venue.read(RESPONSE, TRADER, 150, 1);
            venue.runMillis(500);
        }

        assertThat(venue.snapshotters[0].files()).hasSize(2);
    }

    @Test
    void aSoundPageBehindADamagedOneIsNotGone() throws IOException {
        venue.produce(RESPONSE, TRADER, 5_000);
        venue.cut();
        SimulatedArchives.flipBit(venue.snapshotters[0].files().get(0), 0.01);
        SimulatedArchives.flipBit(venue.snapshotters[1].files().get(0), 0.01);

        venue.expectMessages(RESPONSE, TRADER, 2_000, 5_000);
    }

    /** Were one of them opened, it would be found damaged. */
    @Test
    void aSearchDoesNotOpenTheChunksOfALongAbsence() throws IOException {
        venue.produce(RESPONSE, TRADER, 10);
        for (int chunk = 0; chunk < 400; chunk++) {
            venue.produce(RESPONSE, OTHER, 1);
            venue.snapshotters[0].writer.cut(venue.head);
        }
        venue.kill(1);
        venue.runMillis(20_000);
        List<Path> files = venue.snapshotters[0].files();
        assertThat(files).hasSize(400);
        for (Path file : files.subList(200, 400)) {
            Files.delete(file);
        }

        venue.expectMessages(RESPONSE, TRADER, 1, 10);
        assertThat(venue.snapshotters[0].gauge("archive_unmended")).isZero();
    }

    @Test
    void aSearchIsWaitedForWhileItGetsOn() {
        venue.produce(RESPONSE, TRADER, 10);
        venue.cut();
        venue.kill(1);
        venue.runMillis(500);
        long[] opened = {0};
        venue.onAnswer = frame -> isHeartbeat(frame) ? heartbeat(++opened[0]) : frame;
        int[] questions = {0};
        venue.onQuestion = frame -> {
            questions[0]++;
            return frame;
        };
        venue.snapshotters[0].node.process().slowDisk(TimeUnit.SECONDS.toNanos(20));
        long beganNanos = venue.scheduler.nanoTime();

        for (int read = 0; read < 10; read++) {
            assertThat(venue.read(RESPONSE, TRADER, 1, 10).next).isEqualTo(11);
        }

        assertThat(venue.scheduler.nanoTime() - beganNanos).isGreaterThan(TimeUnit.SECONDS.toNanos(30));
        assertThat(questions[0]).isEqualTo(10);
    }

    @Test
    void aChunkThatNobodyReadsIsMendedBeforeTheOtherCopyIsLost() throws IOException {
        venue.produce(RESPONSE, TRADER, 2_000);
        venue.snapshotters[1].writer.cut(venue.head); // So that the two cut their chunks in different places.
        for (int chunk = 0; chunk < 4; chunk++) {
            venue.produce(RESPONSE, TRADER, 2_000);
            venue.produce(FEED, TRADER, 100);
            venue.cut();
        }
        List<Path> files = venue.snapshotters[0].files();
        SimulatedArchives.flipBit(files.get(0), 0.5);
        Files.delete(files.get(1));
        SimulatedArchives.flipBit(files.get(3), 0.999_999);

        venue.runMillis(A_QUARTER_HOUR_MILLIS);
        venue.kill(1);

        venue.expectMessages(RESPONSE, TRADER, 1, 10_000);
        for (Path file : venue.snapshotters[0].files()) {
            new ChunkReader().verify(file);
        }
    }

    private static boolean isHeartbeat(byte[] frame) {
        LinkMessages messages = new LinkMessages();
        return messages.read(new UnsafeBuffer(frame), 0, frame.length) == ArchiveReplyDecoder.TEMPLATE_ID
                && messages.as(new ArchiveReplyDecoder()).kind() == ArchiveAnswer.HEARTBEAT;
    }

    private static byte[] heartbeat(long chunksOpened) {
        try {
            var answer = new ArchiveAnswer(ArchiveAnswer.HEARTBEAT, chunksOpened, ArchiveAnswer.NO_QUESTION);
            byte[] frame = ((ExpandableArrayBuffer) field(answer, "frame")).byteArray();
            return Arrays.copyOf(frame, ArchiveAnswer.HEADER_BYTES);
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
