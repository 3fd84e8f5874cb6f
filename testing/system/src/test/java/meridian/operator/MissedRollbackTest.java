package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.local.Directories;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.replica.snapshot.SnapshotStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissedRollbackTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /**
     * At first its archive ends under the newer rules, and so does every snapshot that it would rather start from. The second time it
     * can start where its archive ends, and meets the switch in the stream.
     */
    @Test
    void aSnapshotterThatMissedTheRollbackStartsOnTheOlderBinary(@TempDir Path directory) {
        try (LocalCluster cluster = create(directory)) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            Shell.on(cluster.directory(), "snapshot");
            Await.until("risk-2 to archive", PATIENCE, () -> {
                var status =
                        cluster.cluster().status(cluster.config().node("risk-2").orElseThrow());
                return Await.unless(status.number("archived") > 0, "it has not");
            });
            cluster.process("risk-2").kill();
            assertThat(Shell.on(cluster.directory(), "rollback").output()).contains("switched to rules 1");
            Shell.on(cluster.directory(), "snapshot");

            cluster.start("risk-2", Distribution.previous());

            cluster.awaitReady(PATIENCE);

            long snapshot = Long.parseLong(
                    Shell.succeed(cluster.directory(), "snapshot").replaceAll("\\D", ""));
            Await.until("risk-2 to archive under the older rules", PATIENCE, () -> {
                var status = cluster.cluster().status(cluster.cluster().node("risk-2"));
                return Await.unless(status.number("archived") >= snapshot, "it has not");
            });
            cluster.process("risk-2").kill();
            Await.until("risk-2 to count as dead", PATIENCE, () -> {
                Shell.Result activation = Shell.on(cluster.directory(), "activate 2");
                return Await.unless(activation.status() == 0, activation.output());
            });
            Shell.succeed(cluster.directory(), "rollback");
            Shell.succeed(cluster.directory(), "snapshot");

            cluster.start("risk-2", Distribution.previous());

            cluster.awaitReady(PATIENCE);
            assertThat(cluster.cluster()
                            .status(cluster.cluster().node("risk-2"))
                            .json()
                            .path("events")
                            .toString())
                    .contains("looking for a snapshot from after a rollback");
        }
    }

    @Test
    @Timeout(600)
    void aWitnessWhoseReserveHasTheNewerRulesWaitsForTheSnapshotters(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = create(directory)) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            long reserve = Long.parseLong(
                    Shell.succeed(cluster.directory(), "snapshot").replaceAll("\\D", ""));
            Await.until(
                    "risk-1 to hold it",
                    PATIENCE,
                    () -> Await.unless(Files.exists(snapshot(cluster, "risk-1", reserve)), "it does not"));
            byte[] underNewerRules = Files.readAllBytes(snapshot(cluster, "risk-1", reserve));
            Shell.succeed(cluster.directory(), "rollback");
            Shell.succeed(cluster.directory(), "snapshot");
            Stream.of("matching-1", "risk-1", "risk-2")
                    .forEach(name -> cluster.process(name).kill());
            Path snapshots = snapshot(cluster, "matching-1", reserve).getParent();
            Directories.delete(snapshots); // It may just have copied the one from after the rollback.
            Files.createDirectories(snapshots);
            Files.write(snapshot(cluster, "matching-1", reserve), underNewerRules);

            cluster.start("matching-1", Distribution.previous());
            while (!Files.readString(cluster.process("matching-1").log()).contains("needs rules version 2")) {
                Await.pause(Duration.ofMillis(100));
            }
            Stream.of("risk-1", "risk-2").forEach(cluster::start);

            cluster.awaitReady(PATIENCE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOlderBinaryStartsEvenIfBothSnapshottersHaveLostTheirDisks(
            boolean reserveHasTheNewerRules, @TempDir Path directory) {
        try (LocalCluster cluster = create(directory)) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            if (reserveHasTheNewerRules) {
                Shell.succeed(cluster.directory(), "snapshot");
                Await.until("the witness to copy it", PATIENCE, () -> {
                    var status = cluster.cluster().status(cluster.cluster().node("matching-1"));
                    return Await.unless(status.number("snapshot_held") > 0, "it has not");
                });
            }
            Shell.succeed(cluster.directory(), "rollback");
            Shell.succeed(cluster.directory(), "snapshot");
            List<String> snapshotters = List.of("risk-1", "risk-2");
            for (String name : snapshotters) {
                cluster.process(name).kill();
                Directories.delete(cluster.cluster().node(name).directory());
            }

            snapshotters.forEach(name -> cluster.start(name, Distribution.previous()));

            Await.until(
                    "them to be ready, or one to halt",
                    PATIENCE,
                    () -> Await.unless(
                            snapshotters.stream()
                                            .anyMatch(name ->
                                                    !cluster.process(name).isAlive())
                                    || snapshotters.stream()
                                            .allMatch(name -> cluster.cluster()
                                                    .status(cluster.cluster().node(name))
                                                    .ready()),
                            "neither"));
            assertThat(snapshotters).allMatch(name -> cluster.process(name).isAlive());
        }
    }

    private static Path snapshot(LocalCluster cluster, String replica, long sequence) {
        return new SnapshotStore(cluster.cluster().node(replica).directory().resolve("snapshots")).file(sequence);
    }

    private static LocalCluster create(Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 2)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        return LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
    }
}
