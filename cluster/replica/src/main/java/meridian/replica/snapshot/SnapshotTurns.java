package meridian.replica.snapshot;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.peer.Availability;
import meridian.replica.peer.PeerClient;

/**
 * Keeps snapshotters that also serve a role from stopping together. Such a one saves only at the markers that it asked for, and
 * the others copy its file. It asks for one only when none of them is still busy with the last. The core accepts one successor
 * to each marker, so two that ask at once cannot both be granted. A snapshotter with no other role saves at every marker.
 * So does one that stands by, which spares the link between the sites.
 */
public final class SnapshotTurns {
    /** Whoever saved last lets another go first, so that one bad disk cannot have every turn. */
    private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** While no other serves, a snapshot waits this long for one to come back. History cannot be dropped meanwhile. */
    private static final long ALONE_NANOS = TimeUnit.SECONDS.toNanos(Miniature.size(30, 2));

    private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One that has not reached its own marker in this time is cut off, and must not keep the others from saving for ever. */
    private static final long OWN_MARKER_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Node node;
    private final PeerClient peers;
    private final boolean takesTurns;
    private final List<NodeConfig> snapshotters;
    private final List<NodeConfig> others;
    private long dueAfterMarker = -1;
    private long dueSinceNanos;
    private long nextAskNanos;
    private long askedAfterMarker = -1;
    private long firstAskedNanos;

    public SnapshotTurns(Node node, PeerClient peers) {
        this.node = node;
        this.peers = peers;
        takesTurns = serves(node.config());
        snapshotters = node.site().nodes(NodeRole.SNAPSHOTTER);
        others = snapshotters.stream()
                .filter(other -> takesTurns
                        && serves(other)
                        && other.id() != node.config().id())
                .toList();
        nextAskNanos = node.clock().nanoTime();
    }

    /** For any thread. */
    public boolean savesMarkerOf(int proposerId) {
        return !takesTurns || node.standsBy() || proposerId == node.config().id();
    }

    /** An operator may ask through any replica. If no snapshotter stops for that marker, one has to ask for its own. */
    public boolean nobodySavesMarkerOf(int proposerId) {
        return snapshotters.stream().allMatch(each -> serves(each) && each.id() != proposerId);
    }

    /**
     * Call it for as long as a snapshot is due. It runs {@code askForMarker} about once a second, while it is this node's turn.
     *
     * @param awaited somebody is waiting for the snapshot
     */
    public void onDue(long nowNanos, long lastMarker, int lastProposerId, boolean awaited, Runnable askForMarker) {
        if (lastMarker != dueAfterMarker) {
            dueAfterMarker = lastMarker;
            dueSinceNanos = nowNanos;
        }
        long dueNanos = nowNanos - dueSinceNanos;
        boolean yields =
                !others.isEmpty() && !awaited && lastProposerId == node.config().id();
        if (nowNanos - nextAskNanos < 0 || (yields && dueNanos < YIELD_NANOS)) {
            return;
        }
        nextAskNanos = nowNanos + ASK_AGAIN_NANOS;
        List<CompletableFuture<Availability>> asked = others.stream()
                .map(other -> peers.availability(other, lastMarker))
                .toList();
        CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new)).thenRun(() -> {
            if (mayStop(asked.stream().map(CompletableFuture::join).toList(), awaited || dueNanos >= ALONE_NANOS)) {
                if (askedAfterMarker != lastMarker) {
                    askedAfterMarker = lastMarker;
                    firstAskedNanos = nowNanos;
                }
                askForMarker.run();
            }
        });
    }

    /** Whether this node has asked for a marker that its core, being behind, may have yet to reach. */
    public boolean awaitsOwnMarker(long nowNanos, long lastMarkerApplied) {
        return askedAfterMarker == lastMarkerApplied && nowNanos - firstAskedNanos < OWN_MARKER_NANOS;
    }

    private static boolean mayStop(List<Availability> others, boolean evenAlone) {
        return !others.contains(Availability.SAVING)
                && (evenAlone || others.isEmpty() || others.contains(Availability.SERVING));
    }

    private static boolean serves(NodeConfig snapshotter) {
        return snapshotter.roles().size() > 1;
    }
}
