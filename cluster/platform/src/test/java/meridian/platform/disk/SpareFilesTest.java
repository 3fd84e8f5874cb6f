package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareFilesTest {
    @TempDir
    Path home;

    @Test
    void aRetiredFileIsHandedOutOnce() throws IOException {
        SpareFiles spares = open();
        Path old = file("old");
        spares.retire(old);

        assertThat(old).doesNotExist();
        assertThat(spares.take().orElseThrow()).hasContent("old");
        assertThat(spares.take()).isEmpty();
    }

    @Test
    void sparesOutliveTheProcessAndAreBounded() throws IOException {
        open().retire(file("first"));
        SpareFiles spares = open();
        spares.retire(file("second"));
        Path third = file("third");
        spares.retire(third);

        assertThat(third).doesNotExist();
        assertThat(spares.take().orElseThrow()).hasContent("first");
        assertThat(spares.take().orElseThrow()).hasContent("second");
        assertThat(spares.take()).isEmpty();
    }

    @Test
    void bytesThatABackupLinksToAreNeverHandedOut() throws IOException {
        SpareFiles spares = open();
        Path linkedBefore = file("before");
        Files.createLink(home.resolve("backup-1"), linkedBefore);
        spares.retire(linkedBefore);
        spares.retire(file("after"));
        Files.createLink(home.resolve("backup-2"), open().take().orElseThrow());

        assertThat(spares.take()).isEmpty();
        assertThat(home.resolve("backup-1")).hasContent("before");
        assertThat(home.resolve("backup-2")).hasContent("after");
    }

    @Test
    void aPlacedFileIsNoLongerASpare() throws IOException {
        SpareFiles spares = open();
        spares.retire(file("old"));
        spares.place(spares.take().orElseThrow(), home.resolve("new"));

        assertThat(home.resolve("new")).hasContent("old");
        assertThat(open().take()).isEmpty();
    }

    @Test
    void aDiskThatIsNearlyFullGetsItsSpaceBack() throws IOException {
        SpareFiles spares = new SpareFiles(home.resolve("spare"), 2, () -> 10);
        Path old = file("old");
        spares.retire(old);

        assertThat(old).doesNotExist();
        assertThat(home.resolve("spare")).isEmptyDirectory();
    }

    private SpareFiles open() throws IOException {
        return new SpareFiles(home.resolve("spare"), 2);
    }

    private Path file(String name) throws IOException {
        return Files.writeString(home.resolve(name), name);
    }
}
