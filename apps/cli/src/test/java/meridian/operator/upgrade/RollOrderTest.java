package meridian.operator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Layout;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

/** The compact layout with twelve front ends for orders, and a machine for each node. */
class RollOrderTest {
    @Test
    void aZonesNodesOfOneKindGoTogether() {
        assertThat(steps(number -> "zone-" + number % 3))
                .startsWith(
                        "risk-1 feeds-1",
                        "risk-2 feeds-2",
                        "matching-1",
                        "matching-2",
                        "matching-3",
                        "orders-1 orders-4",
                        "orders-2 orders-5")
                .endsWith("orders-9 orders-12", "relay-1", "relay-2", "sequencer-1", "sequencer-2", "sequencer-3");
    }

    @Test
    void withoutZonesEachNodeGoesAlone() {
        assertThat(steps(number -> "")).hasSize(24).doesNotHaveDuplicates();
    }

    private static List<String> steps(IntFunction<String> zoneByNumber) {
        ClusterConfig local = Layout.COMPACT
                .in(Path.of("unused"))
                .nodes(NodeRole.ORDERS, 12)
                .basePort(7400)
                .build();
        ClusterConfig cluster = local.withNodes(local.nodes().stream()
                .map(node -> new NodeConfig(
                        node.id(),
                        node.name(),
                        node.roles(),
                        node.name(),
                        node.name(),
                        node.name(),
                        node.port(),
                        node.directory(),
                        zoneByNumber.apply(Integer.parseInt(node.name().replaceAll("\\D", "")))))
                .toList());
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        cluster.firstWitnesses().forEach(witness -> json.withArray("witnesses").add(witness.id()));
        StopSafety safety =
                new StopSafety(List.of(new NodeStatus(cluster.replicas().get(0), json)));
        return RollOrder.steps(cluster, safety).stream()
                .map(step -> step.stream().map(NodeConfig::name).collect(Collectors.joining(" ")))
                .toList();
    }
}
