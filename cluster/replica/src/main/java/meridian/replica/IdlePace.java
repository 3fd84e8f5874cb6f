package meridian.replica;

import java.util.concurrent.TimeUnit;

/**
 * How long a replica sleeps before it looks at the stream again, since shared memory wakes nobody. The naps lengthen as
 * a lull does, so that the price feeds of an otherwise idle venue do not keep it busy.
 */
final class IdlePace {
    private static final long OFF_PATH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long ORDER_PATH_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
    /** A shorter silence is a hiccup in trading, after which orders are in a hurry. */
    private static final long LULL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** After this the venue is idle, and its next order may wait a millisecond longer. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int NAPS_PER_LULL = 8;

    private IdlePace() {}

    static long napNanos(boolean onOrderPath, long quietNanos) {
        long shortest = onOrderPath ? ORDER_PATH_NANOS : OFF_PATH_NANOS;
        long longest = onOrderPath ? OFF_PATH_NANOS : 2 * OFF_PATH_NANOS;
        if (quietNanos > IDLE_NANOS) {
            return 2 * longest;
        }
        return Math.max(shortest, Math.min(longest, (quietNanos - LULL_NANOS) / NAPS_PER_LULL));
    }
}
