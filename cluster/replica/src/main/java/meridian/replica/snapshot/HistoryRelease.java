package meridian.replica.snapshot;

import java.util.concurrent.CompletableFuture;
import meridian.platform.Miniature;
import meridian.platform.Node;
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

    /** For a snapshotter, once in each round. */
    CompletableFuture<Void> sparingReserves(long base, long oldestRecord) {
        if (base <= released) {
            return CompletableFuture.completedFuture(null);
        }
        return sources.surveyEveryReplica().thenAccept(survey -> {
            long oldestReserve = node.cluster().replicas().stream()
                    .filter(replica -> !survey.silent().contains(replica))
                    .mapToLong(survey::newestAt)
                    .filter(reserve -> reserve + 1 >= oldestRecord)
                    .min()
                    .orElse(base);
            long through = roundsHeldBack < PATIENCE_ROUNDS ? Math.min(base, oldestReserve) : base;
            roundsHeldBack = release(through) ? 0 : roundsHeldBack + 1;
        });
    }

    /** For a replica that acts for the snapshotters. A disk is about to fill, so it waits for nobody. */
    void unarchived(long base) {
        if (release(base)) {
            node.admin()
                    .event(
                            "unarchived_history_dropped",
                            base,
                            "no snapshotter runs, and the disk has less room than output_reserve_mb");
        }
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
