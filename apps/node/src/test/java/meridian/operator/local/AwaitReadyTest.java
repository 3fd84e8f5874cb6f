package meridian.operator.local;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import meridian.operator.cluster.Cluster;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitReadyTest {
    /** A node's first answer is slow, so asking each only when those before it are ready adds the delays up. */
    @Test
    void everyNodeIsAskedWhileTheFirstIsStillStarting(@TempDir Path directory) {
        ClusterConfig config =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 2).build();
        List<LiveNode> nodes = new ArrayList<>();
        try {
            config.nodes().forEach(node -> nodes.add(LiveNode.embedded(config, node.name())));
            CountDownLatch lastWasAsked = new CountDownLatch(1);
            nodes.get(0)
                    .admin()
                    .readiness("test", () -> lastWasAsked.getCount() == 0 ? Optional.empty() : Optional.of("starting"));
            nodes.get(1).admin().fact("asked", () -> {
                lastWasAsked.countDown();
                return true;
            });

            assertThatCode(() -> new Cluster(config).awaitReady(config.nodes(), Duration.ofSeconds(30), () -> {}))
                    .doesNotThrowAnyException();
        } finally {
            nodes.forEach(LiveNode::close);
        }
    }
}
