package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.upgrade.RollingUpgrade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class HistoryRollbackTest extends HistoryScene {
    @Test
    void theSnapshotOfARollWaitsForTheHistoryAfterARollback() {
        create(layout());
        form();
        succeed("rollback");
        awaitHistory();

        long snapshot = Long.parseLong(BackupScene.found("sequence (\\d+)", succeed("snapshot --await-history")));

        NodeStatus history = status(HISTORY);
        assertThat(!history.ready() || history.sequence() >= snapshot)
                .as(history.toString())
                .isTrue();
    }

    @Test
    void aHistoryThatMissedTheRollbackPassesItBeforeItGetsTheOlderBuild() {
        create(layout());
        form();
        succeed("snapshot");
        awaitHistory();
        cluster.process(HISTORY).kill();
        succeed("rollback");
        succeed("snapshot");
        // No node of this layout has a spare, so only the history is left for the roll.
        for (var node : cluster.config().nodes()) {
            if (!node.name().equals(HISTORY)) {
                cluster.process(node.name()).stop();
                cluster.start(node.name(), Distribution.previous());
            }
        }
        cluster.awaitReady(
                cluster.config().nodes().stream()
                        .filter(node -> !node.name().equals(HISTORY))
                        .toList(),
                PATIENCE);

        new RollingUpgrade(cluster, Distribution.previous(), line -> {}).run();

        awaitHistory();
        assertThat(status(HISTORY).text("build"))
                .isEqualTo(Distribution.previous().buildId());
    }
}
