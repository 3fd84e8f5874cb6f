package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedMarkTest {
    @TempDir
    Path directory;

    @Test
    void everyAdvanceIsForcedToTheDisk() throws IOException {
        Path events = directory.resolve("events.jfr");
        try (SyncedMark mark = new SyncedMark(file(), false);
                Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            mark.set(1);
            mark.set(2);
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> event.hasField("path") && file().toString().equals(event.getString("path")))
                .hasSize(2);
    }

    @Test
    void aCrashBetweenTheFirstEntryAndItsMarkIsNoLoss() throws IOException {
        set(-1);

        assertThat(indexBesideALog()).isEqualTo(-1);
    }

    @Test
    void theShorterFileOfEarlierReleasesIsRead() throws IOException {
        set(7);
        Files.write(file(), Arrays.copyOf(Files.readAllBytes(file()), Long.BYTES));

        assertThat(indexBesideALog()).isEqualTo(7);
    }

    @Test
    void oneThatIsGoneClaimsEverythingAtEveryStart() throws IOException {
        assertThat(indexBesideALog()).isEqualTo(Long.MAX_VALUE);
        assertThat(indexBesideALog()).isEqualTo(Long.MAX_VALUE);
    }

    private void set(long index) throws IOException {
        try (SyncedMark mark = new SyncedMark(file(), false)) {
            mark.set(index);
        }
    }

    private long indexBesideALog() throws IOException {
        try (SyncedMark mark = new SyncedMark(file(), true)) {
            return mark.index();
        }
    }

    private Path file() {
        return directory.resolve("raft-synced");
    }
}
