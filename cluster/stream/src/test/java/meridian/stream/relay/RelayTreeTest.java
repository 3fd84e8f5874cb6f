package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class RelayTreeTest {
    @Test
    void theRootsAreOnAsManyMachinesAsThereAre() {
        List<NodeConfig> relays = IntStream.range(0, 6)
                .mapToObj(i ->
                        new NodeConfig(i + 1, "relay-" + i, NodeRole.RELAY, "10.0.0." + i / 2, 10 * i, Path.of("")))
                .toList();

        assertThat(relays)
                .filteredOn(relay -> RelayTree.placeOf(relay, relays).isRoot())
                .extracting(NodeConfig::host)
                .containsExactly("10.0.0.0", "10.0.0.0", "10.0.0.1", "10.0.0.2");
    }
}
