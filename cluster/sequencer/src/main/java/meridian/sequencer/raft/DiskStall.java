package meridian.sequencer.raft;

import java.util.concurrent.locks.LockSupport;
import meridian.platform.Clock;

/** For fault injection: holds up the Raft log's thread as a slow fsync would. */
final class DiskStall {
    private static final long POLL_NANOS = 1_000_000;

    private final Clock clock;
    private volatile long endNanos;

    DiskStall(Clock clock) {
        this.clock = clock;
        endNanos = clock.nanoTime();
    }

    /** Replaces any earlier stall, so 0 ends one. */
    void lastFor(long nanos) {
        endNanos = clock.nanoTime() + nanos;
    }

    void awaitEnd() {
        while (endNanos - clock.nanoTime() > 0) {
            LockSupport.parkNanos(POLL_NANOS);
        }
    }
}
