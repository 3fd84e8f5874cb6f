package meridian.frontend.orders;

/**
 * The part of a ping to the replicas that is no queue. A ping that stays the same is taken for the link's length, which widens the
 * {@link Window}. If the link is full instead, that lengthens the ping, and so undoes the mistake. See {@code journal/bugs/LT1}.
 */
final class LinkLength {
    private static final double SAME_PING = 0.1;
    private static final int STEADY_TRIPS = 2;

    private long pingNanos;
    private int steadyTrips;

    long nanos() {
        return steadyTrips == STEADY_TRIPS ? Math.min(pingNanos, Latency.LONGEST_NANOS) : 0;
    }

    void onTrip(long lastPingNanos) {
        boolean same = Math.abs(lastPingNanos - pingNanos) <= SAME_PING * pingNanos;
        steadyTrips = same ? Math.min(STEADY_TRIPS, steadyTrips + 1) : 0;
        pingNanos = same ? pingNanos : lastPingNanos;
    }
}
