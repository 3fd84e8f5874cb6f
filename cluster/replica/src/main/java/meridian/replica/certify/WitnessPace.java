package meridian.replica.certify;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;

/**
 * How far the sequence may go if one witness is to stay close behind. The venue waits only for a witness that works and still loses
 * ground. One that has stalled, or is far too slow, is given up until it has caught up by itself. Times are in samples.
 */
final class WitnessPace {
    static final long GIVEN_UP = -1;

    /** A witness that is waited for may be behind by what it applies in this time. */
    private static final int SLACK = samplesIn(400);

    /** From this lag on it always has work, so what it applies shows what it can. */
    private static final int BUSY = SLACK / 2;

    /** The wait begins when its lag is about to pass this. A steady lag below it, as over a long link, costs nothing. */
    private static final int LONGEST_LAG = samplesIn(800);

    private static final int PAUSED = samplesIn(150);
    private static final int STALLED = samplesIn(1_000);

    /** The limit outlasts a lull, since a new flood would put seconds of its work in the sequence before the limit was back. */
    private static final int LULL = samplesIn(10_000);

    /** It is not worth having if it takes the venue down to one part in so many of its pace. */
    private static final int FAR_SLOWER = 20;

    private static final int LEAST_ALLOWANCE = Miniature.size(512, 32);

    private final Samples applied = new Samples();
    private final Samples lags = new Samples();

    private long claimed;
    private int still;
    private int moving;
    private boolean givenUp = true;

    /** Positive while it is waited for. */
    private int untilRelease;

    /** What the venue did in {@link #SLACK} before it began to wait. */
    private long freePace;

    private long allowance;
    private long limit;

    private static int samplesIn(long millis) {
        return (int) (MILLISECONDS.toNanos(millis) / SpareWitness.SAMPLE_NANOS);
    }

    void onClaim(long sequence) {
        claimed = Math.max(claimed, sequence);
    }

    /** @param venue the certified record, with this sample in it. No claim counts beyond that, so a wild one does not last */
    void sample(Samples venue) {
        applied.add(Math.max(applied.ago(0), Math.min(claimed, venue.ago(0))));
        claimed = 0;
        int lag = venue.samplesAbove(applied.ago(0));
        lags.add(lag);
        still = applied.growthOver(1) > 0 || lag == 0 ? 0 : Math.min(STALLED, still + 1);
        moving = still < PAUSED ? Math.min(SLACK, moving + 1) : 0;

        if (untilRelease == 0 && !givenUp && losesGround(lag)) {
            untilRelease = LULL;
            freePace = venue.growthOver(SLACK);
            limit = venue.ago(0) + applied.growthOver(BUSY);
        }
        if (untilRelease > 0) {
            moveLimit(venue.ago(0), lag);
        }
        givenUp = givenUp ? lag >= BUSY / 2 : still == STALLED || isFarSlower(lag);
        untilRelease = givenUp ? 0 : untilRelease;
    }

    private boolean losesGround(int lag) {
        long lost = lags.growthOver(SLACK);
        return moving == SLACK && lag >= BUSY && lost >= 0 && lag + 2 * lost > LONGEST_LAG;
    }

    private boolean isFarSlower(int lag) {
        int measured = Samples.KEPT - 1;
        return untilRelease > 0
                && lag == Samples.KEPT
                && applied.growthOver(measured) * SLACK * FAR_SLOWER < freePace * measured;
    }

    /** Trading never stops for it. While it is beyond its allowance, the limit moves on at a part of its pace. */
    private void moveLimit(long certified, int lag) {
        long pace = Math.max(LEAST_ALLOWANCE, applied.growthOver(SLACK));
        allowance = lag >= BUSY ? pace : Math.max(allowance, pace);
        untilRelease = lag >= BUSY ? LULL : untilRelease - 1;
        boolean isFarBehind = certified - applied.ago(0) > 3 * allowance;
        long earned = applied.growthOver(1) * (isFarBehind ? 5 : 9) / 10;
        // Urgent requests pass the limit. What they owe is bounded, and so is what a lull saves up.
        limit = Math.max(certified - allowance, Math.min(certified + allowance, limit + earned));
        limit = Math.max(limit, applied.ago(0) + allowance);
    }

    /** The record that it has applied, or {@link #GIVEN_UP}. */
    long reach() {
        return givenUp ? GIVEN_UP : applied.ago(0);
    }

    /** One that has paused may have hung, and nobody waits to find out. */
    long limit() {
        return untilRelease == 0 || still >= PAUSED ? SpareWitness.NO_LIMIT : limit;
    }
}
