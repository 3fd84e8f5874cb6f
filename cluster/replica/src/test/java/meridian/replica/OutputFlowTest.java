package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.replica.host.RoleHost;
import meridian.replica.host.RoleLine;
import meridian.replica.snapshot.SavedState;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test's thread plays the core's and the replica's. The role's thread opens the role, and then misses a burst of more than two ringfuls. */
class OutputFlowTest {
    private static final int RECORDS = 300_000;

    private final CountingRole role = new CountingRole();
    private Follower follower;
    private OutputFlow flow;

    @ParameterizedTest
    @ValueSource(ints = {200, 1_000, 1_999})
    void aLateRoleNeitherHoldsTheCoreBackNorLosesAnything(int lateMillis, @TempDir Path directory) throws Exception {
        afterABurst(directory, RECORDS, (host, line) -> {
            assertThat(line.ring().overflows()).isTrue();
            follower.standing().onCertified(RECORDS, true);
            for (int cycle = 0; cycle < 1_000; cycle++) {
                host.doWork(MILLISECONDS.toNanos(lateMillis));
                flow.poll(false);
            }
            assertThat(role.openings).isOne();
            assertThat(role.lastRecord).isEqualTo(RECORDS);
            assertThat(line.ring().overflows()).isFalse();
        });
    }

    @Test
    void oneThatIsStuckForGoodStopsServingOnceItsOverflowIsFull(@TempDir Path directory) throws Exception {
        afterABurst(
                directory,
                14 * RECORDS,
                (host, line) -> assertThat(line.isServing()).isFalse());
    }

    /** The core's thread counts on this, and does not wake it. */
    @Test
    void theReplicasThreadComesBackByItselfOnlyWhileTheCoreHasABacklog() {
        CoreOutput output = new CoreOutput(8 << 20, false);
        Orders backlog = new Orders(HandOver.RECORDS_PER_SLOT + 1);
        follower = new Follower(SavedState.empty(output), 1, backlog, output, proposer -> false);
        flow = new OutputFlow(follower.publishing(), output, List.of(), () -> {});

        follower.decide(0);
        flow.poll(false);
        assertThat(flow.idleNanos()).isBetween(1L, MILLISECONDS.toNanos(1));

        follower.decide(0);
        flow.poll(false);
        assertThat(flow.idleNanos()).isEqualTo(Long.MAX_VALUE);
    }

    private void afterABurst(Path directory, int records, BiConsumer<RoleHost, RoleLine> then) throws Exception {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .set(Setting.RECENT_OUTPUT_MB, 8)
                .build();
        try (LiveNode node = LiveNode.embedded(cluster, "matching-1");
                Network network = node.newNetwork();
                RoleHost host = new RoleHost(node, NodeRole.GATEWAY, role, network, () -> {})) {
            CoreOutput output = new CoreOutput(8 << 20, false);
            follower = new Follower(SavedState.empty(output), 1, new Orders(records), output, proposer -> false);
            follower.standing().setLive(true);
            RoleLine line = host.attach(follower.standing());
            host.doWork(0);
            output.connect(List.of(line.ring()), null);
            flow = new OutputFlow(follower.publishing(), output, List.of(line), () -> {});
            assertThat(runUntilHeldBack())
                    .as("what is applied while no time passes")
                    .isEqualTo(records);
            then.accept(host, line);
        }
    }

    private long runUntilHeldBack() {
        for (long before = -1; before != follower.applied(); ) {
            before = follower.applied();
            follower.decide(0);
            flow.poll(false);
        }
        return follower.applied();
    }

    private static final class CountingRole implements RoleFactory, Role {
        private final Map<Integer, Long> numbers = new HashMap<>();
        int openings;
        long lastRecord;

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            if (key != Channel.ACCESS_KEY) {
                assertThat(number).isEqualTo(numbers.merge(key, 1L, Long::sum));
            }
            lastRecord = Envelope.sequence(message, offset);
        }

        @Override
        public Set<Channel> channels() {
            return Set.of(Channel.RESPONSE);
        }

        @Override
        public Role open(ReplicaContext replica) {
            openings++;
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
