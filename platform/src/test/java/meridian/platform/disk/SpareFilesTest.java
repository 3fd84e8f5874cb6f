package meridian.platform.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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

        assertFalse(Files.exists(old));
        assertEquals("old", Files.readString(spares.take().orElseThrow()));
        assertTrue(spares.take().isEmpty());
    }

    @Test
    void sparesOutliveTheProcessAndAreBounded() throws IOException {
        open().retire(file("first"));
        SpareFiles spares = open();
        spares.retire(file("second"));
        Path third = file("third");
        spares.retire(third);

        assertFalse(Files.exists(third));
        assertEquals("first", Files.readString(spares.take().orElseThrow()));
        assertEquals("second", Files.readString(spares.take().orElseThrow()));
        assertTrue(spares.take().isEmpty());
    }

    @Test
    void bytesThatABackupLinksToAreNeverHandedOut() throws IOException {
        SpareFiles spares = open();
        Path linkedBefore = file("before");
        Files.createLink(home.resolve("backup-1"), linkedBefore);
        spares.retire(linkedBefore);
        spares.retire(file("after"));
        Files.createLink(home.resolve("backup-2"), open().take().orElseThrow());

        assertTrue(spares.take().isEmpty());
        assertEquals("before", Files.readString(home.resolve("backup-1")));
        assertEquals("after", Files.readString(home.resolve("backup-2")));
    }

    private SpareFiles open() throws IOException {
        return new SpareFiles(home.resolve("spare"), 2);
    }

    private Path file(String name) throws IOException {
        return Files.writeString(home.resolve(name), name);
    }
}
