package meridian.replica;

import java.util.concurrent.TimeUnit;

/**
 * Where the head of the sequence stood a moment ago. A replica that has got that far is caught up in time, whatever the
 * rate. Only this machine's monotonic clock is used: comparing records' times with a wild wall clock would say anything.
 */
final class RecentHead {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long older;
    private long olderAtNanos;
    private long newer;
    private long newerAtNanos;

    /** Returns a head that was seen within the last half second, as long ago as two samples allow. */
    long sample(long nowNanos, long head) {
        if (newer == 0 || nowNanos - newerAtNanos >= MAX_AGE_NANOS / 2) {
            older = newer;
            olderAtNanos = newerAtNanos;
            newer = head;
            newerAtNanos = nowNanos;
        }
        return older > 0 && nowNanos - olderAtNanos <= MAX_AGE_NANOS ? older : newer;
    }
}
