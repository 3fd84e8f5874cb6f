package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** The steps around restarting a node. They need only admin ports, so they work wherever the processes run. */
public record Maintenance(Cluster cluster, Duration patience) {
    /** Each is a login at another gateway, and orders queue behind logins that come faster (journal/083). */
    private static final long SESSIONS_MOVED_PER_SECOND = 3_000;

    public StopSafety safety() {
        return new StopSafety(cluster.statuses(cluster.config().nodes()));
    }

    /** Waits until the others can do without the node, then moves its leadership or its sessions to them. */
    public void drain(NodeConfig node) {
        Await.until("the cluster to do without " + node.name(), patience, () -> safety().whyNeeded(node));
        if (!node.has(NodeRole.SEQUENCER) && !node.has(NodeRole.ORDERS)) {
            return;
        }
        NodeStatus status = cluster.status(node);
        if (status.leads()) {
            cluster.action(node, "transfer", Map.of());
        } else if (node.has(NodeRole.ORDERS) && (status.ready() || status.number("sessions") > 0)) {
            long seconds = 1 + status.number("sessions") / SESSIONS_MOVED_PER_SECOND;
            cluster.action(node, "drain", Map.of("seconds", seconds));
        }
        Await.until(node.name() + " to be ready to stop", patience, () -> safety().whyNotReadyToStop(node));
    }

    /** Asks for a snapshot and returns the sequence number that it will come after. */
    public long requestSnapshot() {
        List<NodeStatus> replicas = cluster.statuses(cluster.config().nodes(NodeRole.MATCHING));
        NodeStatus replica = replicas.stream()
                .filter(NodeStatus::ready)
                .findFirst()
                .orElseThrow(() -> new OperatorException("no matching replica is ready"));
        cluster.action(replica.node(), "snapshot", Map.of());
        return replica.sequence();
    }

    /** Returns the sequence number of a snapshot newer than everything that had happened before the call. */
    public long takeSnapshot() {
        long after = requestSnapshot();
        Await.until(
                "a snapshot", patience, () -> Await.unless(newestSnapshot() > after, "no snapshotter has written one"));
        return newestSnapshot();
    }

    /** The newest snapshot that any running snapshotter has written since it started, or 0. */
    public long newestSnapshot() {
        return cluster.statuses(cluster.config().nodes(NodeRole.SNAPSHOTTER)).stream()
                .mapToLong(status -> status.number("snapshot"))
                .max()
                .orElse(0);
    }
}
