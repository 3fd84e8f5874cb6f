package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import meridian.platform.disk.SharedDisk;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFileTest {
    private static final int SEGMENT_BYTES = 700_000;

    /** Zeros after the last entry are how a torn write is told from damage, so they must be there after every write. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300_000, 2_000_000})
    void theFileIsAlwaysWhatWasWrittenAndThenZeros(int staleBytes, @TempDir Path directory) throws IOException {
        Random random = new Random(staleBytes);
        Path path = Files.write(directory.resolve("spare"), randomBytes(random, staleBytes));
        ByteArrayOutputStream written = new ByteArrayOutputStream();
        written.write(SegmentScan.HEADER);

        try (SegmentFile segment = SegmentFile.blank(path, SEGMENT_BYTES)) {
            assertHolds(path, written);
            for (int length : new int[] {1, 4087, 4096, 9000, 3, 262_144, 100, 300_000, 5, 200_000, 7}) {
                byte[] bytes = randomBytes(random, length);
                segment.append(bytes, 0, length);
                segment.force();
                written.write(bytes);
                assertThat(segment.position()).isEqualTo(written.size());
                assertHolds(path, written);
            }
        }
    }

    private static void assertHolds(Path path, ByteArrayOutputStream written) throws IOException {
        byte[] file = Files.readAllBytes(path);
        // Once it has outgrown its blank, it is given zeros a burst at a time.
        int mostZerosAhead = written.size() <= SEGMENT_BYTES ? 4095 : SharedDisk.BURST_BYTES - 1;
        assertThat(file.length - Math.max(SEGMENT_BYTES, written.size())).isBetween(0, mostZerosAhead);
        assertThat(Arrays.mismatch(file, Arrays.copyOf(written.toByteArray(), file.length)))
                .isEqualTo(-1);
    }

    private static byte[] randomBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
