package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No command deletes what it was not asked to. */
class EraseTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    private Path home;

    private Path original;
    private LocalCluster cluster;

    @BeforeEach
    void makeACluster() throws IOException {
        original = home.resolve("original");
        cluster = LocalCluster.create(
                new ClusterLayout(original).nodes(NodeRole.SEQUENCER, 1), node -> Launch.supervised());
        Files.createDirectories(original.resolve("run"));
        Files.createDirectories(original.resolve("sequencer-1"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void erasingACopyLeavesTheOriginal() throws IOException {
        Path copy = copy();

        Shell.succeed(copy, "down --erase");

        assertThat(original.resolve("sequencer-1")).exists();
        assertThat(copy).doesNotExist();
    }

    @Test
    void aDirectoryElsewhereIsNotErased() throws IOException {
        Path file = copy().resolve(LocalCluster.CLUSTER_FILE);
        Files.writeString(
                file, Files.readString(file).replaceAll("directory = .*", "directory = \"../original/sequencer-1\""));

        assertThat(Shell.on(file, "down --erase").output()).contains("nothing was erased");
        assertThat(original.resolve("sequencer-1")).exists();
    }

    @Test
    void anotherFileInTheDirectoryDoesNotNameTheCluster() throws IOException {
        Path other = Files.copy(cluster.clusterFile(), original.resolve("staging.toml"));

        assertThat(Shell.on(other, "down --erase").status()).isNotZero();
        assertThat(original.resolve("sequencer-1")).exists();
    }

    @Test
    void aNewClusterIsNotMadeOverAnOldOnesFiles() throws IOException {
        Path history = Files.writeString(original.resolve("sequencer-1").resolve("history"), "a deposit");
        String passwords = Files.readString(cluster.passwords().file());
        Files.move(cluster.clusterFile(), original.resolve("cluster.toml.old"));

        Shell.Result up = Shell.on(original, "up --base-port 0");

        assertThat(history).hasContent("a deposit");
        assertThat(cluster.passwords().file()).hasContent(passwords);
        assertThat(up.output()).contains("is already there");
    }

    /** With no risk replica, the example venue gets as far as its deposits. */
    @Test
    void aFirstUpThatFailsKeepsWhatWasConfirmed() {
        Path fresh = home.resolve("fresh");
        try {
            Shell.Result up =
                    Shell.on(fresh, "up --base-port 0 --nodes sequencer=1,relay=1,matching=1,frontend=1,risk=0");

            assertThat(up.status()).as(up.output()).isNotZero();
            assertThat(fresh.resolve("sequencer-1")).as(up.output()).isNotEmptyDirectory();
            assertThat(Shell.run(
                                    "replay",
                                    "--files",
                                    fresh.resolve("sequencer-1/stream").toString())
                            .output())
                    .contains("Deposit");
            assertThat(up.output()).contains("down --erase");
        } finally {
            Shell.on(fresh, "down --erase");
        }
        assertThat(fresh).doesNotExist();
    }

    @Test
    void aRunningClusterIsFoundThroughALink() throws IOException {
        start();
        Path link = Files.createSymbolicLink(home.resolve("link"), original);

        assertThat(Shell.succeed(link, "down")).contains("Stopped 1 nodes");
        Await.until(
                "the node's exit",
                PATIENCE,
                () -> Await.unless(cluster.running().isEmpty(), "it runs"));
    }

    @Test
    void aClusterThatWasMovedWhileItRunsIsNotErased() throws IOException {
        start();
        Path moved = Files.move(original, home.resolve("moved"));

        Shell.Result down = Shell.on(moved, "down --erase");

        assertThat(moved.resolve("sequencer-1")).isNotEmptyDirectory();
        assertThat(down.status()).isNotZero();
        assertThat(down.output()).contains("sequencer-1 is still running");
    }

    private void start() {
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
    }

    private Path copy() throws IOException {
        Path copy = home.resolve("copy");
        try (Stream<Path> tree = Files.walk(original)) {
            for (Path path : tree.toList()) {
                Files.copy(path, copy.resolve(original.relativize(path)));
            }
        }
        return copy;
    }
}
