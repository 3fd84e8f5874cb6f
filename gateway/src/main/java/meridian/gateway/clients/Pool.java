package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many requests a desk's sessions may have in flight between them, beyond their allowances. A count that suits a fast
 * venue would be seconds of queue in a slow one, so whenever there is a queue, the count follows the rate of outcomes.
 */
final class Pool {
    private static final int LARGEST = 8_192;
    private static final int SMALLEST = 1_024;
    private static final int LARGEST_PART = LARGEST / 2;

    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
    private static final long MEMORY_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long LONGEST_QUEUE_NANOS = MILLISECONDS.toNanos(400);

    /**
     * For each such lag behind the other gateways, the pool is given over again. A replica has to get through everybody's
     * requests, so holding back its own clients would hardly help it, and would put them behind all others as well.
     */
    private static final long LAG_PER_MULTIPLE_NANOS = MILLISECONDS.toNanos(150);

    private static final int LARGEST_MULTIPLE = 6;

    private int base = LARGEST;
    private int multiple = 1;
    private long periodNanos;
    private long answeredBefore;
    /** How many are answered in the time of the longest queue, on average over about the last second. */
    private long fitting;

    Pool(long nowNanos) {
        periodNanos = nowNanos;
    }

    int size() {
        return base * multiple;
    }

    /** No session may have more, even when it is alone. */
    int largestPart() {
        return LARGEST_PART * multiple;
    }

    /** @param answered how many requests have ever stopped being in flight */
    void review(long nowNanos, long answered, long roundTripNanos, long lagNanos) {
        if (nowNanos - periodNanos < PERIOD_NANOS || answered == answeredBefore) {
            return;
        }
        // An outage says nothing about the rate, so it can do no more than halve the estimate.
        long elapsedNanos = Math.min(nowNanos - periodNanos, MEMORY_NANOS / 2);
        fitting += ((answered - answeredBefore) * LONGEST_QUEUE_NANOS - fitting * elapsedNanos) / MEMORY_NANOS;
        boolean queueing = roundTripNanos - lagNanos >= PERIOD_NANOS;
        base = (int) Math.max(SMALLEST, Math.min(LARGEST, queueing ? fitting : 2 * base));
        multiple = (int) Math.min(LARGEST_MULTIPLE, 1 + lagNanos / LAG_PER_MULTIPLE_NANOS);
        periodNanos = nowNanos;
        answeredBefore = answered;
    }
}
