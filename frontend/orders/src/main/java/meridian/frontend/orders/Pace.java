package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How fast the venue has answered a desk in the last moments of a flood. A flood can make the venue slower, as when it meets cold code, and
 * the {@link Window} takes several round trips to learn that. See {@code journal/785}.
 */
final class Pace {
    private static final long SHORTEST_SAMPLE_NANOS = MILLISECONDS.toNanos(40);
    private static final double NO_FLOOD = Double.MAX_VALUE;

    /** The best of these counts. A pause of any length is only one of them, and so cannot pass for slowness. */
    private final double[] answersPerNano = {NO_FLOOD, NO_FLOOD, NO_FLOOD};

    private int oldest;
    private long startNanos;
    private long answeredBefore;
    private long receivedBefore;

    Pace(long nowNanos) {
        startNanos = nowNanos;
    }

    /** @param overloaded whether clients are told to hold back, which hides a flood */
    void poll(long nowNanos, Window window, int unanswered, boolean overloaded) {
        long sampleNanos = nowNanos - startNanos;
        long answers = window.answered() - answeredBefore;
        if (sampleNanos < SHORTEST_SAMPLE_NANOS || (answers == 0 && unanswered > 0)) {
            return;
        }
        long received = window.answered() + unanswered;
        boolean floods = overloaded || window.isFlood(received - receivedBefore, sampleNanos);
        answersPerNano[oldest] = floods ? (double) answers / sampleNanos : NO_FLOOD;
        oldest = (oldest + 1) % answersPerNano.length;
        startNanos = nowNanos;
        answeredBefore = window.answered();
        receivedBefore = received;
    }

    /** How long so many requests would take, or 0 if there is no flood. */
    long nanosFor(int requests) {
        return (long) (requests / Math.max(answersPerNano[0], Math.max(answersPerNano[1], answersPerNano[2])));
    }
}
