package meridian.replica.snapshot;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    /** The pace of a shorter replay says little. */
    private static final long MEASURE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final SnapshotLoader loader;
    private final OutputHandler outputs;
    private final long start;
    private final long startNanos;
    private boolean caughtUp;
    private CompletableFuture<Optional<SavedState>> search;
    private long searchNanos;
    private long nextSearchNanos;

    /** @param start where the replay begins */
    public LaterSnapshot(SnapshotLoader loader, OutputHandler outputs, long start, long nowNanos) {
        this.start = start;
        startNanos = nowNanos;
        this.loader = loader;
        this.outputs = outputs;
        nextSearchNanos = nowNanos;
    }

    /**
     * Returns a core that is ahead of the replay, once there is one; otherwise null.
     *
     * @param behind how much there is left to replay; 0 if no other core would be of use
     */
    public SavedState poll(long nowNanos, long applied, long behind) {
        caughtUp |= behind == 0 && applied > start;
        long worthwhile = worthwhileRecords(nowNanos, applied);
        if (search == null && behind > worthwhile && nowNanos - nextSearchNanos >= 0) {
            searchNanos = nowNanos;
            // One that needs rules which this binary lacks is passed over: the replay will reach them, and say so.
            search = loader.loadAfter(applied + worthwhile, outputs).exceptionally(failure -> Optional.empty());
        }
        if (search == null || !search.isDone()) {
            return null;
        }
        Optional<SavedState> found = search.join();
        search = null;
        // Reading bad copies again and again may take half of the time at most.
        nextSearchNanos = nowNanos + Math.max(LOOK_NANOS, nowNanos - searchNanos);
        return found.filter(state -> behind > 0 && state.sequence() > applied).orElse(null);
    }

    /** A replica that started from a snapshot knows what a load takes, and until it has caught up, how fast it replays. */
    private long worthwhileRecords(long nowNanos, long applied) {
        long replayNanos = nowNanos - startNanos;
        if (start == 0 || caughtUp || replayNanos < MEASURE_NANOS) {
            return WORTHWHILE_RECORDS;
        }
        double recordsPerNano = (double) (applied - start) / replayNanos;
        return Math.min(WORTHWHILE_RECORDS, (long) (recordsPerNano * (LOOK_NANOS + loader.lastLoadNanos())));
    }
}
