package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;

/**
 * How many requests a desk may have in flight, which is from when they go to the sequence until their outcomes are back. That
 * bounds every queue on the way, where nobody has priority. The limit follows the round trip: it grows while there is room, and
 * shrinks when the round trip passes its target. All desks wait in one queue and add the same constant, so they settle on equal
 * limits without hearing of each other. See {@code journal/161}.
 */
final class Credits {

    private static final long LONGEST_IDLE_TRIP_NANOS = MILLISECONDS.toNanos(250);
    private static final long IDLE_TRIP_GROWTH_NANOS = MILLISECONDS.toNanos(1) / 10;
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    /** Where the limit drifts while it is not reached, so that a burst or a slow fsync finds room. */
    static final int USUAL = Miniature.size(1_024, 32);

    private static final int MOST = Miniature.size(16_384, 256);
    private static final int RESERVE = Miniature.size(64, 8);
    private static final int INCREMENT = Miniature.size(64, 8);

    private final int fewest;
    private final int cyclesPerTrip;

    private int limit = USUAL;
    private int inFlight;
    private long returned;
    private boolean ranOut;

    /** A round trip is over when as many have been returned as had been taken at its start. */
    private long returnedAtEnd;

    private long startedNanos;
    private long roundTripNanos;
    private boolean tripHasRequests;

    /** The shortest round trip. It may grow only while the limit is not reached, or a standing queue would pass for distance. */
    private long idleTripNanos = LONGEST_IDLE_TRIP_NANOS;

    private long reviewedNanos;
    private long polledNanos;
    private long longestCycleNanos;

    /** @param cyclesPerTrip how many of the desk's own cycles a round trip may take before that counts as a queue */
    Credits(int fewest, int cyclesPerTrip, long nowNanos) {
        this.cyclesPerTrip = cyclesPerTrip;
        this.fewest = fewest;
        startedNanos = reviewedNanos = polledNanos = nowNanos;
    }

    boolean areLeft() {
        ranOut |= inFlight >= limit;
        return inFlight < limit;
    }

    /** For cancels. */
    boolean haveReserve() {
        return inFlight < limit + RESERVE;
    }

    /** A turn that has begun may overdraw. */
    void take() {
        inFlight++;
    }

    void giveBack() {
        inFlight--;
        returned++;
    }

    /** The target is the round trip of an idle venue, and a queue on top of it. */
    void poll(long nowNanos, long idleNanos, long queueNanos) {
        longestCycleNanos = Math.max(longestCycleNanos, nowNanos - polledNanos);
        polledNanos = nowNanos;
        if (returned < returnedAtEnd) {
            return;
        }
        roundTripNanos = nowNanos - startedNanos;
        idleTripNanos = tripHasRequests ? Math.min(idleTripNanos, roundTripNanos) : idleTripNanos;
        tripHasRequests = inFlight > 0;
        startedNanos = nowNanos;
        returnedAtEnd = returned + inFlight;
        if (nowNanos - reviewedNanos >= REVIEW_INTERVAL_NANOS) {
            reviewedNanos = nowNanos;
            // The desk's own cycle is no queue that credits could shorten.
            review(Math.max(idleNanos, cyclesPerTrip * longestCycleNanos) + queueNanos);
        }
    }

    private void review(long targetNanos) {
        // An outage is one round trip, so it can do no more than halve the limit.
        double factor = Math.max(0.5, Math.min(1.5, (double) targetNanos / Math.max(1, roundTripNanos)));
        double wanted = ranOut || factor < 1 ? limit * factor + INCREMENT : limit + (USUAL - limit) / 16.0;
        limit = (int) Math.max(fewest, Math.min(MOST, wanted));
        idleTripNanos = Math.min(LONGEST_IDLE_TRIP_NANOS, idleTripNanos + (ranOut ? 0 : IDLE_TRIP_GROWTH_NANOS));
        ranOut = false;
        longestCycleNanos = 0;
    }

    /** The last one, or the present one so far if that is longer. */
    long roundTripNanos(long nowNanos) {
        return Math.max(roundTripNanos, nowNanos - startedNanos);
    }

    long idleTripNanos() {
        return idleTripNanos;
    }

    int limit() {
        return limit;
    }
}
