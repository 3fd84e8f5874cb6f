package meridian.operator.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    @TempDir
    Path release;

    @Test
    void itIsUsedOnlyIfNoJarHasBeenReplacedSince() throws IOException {
        Path jar =
                Files.createFile(Files.createDirectory(release.resolve("lib")).resolve("meridian.jar"));
        ClassArchive archive = new ClassArchive(Distribution.at(release));
        assertThat(archive.flags()).isEmpty();

        Path file = Files.createFile(release.resolve("sequencer.aot"));
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(1)));
        assertThat(archive.flags()).containsExactly("-XX:AOTCache=" + file);

        // As when an older release is unpacked over this one, a minute after the archive was made.
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(60)));
        Files.setLastModifiedTime(jar, FileTime.from(Instant.EPOCH));
        assertThat(archive.flags()).isEmpty();
    }
}
