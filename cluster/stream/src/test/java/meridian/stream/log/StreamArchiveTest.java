package meridian.stream.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.protocol.RecordKind;
import meridian.stream.Disks;
import meridian.stream.History;
import meridian.stream.block.BlockBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamArchiveTest {
    private static final long SEGMENT_BYTES = 1 << 20;

    @TempDir
    Path home;

    private long nowNanos;

    @Test
    void aLogThatStartsEmptyAndSkipsAheadLeavesTheArchiveAsItWas() {
        long archived = archiveSome();

        try (StreamLog log = open("second")) {
            log.restartAfter(150_000, 77);
            letTimePass(log);
        }

        assertThat(replayArchive()).isEqualTo(archived);
    }

    @Test
    void aShorterCopyOfASegmentDoesNotReplaceTheLonger() {
        long archived = archiveSome();

        try (StreamLog log = open("second")) {
            History.extend(log, 1_000, 70_000);
            log.force();
            log.restartAfter(150_000, 77);
            letTimePass(log);
        }

        assertThat(replayArchive()).isEqualTo(archived);
    }

    @Test
    void aLongerCopyOfASegmentCompletesTheShorter() {
        try (StreamLog log = open("second")) {
            History.extend(log, 1_000, 70_000);
            log.force();
            log.restartAfter(150_000, 77);
            letTimePass(log);
        }
        assertThat(replayArchive()).isEqualTo(1_000);

        long archived = archiveSome();

        assertThat(replayArchive()).isEqualTo(archived);
    }

    @Test
    void anotherHistoryIsKeptBesideTheFirst() {
        long archived = archiveSome();

        try (StreamLog log = open("second")) {
            log.append(new BlockBuilder()
                    .begin(1, log.lastDigest())
                    .add(RecordKind.TICK, 0, null, 0, 0)
                    .finish(1, 0));
            log.force();
            log.restartAfter(150_000, 77);
            letTimePass(log);
        }

        assertThat(replayArchive()).isEqualTo(archived);
        assertThat(archive().resolve("0000000000000000001.stream.aside-1")).exists();
    }

    @Test
    void theArchiveCanBeMovedAwayWhileTheLogIsInUse() throws IOException {
        try (StreamLog log = open("first")) {
            Files.move(archive(), home.resolve("elsewhere"));

            History.extend(log, 200_000, 70_000);
            letTimePass(log);

            assertThat(replayArchive()).isEqualTo(log.oldestSequence() - 1).isPositive();
        }
    }

    @Test
    void segmentsWaitWhileTheArchiveWillNotTakeThem() throws IOException {
        try (StreamLog log = open("first")) {
            Files.delete(archive());
            Files.writeString(archive(), "not a directory");

            History.extend(log, 200_000, 70_000);
            letTimePass(log);
            assertThat(Disks.segmentsIn(log.directory().resolve("unarchived"))).isNotEmpty();
            Files.delete(archive());
            letTimePass(log);

            assertThat(replayArchive()).isEqualTo(log.oldestSequence() - 1).isPositive();
        }
    }

    /** Returns the last number archived. */
    private long archiveSome() {
        try (StreamLog log = open("first")) {
            History.extend(log, 200_000, 70_000);
            letTimePass(log);
            return log.oldestSequence() - 1;
        }
    }

    private void letTimePass(StreamLog log) {
        nowNanos += TimeUnit.SECONDS.toNanos(10);
        log.upkeep(nowNanos);
    }

    private long replayArchive() {
        return SegmentReader.replay(archive(), 1, Long.MAX_VALUE, new History.Checker(1));
    }

    private Path archive() {
        return home.resolve("archive");
    }

    private StreamLog open(String name) {
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(SEGMENT_BYTES)));
        return new StreamLog(home.resolve(name), SEGMENT_BYTES, 2, archive(), ring, Runnable::run);
    }
}
