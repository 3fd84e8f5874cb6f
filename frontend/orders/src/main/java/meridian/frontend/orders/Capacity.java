package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many requests the venue is measured to answer for this desk in a second. No more than that may await an outcome, if each is to
 * have one within 2 s, so beyond it the desk shortens its clients' windows. In an election nothing else shows that. Below it
 * nobody need be refused for as long as shedding keeps up.
 */
final class Capacity {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final double SECOND_NANOS = 1e9;

    /** A venue that had nobody waiting could have done more. So steady traffic fills it no sooner than it fills a window. */
    private static final double HEADROOM = 1.25;

    /** A desk that has never been busy knows nothing, and a burst must not find it full. */
    private static final int LEAST = 2 * Credits.USUAL;

    /** By then the long backlog that started the shedding should be gone. */
    private static final long SHEDDING_TELLS_NANOS = MILLISECONDS.toNanos(500);

    /** So short a backlog leaves room for an election on top of it, whichever way it is moving. */
    private static final double HARMLESS_SECONDS = 1 / 3.0;

    private double perSecond;
    private long startedNanos;
    private int outcomes;
    private boolean stalled;
    private long notSheddingNanos;
    private boolean sheddingFails;

    Capacity(long nowNanos) {
        startedNanos = notSheddingNanos = nowNanos;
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

    /**
     * Where shedding does not clear the backlog, only refusals can, for as long as that overload lasts.
     *
     * @param savesNothing if that is known without trying
     */
    void followShedding(boolean shedding, boolean savesNothing, int unanswered, long nowNanos) {
        notSheddingNanos = shedding ? notSheddingNanos : nowNanos;
        boolean clearsNothing =
                nowNanos - notSheddingNanos > SHEDDING_TELLS_NANOS && unanswered > HARMLESS_SECONDS * perSecond;
        sheddingFails = shedding && (sheddingFails || savesNothing || clearsNothing);
    }

    boolean isExceededBy(int unanswered) {
        return sheddingFails || unanswered > Math.max(LEAST, perSecond);
    }
}
