package meridian.harness.fault;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * Unless they name their zones, deals the nodes to three zones, so that each kind is spread as evenly as it can be. Nodes that share a machine share a zone, unless
 * there are too few machines for that.
 */
final class Zones {
    private static final int COUNT = 3;

    private final List<NodeConfig> nodes;
    private final boolean byMachine;
    private final Map<String, Integer> zonesByPlace = new HashMap<>();

    Zones(List<NodeConfig> nodes) {
        this.nodes = nodes;
        byMachine = nodes.stream().map(NodeConfig::host).distinct().count() >= COUNT;
        nodes.stream().filter(node -> node.has(NodeRole.SEQUENCER)).forEach(this::deal);
        nodes.forEach(this::deal);
    }

    /** It is among them itself. */
    List<NodeConfig> inZoneOf(NodeConfig node) {
        return node.zone().isEmpty()
                ? in(zonesByPlace.get(place(node)))
                : nodes.stream()
                        .filter(other -> other.zone().equals(node.zone()))
                        .toList();
    }

    private void deal(NodeConfig node) {
        Comparator<Integer> byNodesOfItsKind = Comparator.comparingLong(zone -> in(zone).stream()
                .filter(other -> other.roles().equals(node.roles()))
                .count());
        zonesByPlace.putIfAbsent(
                place(node),
                IntStream.range(0, COUNT).boxed().min(byNodesOfItsKind).orElseThrow());
    }

    private List<NodeConfig> in(int zone) {
        return nodes.stream()
                .filter(node -> zonesByPlace.getOrDefault(place(node), -1) == zone)
                .toList();
    }

    private String place(NodeConfig node) {
        return byMachine ? node.host() : node.name();
    }
}
