package meridian.frontend.orders;

/**
 * The part of a ping to the replicas that is no queue. A ping that stays all but the same is taken for the link's length, which widens the
 * {@link Window}. A full link's pings vary, and a wider window lengthens them, which undoes a mistake. See {@code journal/bugs/LT1}.
 */
final class LinkLength {
    private static final double SAME_PING = 0.02;
    private static final double OTHER_PING = 0.1;
    private static final int STEADY_TRIPS = 3;

    private long pingNanos;
    private int steadyTrips;

    long nanos() {
        return steadyTrips == STEADY_TRIPS ? Math.min(pingNanos, Latency.LONGEST_DRIFT_NANOS) : 0;
    }

    void onTrip(long lastPingNanos) {
        double tolerance = steadyTrips == STEADY_TRIPS ? OTHER_PING : SAME_PING;
        boolean same = Math.abs(lastPingNanos - pingNanos) <= tolerance * pingNanos;
        steadyTrips = same ? Math.min(STEADY_TRIPS, steadyTrips + 1) : 0;
        pingNanos = same ? pingNanos : lastPingNanos;
    }
}
