package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrashTest {
    private static final int BYTES = 3 * Trash.STEP_BYTES + 1;

    @TempDir
    Path directory;

    @Test
    void aLinkedBackupStaysWhole() throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[BYTES]);
        Path backup = Files.createLink(directory.resolve("backup"), file);

        assertThat(new Trash(directory.resolve("trash"), Runnable::run).take(file))
                .isTrue();

        assertThat(file).doesNotExist();
        assertThat(backup).hasSize(BYTES);
        assertThat(directory.resolve("trash")).isEmptyDirectory();
    }

    /** A full disk can refuse a truncation, just when the space is needed. An interrupt makes it fail here. */
    @Test
    void aFileThatCannotBeShrunkIsDeletedAtOnce() throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[BYTES]);
        Trash trash = new Trash(directory.resolve("trash"), task -> {
            Thread.currentThread().interrupt();
            task.run();
            Thread.interrupted();
        });

        assertThat(trash.take(file)).isTrue();

        assertThat(directory.resolve("trash")).isEmptyDirectory();
    }

    @Test
    void whatAKilledProcessLeftIsShrunkAndDeletedByTheNext() throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[BYTES]);
        try (FileChannel witness = FileChannel.open(file)) {
            new Trash(directory.resolve("trash"), never -> {}).take(file);
            assertThat(file).doesNotExist();
            assertThat(witness.size()).isEqualTo(BYTES);

            new Trash(directory.resolve("trash"), Runnable::run);

            assertThat(witness.size()).isZero();
        }
        assertThat(directory.resolve("trash")).isEmptyDirectory();
    }
}
