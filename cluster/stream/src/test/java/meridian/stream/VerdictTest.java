package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Network;
import meridian.platform.node.LiveNode;
import meridian.stream.block.Block;
import meridian.stream.relay.ScratchRelay;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay has records 1 to 100, at time 0, and is then given 101 to 200, at time 1. */
class VerdictTest {
    private final Block first = History.block(1, Block.INITIAL_DIGEST, 0, 0);
    private LiveNode node;
    private Network network;
    private ScratchRelay relay;
    private RelayTail tail;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        var cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .build();
        node = LiveNode.embedded(cluster, "matching-1");
        network = node.newNetwork();
        relay = new ScratchRelay(cluster.nodes(NodeRole.RELAY).get(0).directory());
        relay.append(first);
        tail = new RelayTail(node, network);
        assertThat(tail.head()).isEqualTo(100);
    }

    @AfterEach
    void stop() throws IOException {
        tail.close();
        relay.close();
        network.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {51, 101})
    void aReaderIsGivenOnlyRecordsThatFollowItsOwn(long next) {
        addABlock();

        tail.seek(next);
        tail.insistOn(first.digest() + 1);
        assertThat(tail.poll(new History.Checker(next), 10)).isZero();

        tail.seek(next);
        tail.insistOn(first.digest());
        assertThat(tail.poll(new History.Checker(next), 10)).isEqualTo(10);
        assertThat(tail.digestAt(next - 1)).isEqualTo(first.digest());
    }

    private void addABlock() {
        relay.append(History.block(101, first.digest(), 0, 0));
    }
}
