package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many requests the venue is measured to answer for this desk in a second. No more than that may await an outcome, if each is to
 * have one within 2 s, so beyond it the desk shortens its clients' windows. In an election nothing else shows that.
 */
final class Capacity {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final double SECOND_NANOS = 1e9;

    /** A venue that had nobody waiting could have done more. So steady traffic fills it no sooner than it fills a window. */
    private static final double HEADROOM = 1.25;

    /** A desk that has never been busy knows nothing, and a burst must not find it full. */
    private static final int LEAST = 2 * Credits.USUAL;

    private double perSecond;
    private long startedNanos;
    private int outcomes;
    private boolean stalled;

    Capacity(long nowNanos) {
        startedNanos = nowNanos;
    }

    void onOutcome() {
        outcomes++;
    }

    /** A stall says nothing of what the venue will do after it. */
    void onStall() {
        stalled = true;
    }

    /** @param crowdedNanos for how long somebody has been waiting for a turn */
    void review(long nowNanos, long crowdedNanos) {
        long intervalNanos = nowNanos - startedNanos;
        if (intervalNanos < INTERVAL_NANOS) {
            return;
        }
        boolean wasFull = crowdedNanos >= intervalNanos;
        double shown = (wasFull ? 1 : HEADROOM) * outcomes * SECOND_NANOS / intervalNanos;
        if (shown > perSecond) {
            perSecond += (shown - perSecond) / 2;
        } else if (!stalled) {
            // What a desk could do while the others were idle says little about its share, so even a quiet spell wears
            // the figure down.
            perSecond += (shown - perSecond) / (wasFull ? 4 : 16);
        }
        startedNanos = nowNanos;
        outcomes = 0;
        stalled = false;
    }

    boolean isExceededBy(int unanswered) {
        return unanswered > Math.max(LEAST, perSecond);
    }
}
