package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;

/**
 * Whether what a replica once checked still holds. While it is cut off, the venue may give up records and go on without them.
 * Each block names the one before it, so a core that is given new records knows that this has not happened.
 */
final class StreamContact {
    /** Ticks move even an idle sequence, and giving up records takes an operator longer than this. */
    private static final long LOST_AFTER_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A process that was paused may still find the last few blocks from before. */
    private static final long REGAINED_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Clock clock;
    private volatile long contactNanos;
    private long applied;
    private long appliedNanos;
    private long resumedNanos;

    StreamContact(Clock clock) {
        this.clock = clock;
        renew();
        appliedNanos = contactNanos;
        resumedNanos = contactNanos;
    }

    /** For any thread. */
    boolean isLost() {
        return clock.nanoTime() - contactNanos > LOST_AFTER_NANOS;
    }

    /** The files have just been checked. */
    void renew() {
        contactNanos = clock.nanoTime();
    }

    void onLoaded(long sequence) {
        applied = sequence;
    }

    void onApplied(long nowNanos, long sequence) {
        if (sequence == applied) {
            return;
        }
        resumedNanos = nowNanos - appliedNanos > LOST_AFTER_NANOS ? nowNanos : resumedNanos;
        applied = sequence;
        appliedNanos = nowNanos;
        if (!isLost() || nowNanos - resumedNanos >= REGAINED_AFTER_NANOS) {
            contactNanos = nowNanos;
        }
    }

    /** While there is no core, or it stands still for a reason of its own, a moving relay is all that can be asked for. */
    void onRelayMoved(long nowNanos) {
        if (!isLost()) {
            contactNanos = nowNanos;
        }
    }
}
