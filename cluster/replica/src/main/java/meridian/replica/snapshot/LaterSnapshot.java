package meridian.replica.snapshot;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.platform.Miniature;
import meridian.protocol.OutputHandler;

/**
 * Goes on looking for a snapshot while a replica has far to replay. What a replica finds at its start may not be all
 * there is: when a whole venue starts at once, the snapshotters are often not listening yet ({@code journal/140}). The
 * replay goes on meanwhile, so a snapshot that cannot be had costs no progress.
 */
public final class LaterSnapshot {
    /** Fewer records than this are replayed in the time that it takes to load a large state. */
    private static final long WORTHWHILE_RECORDS = Miniature.size(1_000_000, 500);

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SnapshotLoader loader;
    private final OutputHandler outputs;
    private CompletableFuture<Optional<Core>> search;
    private long searchNanos;
    private long nextSearchNanos;

    public LaterSnapshot(SnapshotLoader loader, OutputHandler outputs, long nowNanos) {
        this.loader = loader;
        this.outputs = outputs;
        nextSearchNanos = nowNanos;
    }

    /**
     * Returns a core that is ahead of the replay, once there is one; otherwise null.
     *
     * @param behind how much there is left to replay; 0 if no other core would be of use
     */
    public Core poll(long nowNanos, long applied, long behind) {
        if (search == null && behind > WORTHWHILE_RECORDS && nowNanos - nextSearchNanos >= 0) {
            searchNanos = nowNanos;
            // One that needs rules which this binary lacks is passed over: the replay will reach them, and say so.
            search = loader.loadAfter(applied + WORTHWHILE_RECORDS, outputs).exceptionally(failure -> Optional.empty());
        }
        if (search == null || !search.isDone()) {
            return null;
        }
        Optional<Core> found = search.join();
        search = null;
        // Reading bad copies again and again may take half of the time at most.
        nextSearchNanos = nowNanos + Math.max(LOOK_NANOS, nowNanos - searchNanos);
        return found.filter(core -> behind > 0 && core.sequence() > applied).orElse(null);
    }
}
