package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.stream.RelayTail;
import meridian.stream.log.BlockRing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrongHeadTest {
    @Test
    void aWrongHeadIsForgottenOnceTheRelayHasCorrectedIt(@TempDir Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .build();
        Path relay = cluster.nodes(NodeRole.RELAY).get(0).directory();
        LiveFile live = LiveFile.create(relay, BlockRing.bytesFor(0));
        live.publish(relay);
        try (LiveNode replica = LiveNode.embedded(cluster, "matching-1");
                Network network = replica.newNetwork();
                RelayTail tail = new RelayTail(replica, network)) {
            live.beat(1L << 40);
            assertThat(tail.head()).isEqualTo(1L << 40);

            live.beat(7);
            assertThat(tail.head()).isEqualTo(7);
        } finally {
            live.withdraw(relay);
        }
    }
}
