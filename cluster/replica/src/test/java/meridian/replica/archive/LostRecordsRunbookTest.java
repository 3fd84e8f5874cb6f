package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.replica.snapshot.SnapshotStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook for records that are lost for good picks files by name, so its command is run on the names that we write. */
class LostRecordsRunbookTest {
    private static final Path RUNBOOK = Path.of("../../docs/runbooks/lost-quorum.md");
    private static final long LOG_END = 9_000;

    @Test
    void itsCommandTakesOutExactlyTheFilesThatGoBeyondTheLog(@TempDir Path directory) throws Exception {
        SnapshotStore snapshots = new SnapshotStore(Files.createDirectory(directory.resolve("snapshots")));
        Path output = Files.createDirectory(directory.resolve("output"));
        List<Path> within = List.of(
                snapshots.file(800),
                snapshots.file(LOG_END),
                new Chunk(0, 800, 86_400, 1_000).path(output),
                new Chunk(800, LOG_END, 86_400, 1_000).path(output));
        List<Path> beyond = List.of(
                snapshots.file(LOG_END + 1),
                new Chunk(800, LOG_END + 1, 86_400, 1_000).path(output),
                new Chunk(LOG_END, 10_000, 86_400, 1_000).path(output));
        for (Path file : Stream.concat(within.stream(), beyond.stream()).toList()) {
            Files.createFile(file);
        }

        Process shell = new ProcessBuilder("sh", "-c", "S=" + LOG_END + "; " + command())
                .directory(directory.toFile())
                .start();

        assertThat(shell.waitFor()).isZero();
        assertThat(within).allMatch(Files::exists);
        assertThat(beyond).noneMatch(Files::exists);
    }

    private static String command() throws IOException {
        List<String> commands = Files.readAllLines(RUNBOOK).stream()
                .filter(line -> line.contains("xargs -r rm"))
                .toList();
        assertThat(commands).hasSize(1);
        return commands.get(0);
    }
}
