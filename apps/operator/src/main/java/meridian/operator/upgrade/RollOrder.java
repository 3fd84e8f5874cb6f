package meridian.operator.upgrade;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** The order in which a roll restarts nodes, and which of them go together. */
public final class RollOrder {
    /** Each takes about three cores while it starts. */
    static final int SPARES_ALONGSIDE = 2;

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
    public static List<List<NodeConfig>> steps(StopSafety cluster) {
        List<NodeConfig> waiting = new ArrayList<>();
        cluster.statuses().forEach(status -> waiting.add(status.node()));
        waiting.sort(Comparator.comparingInt(RollOrder::placeOf));
        List<List<NodeConfig>> steps = new ArrayList<>();
        while (!waiting.isEmpty()) {
            List<NodeConfig> step = cluster.nextToStop(waiting, SPARES_ALONGSIDE);
            steps.add(step);
            waiting.removeAll(step);
        }
        return steps;
    }
}
