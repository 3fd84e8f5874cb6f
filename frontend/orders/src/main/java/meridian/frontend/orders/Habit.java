package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The rate at which a session, or all of a desk's, sent while nobody had to wait, and whether it has kept to that since. */
final class Habit {
    private static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);
    private static final double TOLERANCE = 1.25;

    /** It may be this far ahead of its rate. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(100);

    /** Requests come in a bunch after a stall, and so much of what did not come before it counts in their favour. */
    private static final long SAVED_NANOS = MILLISECONDS.toNanos(1_000);

    private double perNano;
    private double excess;
    private int requests;
    private long reviewedNanos;

    Habit(long nowNanos) {
        reviewedNanos = nowNanos;
    }

    void onRequest() {
        requests++;
    }

    void review(long nowNanos, boolean calm) {
        long passedNanos = nowNanos - reviewedNanos;
        if (calm) {
            perNano += (requests - perNano * passedNanos) / (MEMORY_NANOS + passedNanos);
            excess = 0;
        } else {
            excess += requests - TOLERANCE * perNano * passedNanos;
            excess = Math.max(-perNano * SAVED_NANOS, Math.min(perNano * SAVED_NANOS, excess));
        }
        requests = 0;
        reviewedNanos = nowNanos;
    }

    /** False of a rate so low that a single request is a burst. */
    boolean isKept() {
        return Math.max(1, excess) < perNano * BURST_NANOS;
    }
}
