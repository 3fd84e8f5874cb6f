package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many requests a desk's sessions may have in flight between them. A count that suits a fast venue would be seconds of
 * queue in a slow one, so whenever there is a queue, the count follows the rate at which it is served.
 */
final class Pool {
    private static final int LARGEST = 8_192;
    private static final int SMALLEST = 256;
    private static final int LARGEST_PART = LARGEST / 2;

    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);
    private static final long MEMORY_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long LONGEST_QUEUE_NANOS = MILLISECONDS.toNanos(400);

    /**
     * For each such lag behind gateways that are not waiting for it, the pool is given over again. A replica has to get through
     * everybody's requests, so holding back its own clients would hardly help it, and would put them behind all others as well.
     */
    private static final long LAG_PER_MULTIPLE_NANOS = MILLISECONDS.toNanos(150);

    private static final int LARGEST_MULTIPLE = 6;

    private int base = LARGEST;
    private double multiple = 1;
    private long periodNanos;
    private double served;
    /** How many are served in the time of the longest queue, on average over about the last second. */
    private double fitting;

    Pool(long nowNanos) {
        periodNanos = nowNanos;
    }

    int size() {
        return (int) (base * multiple);
    }

    /** No session may have more, even when it is alone. */
    int largestPart() {
        return (int) (LARGEST_PART * multiple);
    }

    /** For a desk that goes at its own pace, and whose replica is so far behind the others'. */
    void reviewAlone(long nowNanos, long answered, long roundTripNanos, long lagNanos) {
        if (resize(nowNanos, answered, roundTripNanos - lagNanos)) {
            multiple = Math.min(LARGEST_MULTIPLE, 1 + lagNanos / LAG_PER_MULTIPLE_NANOS);
        }
    }

    /**
     * In a {@link Convoy} all desks wait in one queue. Pools that followed their own rates would keep any unfair split of it.
     *
     * @param fairPart this desk's share of the records that have been applied since the last review
     * @param beforeRearNanos the part of its round trip that is spent behind the convoy's rear; negative if it is ahead
     */
    void reviewInConvoy(long nowNanos, double fairPart, long roundTripNanos, long beforeRearNanos) {
        if (resize(nowNanos, fairPart, roundTripNanos - beforeRearNanos)) {
            multiple = Math.min(LARGEST_MULTIPLE, 1 + Math.max(0.0, beforeRearNanos) / LONGEST_QUEUE_NANOS);
        }
    }

    private boolean resize(long nowNanos, double newlyServed, long queueNanos) {
        served += newlyServed;
        if (nowNanos - periodNanos < PERIOD_NANOS || served == 0) {
            return false;
        }
        // An outage says nothing about the rate, so it can do no more than halve the estimate.
        long elapsedNanos = Math.min(nowNanos - periodNanos, MEMORY_NANOS / 2);
        fitting += (served * LONGEST_QUEUE_NANOS - fitting * elapsedNanos) / MEMORY_NANOS;
        base = (int) Math.max(SMALLEST, Math.min(LARGEST, queueNanos >= PERIOD_NANOS ? fitting : 2 * base));
        periodNanos = nowNanos;
        served = 0;
        return true;
    }
}
