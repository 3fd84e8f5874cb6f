package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The short silence after which a client has asked to be taken for dead. */
final class SilenceLimit {
    /** The last of it counts only once it has been noticed, since this thread may have stalled and have the socket yet to read. */
    private static final long LAST_CHANCE_NANOS = MILLISECONDS.toNanos(300);

    private final long limitNanos;
    private boolean isNoticed;
    private long noticedNanos;

    SilenceLimit(long limitNanos) {
        this.limitNanos = limitNanos;
    }

    boolean hasPassed(long heardNanos, long nowNanos) {
        noticedNanos = isNoticed ? noticedNanos : nowNanos;
        isNoticed = nowNanos - heardNanos > limitNanos - LAST_CHANCE_NANOS;
        return isNoticed && nowNanos - noticedNanos >= LAST_CHANCE_NANOS;
    }
}
