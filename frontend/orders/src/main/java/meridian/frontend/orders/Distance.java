package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The part of a round trip in which a request waits in no queue. Replicas say how long their queue is. A disk or a link cannot, but one that
 * has a queue delivers without a break. So the distance grows by breaks in the venue's output, and is never more than the last trip less the
 * replicas' queue. See {@code journal/1261}.
 */
final class Distance {
    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(500);
    private static final long BETWEEN_SITES_NANOS = MILLISECONDS.toNanos(250);

    /** Output comes in batches, and a window has room for breaks of this length anyway. */
    private static final long SHORTEST_BREAK_NANOS = MILLISECONDS.toNanos(25);

    /** A way that gets longer without a break is followed by one part in so many of the time. */
    private static final int DRIFT = 50;

    /** What breaks have shown and no trip has refuted. The replicas' word may be stale, and so counts for only one trip. */
    private long mostNanos;

    private long measuredNanos;
    private long presentBreakNanos;
    private boolean spansSites;

    long nanos() {
        long nanos = Math.min(LONGEST_NANOS, Math.max(measuredNanos, presentBreakNanos));
        return spansSites ? Math.max(BETWEEN_SITES_NANOS, nanos) : nanos;
    }

    /** While the venue moves, the witnesses wait for each other across the sites, and take that for a queue. */
    void setSpansSites(boolean spans) {
        spansSites = spans;
    }

    /**
     * A break counts while it lasts, so that what comes meanwhile goes on in order. That ends once anybody has had to wait, or the break is an
     * outage, since a backlog needs fair turns.
     */
    void duringTrip(Trip trip, boolean crowded) {
        presentBreakNanos = crowded || trip.longestBreakNanos() > Health.TROUBLE_NANOS ? 0 : trip.longestBreakNanos();
    }

    /** @param mayDrift false if the desk's own requests may be what makes the way longer */
    void afterTrip(Trip trip, long nowNanos, long pingNanos, boolean crowded, boolean mayDrift) {
        long tripNanos = trip.nanos(nowNanos);
        // A request waits for the fsync that has begun, and then for its own.
        long shownNanos = trip.longestBreakNanos() > SHORTEST_BREAK_NANOS ? 2 * trip.longestBreakNanos() : 0;
        if (crowded && trip.lostLeader()) {
            shownNanos = Math.min(shownNanos, pingNanos); // The election explains the rest.
        }
        long tookNanos = trip.lastRequestNanos(nowNanos);
        mostNanos = Math.min(tookNanos, Math.max(shownNanos, mostNanos + (mayDrift ? tripNanos / DRIFT : 0)));
        measuredNanos = Math.max(0, Math.min(mostNanos, tookNanos - trip.standingQueueNanos()));
        presentBreakNanos = 0;
    }
}
