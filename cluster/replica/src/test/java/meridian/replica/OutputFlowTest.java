package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.replica.host.RoleHost;
import meridian.replica.host.RoleLine;
import meridian.replica.snapshot.SavedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread plays the core's and the replica's. The role's thread opens the role, and then never runs again. */
class OutputFlowTest {
    private static final int RECORDS = 300_000;

    private Follower follower;
    private OutputFlow flow;
    private long nowNanos;

    @Test
    void aPauseOfTheWholeProcessIsNotHeldAgainstARoleButItsOwnLatenessIs(@TempDir Path directory) throws Exception {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .set(Setting.RECENT_OUTPUT_MB, 8)
                .build();
        try (LiveNode node = LiveNode.embedded(cluster, "matching-1");
                Network network = node.newNetwork();
                RoleHost host = new RoleHost(node, NodeRole.GATEWAY, new IdleRole(), network, () -> {})) {
            CoreOutput output = new CoreOutput(8 << 20, false);
            follower = new Follower(SavedState.empty(output), 1, new Orders(RECORDS), output, proposer -> false);
            follower.standing().setLive(true);
            RoleLine line = host.attach(follower.standing());
            host.doWork(0);
            output.connect(List.of(line.ring()), null);
            flow = new OutputFlow(follower.publishing(), output, List.of(line), () -> {});
            long heldAt = runUntilHeldBack();
            assertThat(heldAt).isLessThan(RECORDS);

            nowNanos += MILLISECONDS.toNanos(1_000);

            assertThat(runUntilHeldBack()).isEqualTo(heldAt);
            assertThat(line.ring().lostThrough()).isZero();

            for (int millis = 0; millis < 250; millis++) {
                nowNanos += MILLISECONDS.toNanos(1);
                runUntilHeldBack();
            }

            assertThat(follower.applied()).isEqualTo(RECORDS);
            assertThat(line.isServing()).isFalse();
        }
    }

    private long runUntilHeldBack() {
        for (long before = -1; before != follower.applied(); ) {
            before = follower.applied();
            follower.decide(nowNanos);
            flow.poll(nowNanos, false);
        }
        return follower.applied();
    }

    private static final class IdleRole implements RoleFactory, Role {
        @Override
        public Set<Channel> channels() {
            return Set.of(Channel.RESPONSE);
        }

        @Override
        public Role open(ReplicaContext replica) {
            return this;
        }

        @Override
        public int poll(long nowNanos) {
            return 0;
        }

        @Override
        public void close() {}
    }
}
