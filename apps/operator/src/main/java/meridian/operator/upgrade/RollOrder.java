package meridian.operator.upgrade;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** The order in which a roll restarts nodes, and which of them go together. */
public final class RollOrder {
    /** Each takes about three cores while it starts. */
    static final int SPARES_ALONGSIDE = 2;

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
        StopSafety safety = new StopSafety(List.of(informant));
        List<NodeConfig> waiting = new ArrayList<>(cluster.config().nodes());
        waiting.sort(Comparator.comparingInt(RollOrder::placeOf));
        List<List<NodeConfig>> steps = new ArrayList<>();
        while (!waiting.isEmpty()) {
            List<NodeConfig> step = safety.nextToStop(waiting, SPARES_ALONGSIDE);
            steps.add(step);
            waiting.removeAll(step);
        }
        return steps;
    }
}
