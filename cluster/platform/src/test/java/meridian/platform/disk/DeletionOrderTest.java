package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletionOrderTest {
    /** Otherwise a power cut could bring the name back, on a file that is cut short. */
    @Test
    void aFilesNameIsDurablyGoneBeforeItShrinks(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("large"), new byte[3 << 20]);
        Path recorded = directory.resolve("forces.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            SharedDisk.delete(file);
            recording.dump(recorded);
        }

        assertThat(RecordingFile.readAllEvents(recorded).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(force -> force.getString("path"))
                        .filter(path -> path != null && path.startsWith(directory.toString())))
                .startsWith(directory.toString(), file.toString());
    }
}
