package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many requests the venue is measured to answer for this desk in a second. No more than that may await an outcome, if each is to
 * have one within 2 s, so beyond it the desk shortens its clients' windows. Below it nobody need be refused, even while orders are shed.
 */
final class Capacity {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final double SECOND_NANOS = 1e9;

    /** A venue that had nobody waiting could have done more. So steady traffic fills it no sooner than it fills a window. */
    private static final double HEADROOM = 1.25;

    /** A desk that has never been busy knows nothing, and a burst must not find it full. */
    private static final int LEAST = 2 * Credits.USUAL;

    /** An overload may last, and must leave most of the 2 s for a failover that comes on top of it. */
    private static final double SHARE_IN_OVERLOAD = 1 / 3.0;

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
        } else if (wasFull && !stalled) {
            perSecond += (shown - perSecond) / 4;
        }
        startedNanos = nowNanos;
        outcomes = 0;
        stalled = false;
    }

    boolean isExceededBy(int unanswered, boolean shedding) {
        return unanswered > Math.max(LEAST, perSecond * (shedding ? SHARE_IN_OVERLOAD : 1));
    }
}
