package meridian.replica.snapshot;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A snapshotter's answer to a replica that is about to load. At peak a replay gains on the stream only slowly, so
 * waiting for a new snapshot is quicker than starting from an old one ({@code journal/025}).
 */
public final class SnapshotOnDemand {
    /** Nothing newer is worth waiting for. */
    public static final long NONE = 0;

    /** Less than the asker's patience. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** A snapshot is old once this part of the usual interval has gone by. */
    private static final int OLD_AFTER_ONE_IN = 4;

    private final long oldAfterMessages;
    private CompletableFuture<Long> answer;
    private long askedAtNanos;
    private boolean able;
    private long applied;
    private long newest;
    private long anothersMarker;

    public SnapshotOnDemand(long everyMessages) {
        oldAfterMessages = everyMessages / OLD_AFTER_ONE_IN;
    }

    /** Gives the number of a snapshot that has just been published, or {@link #NONE}. Askers share one snapshot. */
    public CompletableFuture<Long> ask(long nowNanos) {
        if (answer == null && able && applied - Math.max(newest, anothersMarker) >= oldAfterMessages) {
            answer = new CompletableFuture<>();
            askedAtNanos = nowNanos;
        }
        return answer == null ? CompletableFuture.completedFuture(NONE) : answer;
    }

    /** Whether somebody is waiting, and a marker is needed because the last one is too old. */
    public boolean wantsMarker(long lastMarker) {
        return answer != null && applied - lastMarker >= oldAfterMessages;
    }

    /**
     * @param isAble false if a snapshot could not be taken and certified now; nobody is then made to wait, least of all
     *     a witness that the venue is waiting for
     * @param newestSnapshot the newest that this node knows to be published
     */
    public void update(long nowNanos, boolean isAble, long appliedSequence, long newestSnapshot) {
        boolean published = newestSnapshot > newest;
        able = isAble;
        applied = appliedSequence;
        newest = newestSnapshot;
        if (published) {
            finish(newest);
        } else if (answer != null && nowNanos - askedAtNanos > PATIENCE_NANOS) {
            finish(NONE);
        }
    }

    /** Another snapshotter saves this marker, so none will be worth taking here for a while. */
    public void leaveToAnother(long marker) {
        anothersMarker = marker;
        finish(NONE);
    }

    /** For a snapshotter that has lost its core, or the witnesses. */
    public void giveUp() {
        able = false;
        finish(NONE);
    }

    private void finish(long sequence) {
        if (answer != null) {
            answer.complete(sequence);
            answer = null;
        }
    }
}
