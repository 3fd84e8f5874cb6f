package meridian.replica.snapshot;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.stream.ingress.Ingress;

/**
 * Tells the sequencers what history may go. Any one replica may be the last with a disk, so the stream does not leave behind the
 * snapshot of one that answers, until that has had time to copy a newer.
 */
final class HistoryRelease {
    /** A replica may have no room for a newer one, and the stream's disks must not fill for its sake. */
    private static final int PATIENCE_ROUNDS = Miniature.size(30, 6);

    private final Node node;
    private final SnapshotSources sources;
    private final Ingress ingress;
    private long released;
    private int roundsHeldBack;

    HistoryRelease(Node node, SnapshotSources sources, Ingress ingress) {
        this.node = node;
        this.sources = sources;
        this.ingress = ingress;
    }

    /**
     * For a snapshotter, once in each round.
     *
     * @param startIsMirrored whether the stream is to start only at a snapshot that a stand-in holds too
     */
    CompletableFuture<Void> sparingReserves(long base, long oldestRecord, boolean startIsMirrored) {
        if (base <= released || node.standsBy()) {
            return CompletableFuture.completedFuture(null);
        }
        return sources.surveyEveryReplica().thenAccept(survey -> {
            long oldestReserve = node.site().replicas().stream()
                    .filter(replica -> !survey.silent().contains(replica))
                    .mapToLong(survey::newestAt)
                    .filter(reserve -> reserve + 1 >= oldestRecord)
                    .min()
                    .orElse(base);
            long spared = Math.min(base, oldestReserve);
            long through =
                    roundsHeldBack >= PATIENCE_ROUNDS ? base : startIsMirrored ? mirroredBy(spared, survey) : spared;
            roundsHeldBack = release(through) ? 0 : roundsHeldBack + 1;
        });
    }

    /** The newest snapshot up to this one that a stand-in holds. Nobody waits for stand-ins that are all silent. */
    private long mirroredBy(long latest, Survey survey) {
        List<NodeConfig> standIns = SnapshotSources.standIns(node.site());
        return survey.silent().containsAll(standIns)
                ? latest
                : survey.copies().stream()
                        .filter(copy -> standIns.contains(copy.holder()) && copy.sequence() <= latest)
                        .mapToLong(SnapshotSources.Copy::sequence)
                        .max()
                        .orElse(0);
    }

    private boolean release(long through) {
        if (through <= released) {
            return false;
        }
        released = through;
        ingress.releaseHistoryBefore(through + 1);
        return true;
    }
}
