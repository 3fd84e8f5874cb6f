package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.operator.upgrade.Maintenance;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class FailedSnapshotTest extends HistoryScene {
    @Test
    void theOtherSnapshotterSavesWhenTheOneWhoseTurnItWasCannot() throws IOException {
        create(new ClusterLayout(home)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 2));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        Maintenance maintenance = new Maintenance(cluster.cluster(), Duration.ofMinutes(1));

        // Either may take the turn, and one may always be the quicker.
        for (int round = 0; !hasFailed("risk-1") && !hasFailed("risk-2"); round++) {
            String victim = "risk-" + (1 + round / 2 % 2);
            Path snapshots = cluster.cluster().node(victim).directory().resolve("snapshots");
            Path aside = snapshots.resolveSibling("aside");
            cluster.process(victim).pause();
            Files.move(Files.createDirectories(snapshots), aside);
            Files.createFile(snapshots);
            cluster.process(victim).resume();
            cluster.awaitReady(PATIENCE);
            long before = status("matching-1").sequence();

            assertThat(maintenance.takeSnapshot()).isGreaterThan(before);

            IoUtil.delete(aside.toFile(), false);
            Files.delete(snapshots);
            Files.createDirectories(snapshots);
        }
    }

    @Test
    void anotherSavesWhenTheWriterDies() {
        create(new ClusterLayout(home)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.SNAPSHOTTER), 1)
                .nodes(Set.of(NodeRole.RISK, NodeRole.SNAPSHOTTER), 1));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        Maintenance maintenance = new Maintenance(cluster.cluster(), PATIENCE);
        long first = maintenance.takeSnapshot();
        cluster.awaitReady(PATIENCE);
        cluster.process("risk-1").pause(); // The writer waits for its answer, and so has not begun when it dies.
        AtomicBoolean died = new AtomicBoolean();

        long second = maintenance.takeSnapshot(awaited -> {
            if (!died.getAndSet(true)) {
                cluster.process("matching-1").kill();
                cluster.process("risk-1").resume();
            } else if (!cluster.process("matching-1").isAlive()) {
                cluster.start("matching-1");
            }
        });

        assertThat(second).isGreaterThan(first);
    }

    private boolean hasFailed(String snapshotter) {
        return status(snapshotter).json().path("events").toString().contains("snapshot_failed");
    }
}
