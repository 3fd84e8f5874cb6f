package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class ZonesTest {
    private final List<NodeConfig> nodes = new ArrayList<>();

    @Test
    void onOneMachineEachKindIsDealtInTurn() {
        add(NodeRole.SEQUENCER, "a", "a", "a");
        add(NodeRole.RISK, "a", "a");
        add(NodeRole.ORDERS, "a", "a", "a", "a");

        assertThat(zoneOf(0)).containsExactly("sequencer-1", "risk-1", "orders-1", "orders-4");
        assertThat(zoneOf(2)).containsExactly("sequencer-3", "orders-3");
    }

    @Test
    void aMachineIsInOneZone() {
        add(NodeRole.SEQUENCER, "a", "b", "c");
        add(NodeRole.MATCHING, "d", "e", "f");
        add(NodeRole.RELAY, "d", "d", "e", "e", "f", "f");
        add(NodeRole.ORDERS, "b", "c");

        assertThat(zoneOf(1)).containsExactly("sequencer-2", "matching-2", "relay-3", "relay-4", "orders-1");
    }

    private void add(NodeRole role, String... hosts) {
        for (int index = 0; index < hosts.length; index++) {
            nodes.add(new NodeConfig(
                    nodes.size() + 1, role.label() + "-" + (index + 1), role, hosts[index], 7_000, Path.of("data")));
        }
    }

    private List<String> zoneOf(int node) {
        return new Zones(nodes)
                .inZoneOf(nodes.get(node)).stream().map(NodeConfig::name).toList();
    }
}
