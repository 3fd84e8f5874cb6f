package meridian.stream.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.stream.History;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What a peer sends for the archive is believed only as far as the digests go. */
class ArchiveRebuildTest {
    private static final int SEGMENT_BYTES = 1 << 20;

    @TempDir
    private Path archive;

    private long second;
    private byte[] blocks;

    @BeforeEach
    void writeSegments() throws IOException {
        BlockRing ring = new BlockRing(ByteBuffer.allocateDirect(BlockRing.bytesFor(SEGMENT_BYTES)));
        try (StreamLog log = new StreamLog(archive, SEGMENT_BYTES, 0, null, ring, Runnable::run)) {
            History.extend(log, 50_000, 1);
            log.force();
        }
        second = Segment.list(archive).higher(1L);
        byte[] file = Files.readAllBytes(Segment.path(archive, 1));
        blocks = Arrays.copyOfRange(file, Segment.HEADER_BYTES, file.length);
    }

    @Test
    void aDamagedBlockEndsWhatIsTaken() throws IOException {
        blocks[blocks.length / 2] ^= 0x10;
        try (var rebuild = new ArchiveRebuild(archive, 1, second, 4 * SEGMENT_BYTES)) {
            assertThat(rebuild.add(blocks)).isTrue();
            assertThat(rebuild.isComplete()).isFalse();
            assertThat(rebuild.add(blocks)).as("blocks out of turn").isFalse();
        }
    }

    @Test
    void aCopyThatTheNextFileDoesNotVouchForIsRefused() throws IOException {
        new Segment(second, 42).create(Segment.path(archive, second)).close();
        try (var rebuild = new ArchiveRebuild(archive, 1, second, 4 * SEGMENT_BYTES)) {
            rebuild.add(blocks);
            assertThat(rebuild.isComplete()).isTrue();
            assertThatCode(rebuild::install).hasMessageContaining("another history");
        }
    }

    /** The start of a process's memory answers a read as a bad sector does, with an input/output error. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFileThatCannotBeReadIsReplacedToo() throws IOException {
        Path first = Segment.path(archive, 1);
        Files.delete(first);
        Files.createSymbolicLink(first, Path.of("/proc/self/mem"));

        try (var rebuild = new ArchiveRebuild(archive, 1, second, 4 * SEGMENT_BYTES)) {
            rebuild.add(blocks);
            assertThatCode(rebuild::install).doesNotThrowAnyException();
        }

        assertThat(SegmentReader.replay(archive, 1, second, (sequence, time, kind, writer, bytes, at, length) -> {}))
                .isEqualTo(second);
    }

    @Test
    void aLongHoleIsNotFilled() throws IOException {
        try (var rebuild = new ArchiveRebuild(archive, 1, second, SEGMENT_BYTES / 4)) {
            assertThatCode(() -> rebuild.add(blocks)).hasMessageContaining("too much is missing");
        }
    }
}
