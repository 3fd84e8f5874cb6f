package meridian.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.protocol.Channel;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread plays all of a replica's threads in turn. */
class RoleHostTest {
    private static final int SESSION = 7;

    private final Listener role = new Listener();

    @Test
    void nothingOfAnAbandonedCoreSurvivesARestart(@TempDir Path directory) throws Exception {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .set(Setting.RECENT_OUTPUT_MB, 8)
                .build();
        try (LiveNode node = LiveNode.embedded(cluster, "gateway-1");
                Network network = node.newNetwork();
                RoleHost host = new RoleHost(node, NodeRole.GATEWAY, role, network, () -> {})) {
            RoleLine abandoned = open(host);
            emit(abandoned, 1, 8);
            emit(abandoned, 2, 10);
            certify(host, abandoned, 8);
            role.readHistory();
            assertThat(role.records).containsExactly(8L, 8L);
            role.records.clear();

            RoleLine next = open(host);
            certify(host, next, 10);
            role.readHistory();
            assertThat(role.records).isEmpty();

            emit(next, 1, 11);
            certify(host, next, 11);
            role.readHistory();
            assertThat(role.records).containsExactly(11L, 11L);
        }
    }

    private static RoleLine open(RoleHost host) {
        Standing standing = new Standing(5, 0, sequence -> 0);
        standing.setLive(true);
        RoleLine line = host.attach(standing);
        host.doWork(0);
        assertThat(line.isServing()).isTrue();
        return line;
    }

    private static void emit(RoleLine line, long number, long sequence) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[40]);
        message.putLong(8, sequence);
        line.ring().onOutput(Channel.RESPONSE, SESSION, number, message, 0, message.capacity());
        line.ring().publish();
    }

    private static void certify(RoleHost host, RoleLine line, long sequence) {
        line.standing().onApplied(sequence, 0);
        line.standing().onCertified(sequence, true);
        host.doWork(0);
    }

    /** Notes the record of each message, whether it comes live or from history. */
    private static final class Listener implements RoleFactory, Role, History.Reader {
        final List<Long> records = new ArrayList<>();
        private ReplicaContext replica;

        void readHistory() {
            replica.history().read(Channel.RESPONSE, SESSION, 1, 100, this);
        }

        @Override
        public Set<Channel> channels() {
            return Set.of(Channel.RESPONSE);
        }

        @Override
        public Role open(ReplicaContext context) {
            replica = context;
            return this;
        }

        @Override
        public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
            records.add(message.getLong(offset + 8));
        }

        @Override
        public int poll(long nowNanos) {
            return 0;
        }

        @Override
        public void onEnd() {}

        @Override
        public void onGone(long oldestRetained) {}

        @Override
        public void close() {}
    }
}
