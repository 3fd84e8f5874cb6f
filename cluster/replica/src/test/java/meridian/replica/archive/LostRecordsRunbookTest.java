package meridian.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.replica.snapshot.SnapshotStore;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook for records that are lost for good picks files by name, so its command is run on the names that we write. */
class LostRecordsRunbookTest {
    private static final Path RUNBOOK = Path.of("../../docs/runbooks/lost-quorum.md");
    private static final long LOG_END = 9_000;
    private static final long THINNED_AT_SECOND = 1_800_000_000;

    @Test
    void itsCommandTakesOutExactlyTheFilesThatGoBeyondTheLog(@TempDir Path directory) throws Exception {
        SnapshotStore snapshots = new SnapshotStore(Files.createDirectory(directory.resolve("snapshots")));
        Path output = Files.createDirectory(directory.resolve("output"));
        List<Path> within = List.of(
                snapshots.file(800),
                snapshots.file(LOG_END),
                new Chunk(0, 800, 0, THINNED_AT_SECOND).path(output),
                new Chunk(800, LOG_END, 0).path(output));
        List<Path> beyond = List.of(
                snapshots.file(LOG_END + 1),
                new Chunk(800, LOG_END + 1, 0).path(output),
                new Chunk(LOG_END, 10_000, 0, THINNED_AT_SECOND).path(output));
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

    @Test
    void itKeepsEachDirectoryThatTheArchiveCannotMakeAgain(@TempDir Path directory) throws IOException {
        ChunkStore store = new ChunkStore(directory.resolve("output"), 1 << 20);
        store.engines().note(1, 1, 0, 0);
        store.engines().save(THINNED_AT_SECOND, true);
        String[] needed = Stream.of(directory.toFile().list())
                .filter(name -> !name.endsWith("-spare"))
                .map(name -> "`" + name + "/`")
                .toArray(String[]::new);

        assertThat(needed).hasSizeGreaterThan(1);
        assertThat(Files.readAllLines(RUNBOOK))
                .filteredOn(line -> line.contains("each snapshotter its"))
                .singleElement(InstanceOfAssertFactories.STRING)
                .contains(needed);
    }

    private static String command() throws IOException {
        List<String> commands = Files.readAllLines(RUNBOOK).stream()
                .filter(line -> line.contains("xargs -r rm"))
                .toList();
        assertThat(commands).hasSize(1);
        return commands.get(0);
    }
}
