package meridian.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.collections.LongArrayQueue;

/** When records reached a replica, by its own clock, so that it can say how long the oldest that is not yet served has waited. */
final class Arrivals {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(5);

    /** Five seconds. No desk needs to know by how much a longer wait is too long. */
    private static final int MOST_SAMPLES = 1_000;

    private final LongArrayQueue heads = new LongArrayQueue(MOST_SAMPLES + 1, Long.MIN_VALUE);
    private final LongArrayQueue timesNanos = new LongArrayQueue(MOST_SAMPLES + 1, Long.MIN_VALUE);

    private long sampledNanos;
    private long waitedNanos;

    void review(long nowNanos, long head, long served) {
        while (!heads.isEmpty() && heads.peekLong() <= served) {
            heads.pollLong();
            timesNanos.pollLong();
        }
        boolean isDue = heads.isEmpty() || nowNanos - sampledNanos >= SAMPLE_NANOS;
        if (head > served && isDue && heads.size() < MOST_SAMPLES) {
            heads.addLong(head);
            timesNanos.addLong(nowNanos);
            sampledNanos = nowNanos;
        }
        waitedNanos = heads.isEmpty() ? 0 : nowNanos - timesNanos.peekLong();
    }

    long waitedNanos() {
        return waitedNanos;
    }
}
