package meridian.operator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.operator.upgrade.Maintenance;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitNoticesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final StringWriter output = new StringWriter();
    private long nowNanos;
    private final WaitNotices notices = new WaitNotices(new PrintWriter(output), () -> nowNanos);

    @Test
    void aShortWaitIsSilentAndALongOneGivesEachReasonOnce() {
        var reasons = List.of("starting", "halted", "halted", "halted", "halted", "replaying")
                .iterator();

        Await.until("west", PATIENCE, notices, () -> {
            nowNanos += WaitNotices.INTERVAL.toNanos() / 2;
            return reasons.hasNext() ? Optional.of(reasons.next()) : Optional.empty();
        });

        assertThat(output.toString().lines())
                .containsExactly("Still waiting for west: halted", "Still waiting for west: replaying");
    }

    @Test
    void aSnapshotSaysWhatKeepsTheSnapshotter(@TempDir Path directory) {
        ClusterConfig config = new ClusterLayout(directory)
                .nodes(NodeRole.MATCHING, 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .build();
        try (LiveNode witness = LiveNode.embedded(config, "matching-1");
                LiveNode snapshotter = LiveNode.embedded(config, "snapshotter-1")) {
            witness.admin().action("snapshot", parameters -> Map.of());
            snapshotter.admin().readiness("test", () -> Optional.of("waiting for room"));
            snapshotter.admin().gauge("snapshot", "", () -> output.toString().contains("for room") ? 7 : 0);
            Cluster cluster = new Cluster(config);
            cluster.awaitReady(List.of(witness.config()), PATIENCE, () -> {});

            new Maintenance(cluster, PATIENCE).takeSnapshot(output::write);

            assertThat(output.toString()).contains("a snapshot", "snapshotter-1: waiting for room");
        }
    }

    @Test
    void aNodeThatStaysUnreadyIsNamedWithItsReason(@TempDir Path directory) {
        ClusterConfig config =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 1).build();
        try (LiveNode node = LiveNode.embedded(config, "relay-1")) {
            node.admin()
                    .readiness(
                            "test",
                            () -> Await.unless(output.toString().contains("an operator"), "waiting for an operator"));

            new Cluster(config).awaitReady(config.nodes(), PATIENCE, () -> {}, output::write);

            assertThat(output.toString()).contains("relay-1: waiting for an operator");
        }
    }
}
