package meridian.replica;

/**
 * Where the head of the sequence stood a moment ago. A replica that has got that far is caught up in time, whatever the
 * rate. Only this machine's monotonic clock is used: comparing records' times with a wild wall clock would say anything.
 */
final class RecentHead {
    private final long maxAgeNanos;

    private long older;
    private long olderAtNanos;
    private long newer;
    private long newerAtNanos;

    RecentHead(long maxAgeNanos) {
        this.maxAgeNanos = maxAgeNanos;
    }

    /** Returns a head that was seen within that time, as long ago as two samples allow. */
    long sample(long nowNanos, long head) {
        if (newer == 0 || nowNanos - newerAtNanos >= maxAgeNanos / 2) {
            older = newer;
            olderAtNanos = newerAtNanos;
            newer = head;
            newerAtNanos = nowNanos;
        }
        return older > 0 && nowNanos - olderAtNanos <= maxAgeNanos ? older : newer;
    }
}
