package meridian.operator.upgrade;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** The order in which a roll restarts nodes, and which of them go together. */
public final class RollOrder {
    /** Each takes about three cores while it starts. */
    static final int SPARES_ALONGSIDE = 2;

    /** The others must take the logins of those that are drained (journal/083). */
    private static final int FRONT_ENDS_PER_DRAIN = 6;

    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** A bad binary shows itself first where no order depends on it. */
    private static final List<NodeRole> ROLES = List.of(
            NodeRole.HISTORY,
            NodeRole.RISK,
            NodeRole.MARKETDATA,
            NodeRole.DROPCOPY,
            NodeRole.SNAPSHOTTER,
            NodeRole.QUERIES,
            NodeRole.FEEDS,
            NodeRole.CLEARING,
            NodeRole.MATCHING,
            NodeRole.GATEWAY,
            NodeRole.ORDERS,
            NodeRole.RELAY,
            NodeRole.SEQUENCER);

    private RollOrder() {}

    /** A node goes with the last of its roles. */
    static int placeOf(NodeConfig node) {
        return node.roles().stream().mapToInt(ROLES::indexOf).max().orElseThrow();
    }

    /** A roll of every node. It depends only on the cluster file and on who the witnesses are, so all who ask get the same. */
    public static List<List<NodeConfig>> steps(Cluster cluster) {
        List<NodeConfig> replicas = cluster.config().replicas();
        NodeStatus informant = Await.found(
                "the witnesses' names",
                PATIENCE,
                "no replica is ready",
                () -> replicas.stream()
                        .map(cluster::status)
                        .filter(NodeStatus::ready)
                        .findFirst());
        return steps(cluster.config(), new StopSafety(List.of(informant)));
    }

    static List<List<NodeConfig>> steps(ClusterConfig cluster, StopSafety safety) {
        List<NodeConfig> waiting = new ArrayList<>(cluster.nodes());
        waiting.sort(Comparator.comparingInt(RollOrder::placeOf));
        List<List<NodeConfig>> steps = new ArrayList<>();
        while (!waiting.isEmpty()) {
            List<NodeConfig> step = Stream.concat(
                            zoneMates(cluster, waiting), safety.nextToStop(waiting, SPARES_ALONGSIDE).stream())
                    .distinct()
                    .toList();
            steps.add(step);
            waiting.removeAll(step);
        }
        return steps;
    }

    /** The first of these nodes, and one of its kind from each other machine of its zone, all of which the venue is meant to do without. */
    private static Stream<NodeConfig> zoneMates(ClusterConfig cluster, List<NodeConfig> waiting) {
        NodeConfig first = waiting.get(0);
        if (first.zone().isEmpty() || first.has(NodeRole.SEQUENCER)) {
            return Stream.of(first);
        }
        Map<String, NodeConfig> byHost = new LinkedHashMap<>();
        waiting.stream()
                .filter(node -> node.zone().equals(first.zone()) && kindOf(node) == kindOf(first))
                .forEach(node -> byHost.putIfAbsent(node.host(), node));
        int most = first.has(NodeRole.ORDERS)
                ? Math.max(1, cluster.nodes(NodeRole.ORDERS).size() / FRONT_ENDS_PER_DRAIN)
                : byHost.size();
        return byHost.values().stream().limit(most);
    }

    /** All that come before the witnesses are one kind, since no order waits for them. */
    private static int kindOf(NodeConfig node) {
        return Math.max(placeOf(node), ROLES.indexOf(NodeRole.MATCHING) - 1);
    }
}
