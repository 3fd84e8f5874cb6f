package meridian.operator.upgrade;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * The snapshot from which a replica will start after a planned stop. At peak a replay gains on the stream only slowly, so it must be
 * a new one ({@code journal/550}).
 */
record RestartSnapshot(Cluster cluster, NodeConfig replica) {
    /** Fewer records are replayed in the time that a snapshot takes. */
    private static final long WORTHWHILE_RECORDS = 250_000;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** It never fails, since without a snapshot the restart only takes longer. */
    void take() {
        List<NodeStatus> sources = sources();
        long now = sources.stream().mapToLong(NodeStatus::sequence).max().orElse(0);
        if (now - newestStart(sources) < WORTHWHILE_RECORDS) {
            return;
        }
        try {
            NodeConfig writer = sources.get(0).node();
            cluster.action(writer, "snapshot", Map.of());
            Await.until("a snapshot", PATIENCE, () -> whyNoStartAfter(now, writer));
        } catch (OperatorException none) {
            if (Thread.currentThread().isInterrupted()) {
                throw none;
            }
        }
    }

    private Optional<String> whyNoStartAfter(long sequence, NodeConfig writer) {
        List<NodeStatus> sources = sources();
        return Await.unless(
                sources.stream().noneMatch(source -> source.node().equals(writer))
                        || sequence - newestStart(sources) < WORTHWHILE_RECORDS,
                "it is not written yet");
    }

    /** A snapshotter must save its own: it goes on from where its archive ends, which it cuts only at its own snapshots. */
    private List<NodeStatus> sources() {
        List<NodeConfig> snapshotters = replica.has(NodeRole.SNAPSHOTTER)
                ? List.of(replica)
                : cluster.config().nodes(NodeRole.SNAPSHOTTER).stream()
                        .filter(replica::sharesASiteWith)
                        .toList();
        return cluster.statuses(snapshotters).stream()
                .filter(status -> status.ready() && !status.hasFullDisk())
                .toList();
    }

    private long newestStart(List<NodeStatus> sources) {
        return sources.stream().mapToLong(this::startOffered).max().orElse(0);
    }

    private long startOffered(NodeStatus source) {
        long newest = Math.max(source.number("snapshot"), source.number("snapshot_held"));
        return source.node().equals(replica) && source.number("archived") < newest ? 0 : newest;
    }
}
