package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and the tools of history, which are wanted when something else has gone wrong. */
class LookingBackTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private LocalCluster cluster;

    @BeforeEach
    void start() {
        start("cluster");
    }

    private void start(String name) {
        ClusterLayout layout = new ClusterLayout(directory.resolve(name))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 2)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void historyIsReadWhileASnapshotterIsDown() {
        cluster.process("risk-2").kill();

        assertThat(Shell.succeed(cluster.directory(), "hashes --replay")).contains("all that answered agree");
        assertThat(Shell.succeed(cluster.directory(), "replay --outputs")).isNotEmpty();
    }

    @Test
    void orWhileItsSnapshotsAreDamaged() throws IOException {
        Shell.succeed(cluster.directory(), "snapshot");
        for (Path file : filesOfNodes()) {
            if (file.getParent().endsWith("risk-1/snapshots") && file.toString().endsWith(".snapshot")) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
        }

        assertThat(Shell.succeed(cluster.directory(), "hashes --replay")).contains("all that answered agree");
    }

    /** Its holder checked its disk at its start, as one would that ran on while the histories parted. */
    @Test
    void orWhileOneOffersASnapshotOfAnotherHistory() throws IOException {
        Shell.succeed(cluster.directory(), "snapshot");
        Path foreign = filesOfNodes().stream()
                .filter(file -> file.toString().endsWith(".snapshot"))
                .max(Comparator.comparing(Path::getFileName))
                .orElseThrow();
        String name = foreign.getFileName().toString();
        long sequence = Long.parseLong(name.replace(".snapshot", ""));
        byte[] bytes = Files.readAllBytes(foreign);
        cluster.close();
        start("second");
        Await.until(
                "the same number",
                PATIENCE,
                () -> Optional.of("not yet")
                        .filter(why -> new Cluster(cluster.config())
                                .statuses(cluster.config().replicas()).stream()
                                        .anyMatch(status -> status.number("certified") <= sequence)));
        for (String holder : List.of("risk-1", "risk-2")) {
            // A node makes this directory only with its first snapshot.
            Path snapshots =
                    cluster.config().node(holder).orElseThrow().directory().resolve("snapshots");
            Files.write(Files.createDirectories(snapshots).resolve(name), bytes);
        }

        assertThat(Shell.succeed(cluster.directory(), "hashes --replay --at " + sequence))
                .contains("all that answered agree");
    }

    @Test
    void hashesDoesNotWaitForAPausedReplica() {
        cluster.process("risk-1").pause();

        assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), () -> Shell.succeed(cluster.directory(), "hashes")))
                .contains("all that answered agree");
    }

    @Test
    void aBackupOfHardLinksStaysAsItWasTaken() throws IOException {
        cluster.stop();
        List<Path> backedUp = filesOfNodes().stream()
                .map(file -> cluster.directory().relativize(file))
                .toList();
        for (Path file : backedUp) {
            Files.createLink(in("links", file), cluster.directory().resolve(file));
            Files.copy(cluster.directory().resolve(file), in("copies", file));
        }

        cluster.config().nodes().forEach(node -> cluster.start(node.name()));
        cluster.awaitReady(PATIENCE);
        Shell.succeed(cluster.directory(), "open-account 20");
        cluster.stop();

        for (Path file : backedUp) {
            assertThat(Files.mismatch(in("links", file), in("copies", file)))
                    .as("where %s has changed", file)
                    .isEqualTo(-1);
        }
    }

    private List<Path> filesOfNodes() throws IOException {
        List<Path> homes =
                cluster.config().nodes().stream().map(NodeConfig::directory).toList();
        try (Stream<Path> files = Files.walk(cluster.directory())) {
            return files.filter(file -> homes.stream().anyMatch(file::startsWith) && Files.isRegularFile(file))
                    .toList();
        }
    }

    private Path in(String backup, Path file) throws IOException {
        Path path = directory.resolve(backup).resolve(file);
        Files.createDirectories(path.getParent());
        return path;
    }
}
