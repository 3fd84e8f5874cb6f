package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedDiskTest {
    @Test
    void deletingAFileLeavesALinkedBackupWhole(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("file"), new byte[3 << 20]);
        Path backup = Files.createLink(directory.resolve("backup"), file);

        SharedDisk.delete(file);
        assertThat(backup).hasSize(3 << 20);

        SharedDisk.delete(backup);
        SharedDisk.delete(backup);
        assertThat(directory).isEmptyDirectory();
    }
}
