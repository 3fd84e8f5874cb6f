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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewindTest {
    /** The first relay is preferred, and gets its other history only after the reader has read the true one from the second. */
    @ParameterizedTest
    @ValueSource(longs = {50, 101, 150})
    void aReaderThatGoesBackTakesNoOtherHistory(long backTo, @TempDir Path directory) throws IOException {
        var cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 2)
                .nodes(NodeRole.MATCHING, 1)
                .build();
        var relays = cluster.nodes(NodeRole.RELAY);
        try (var node = LiveNode.embedded(cluster, "matching-1");
                Network network = node.newNetwork();
                var forked = new ScratchRelay(relays.get(0).directory());
                var sound = new ScratchRelay(relays.get(1).directory());
                var tail = new RelayTail(node, network)) {
            fill(sound, 0);
            assertThat(tail.poll(new History.Checker(1), 250)).isEqualTo(250);
            fill(forked, 1);

            tail.rewind(backTo);

            var checker = new History.Checker(backTo);
            tail.poll(checker, 1_000);
            assertThat(checker.last()).isEqualTo(300);
        }
    }

    private static void fill(ScratchRelay relay, int error) {
        long digest = Block.INITIAL_DIGEST;
        for (long first = 1; first < 300; first += History.BLOCK_RECORDS) {
            Block block = History.block(first, digest, 0, error);
            digest = block.digest();
            relay.append(block);
        }
    }
}
