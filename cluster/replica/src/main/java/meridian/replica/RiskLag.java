package meridian.replica;

import java.util.concurrent.TimeUnit;

/**
 * Whether even the foremost risk replica is falling behind this one. No outcome waits for a risk replica, so front ends would not otherwise
 * know. One that has stopped does not count, nor one that is so far behind that trading would have to wait long for it.
 */
public final class RiskLag {
    /** A lag of half of this begins to count. It takes about a second more to turn it round. */
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** From half of this on, a lag begins to be given up. */
    private static final long HOPELESS_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final long STOPPED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RecentHead recentlyCertified = new RecentHead(LONGEST_NANOS);
    private final RecentHead longCertified = new RecentHead(HOPELESS_NANOS);
    private long heard;
    private long reached;
    private long movedNanos;
    private boolean behind;

    /** A risk replica says that it has applied this record. */
    public void onProgress(long sequence) {
        heard = Math.max(heard, sequence);
    }

    /** Must be asked in every cycle, since it remembers how far this replica had got. */
    public boolean isTooLong(long nowNanos, long certified) {
        long due = recentlyCertified.sample(nowNanos, certified);
        long longDue = longCertified.sample(nowNanos, certified);
        long foremost = Math.min(heard, certified); // Nothing vouches for a higher number, so none is remembered.
        heard = 0;
        if (foremost > reached) {
            reached = foremost;
            movedNanos = nowNanos;
            behind = foremost < due && foremost >= longDue;
        }
        return behind && nowNanos - movedNanos < STOPPED_NANOS;
    }
}
