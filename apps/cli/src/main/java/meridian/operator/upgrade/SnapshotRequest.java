package meridian.operator.upgrade;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** An operator's wish for a snapshot. Snapshotters that take turns leave a marker to whoever asked for it, so if one drops out, another is asked. */
final class SnapshotRequest {
    private final Cluster cluster;
    /** A standby's snapshot, or an abandoned site's, is of no use to a replica of the venue that restarts. */
    private final ClusterConfig site;

    private final long after;
    private final Set<NodeConfig> failed = new HashSet<>();
    private final Set<NodeConfig> answering = new HashSet<>();
    private boolean needsAnother;
    private long newest;

    SnapshotRequest(Cluster cluster) {
        this.cluster = cluster;
        site = cluster.venuesSite();
        List<NodeStatus> replicas = cluster.statuses(site.replicas());
        replicas.stream().filter(NodeStatus::answered).forEach(status -> answering.add(status.node()));
        NodeStatus furthest = replicas.stream()
                .filter(status -> status.ready() && status.node().has(NodeRole.MATCHING))
                .max(Comparator.comparingLong(NodeStatus::sequence))
                .orElseThrow(
                        () -> new OperatorException("no matching replica is ready" + NodeStatus.troubles(replicas)));
        cluster.action(furthest.node(), "snapshot", Map.of());
        after = furthest.sequence();
    }

    Optional<String> whyNotMet() {
        List<NodeStatus> snapshotters = cluster.statuses(site.nodes(NodeRole.SNAPSHOTTER));
        long lastFailure = 0;
        for (NodeStatus status : snapshotters) {
            newest = Math.max(newest, status.number("snapshot"));
            lastFailure = Math.max(lastFailure, status.number("snapshot_failed_at"));
            needsAnother |= hasJustDroppedOut(status);
        }
        if (newest > after) {
            return Optional.empty();
        }
        for (NodeStatus status : snapshotters) {
            if (needsAnother && status.ready() && !failed.contains(status.node()) && status.sequence() > lastFailure) {
                needsAnother = !ask(status.node());
            }
        }
        return Optional.of("no snapshotter has written one" + NodeStatus.troubles(snapshotters)
                + failed.stream()
                        .map(node -> "; " + node.name() + " could not save it, and its log says why")
                        .collect(Collectors.joining()));
    }

    private boolean hasJustDroppedOut(NodeStatus status) {
        if (!status.answered()) {
            failed.remove(status.node()); // It may come back mended.
            return answering.remove(status.node());
        }
        answering.add(status.node());
        return status.number("snapshot_failed_at") > after && failed.add(status.node());
    }

    private boolean ask(NodeConfig snapshotter) {
        try {
            cluster.action(snapshotter, "snapshot", Map.of());
            return true;
        } catch (OperatorException goneMeanwhile) {
            return false;
        }
    }

    long newest() {
        return newest;
    }
}
