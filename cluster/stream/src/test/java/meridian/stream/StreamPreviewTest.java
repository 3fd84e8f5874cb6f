package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import meridian.stream.block.Block;
import meridian.stream.relay.ScratchRelay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamPreviewTest {
    private final Map<ScratchRelay, Long> filled = new HashMap<>();

    @Test
    void showsEachNewRecordOnceFromWhicheverRelayHasIt(@TempDir Path directory) throws IOException {
        var cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 3)
                .nodes(NodeRole.MATCHING, 1)
                .build();
        var relays = cluster.nodes(NodeRole.RELAY);
        try (var node = LiveNode.embedded(cluster, "matching-1");
                var slow = new ScratchRelay(relays.get(1).directory());
                var quick = new ScratchRelay(relays.get(2).directory());
                var preview = new StreamPreview(node)) {
            var checker = new History.Checker(101);
            fill(slow, 100);
            fill(quick, 100);
            preview.read(checker);

            fill(slow, 200);
            fill(quick, 300);
            preview.read(checker);
            preview.read(checker);

            assertThat(checker.last()).isEqualTo(300);
        }
    }

    private void fill(ScratchRelay relay, long last) {
        long digest = Block.INITIAL_DIGEST;
        for (long first = 1; first < last; first += History.BLOCK_RECORDS) {
            Block block = History.block(first, digest, 0, 0);
            digest = block.digest();
            if (first > filled.getOrDefault(relay, 0L)) {
                relay.append(block);
            }
        }
        filled.put(relay, last);
    }
}
