package meridian.replica;

import java.util.concurrent.TimeUnit;
import meridian.platform.Miniature;

/**
 * Spreads the check of every record over a fixed time, however large the state and however long the duty cycles. The
 * steps are small, because orders wait behind each.
 */
final class ScrubPace {
    /** Half of the ten seconds in which idle damage must be found. */
    private static final long PASS_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long SHORTEST_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    /** Time lost beyond this is not made up for: after a pause, the orders that waited come first. */
    private static final long LONGEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** So few cost nothing, and a small state is then checked sooner. */
    private static final int FEWEST_RECORDS = Miniature.size(64, 10);

    /** An order that comes to an idle core waits for no more than these. */
    private static final int RECORDS_PER_IDLE_STEP = 1_000;

    private long steppedAtNanos;

    static long idleNanos(long records) {
        return Math.max(
                SHORTEST_INTERVAL_NANOS,
                Math.min(LONGEST_INTERVAL_NANOS / 2, PASS_NANOS * RECORDS_PER_IDLE_STEP / (records + 1)));
    }

    boolean isDue(long nowNanos) {
        return Math.abs(nowNanos - steppedAtNanos) >= SHORTEST_INTERVAL_NANOS;
    }

    /** How many of the state's records to check now. */
    int step(long nowNanos, long records) {
        long intervalNanos = Math.min(Math.abs(nowNanos - steppedAtNanos), LONGEST_INTERVAL_NANOS);
        steppedAtNanos = nowNanos;
        return (int) Math.max(FEWEST_RECORDS, records * intervalNanos / PASS_NANOS + 1);
    }
}
