package meridian.client.session;

/**
 * Estimates venue time from the stamps on responses and the local monotonic clock, so the local wall clock may be as wrong
 * as it likes. A stamp was made before its response arrived and, on an outcome, after its request left.
 */
final class VenueTime {
    /** Between two of the gateway's time notices, in which venue time can run 0.2% slow. */
    private static final long MAX_DRIFT_NANOS = 95_000_000;

    private long offsetNanos = Long.MIN_VALUE;

    long at(long localNanos) {
        return localNanos + offsetNanos;
    }

    /** The stamp may be old, as in a replay, so it can only move the estimate forwards. */
    void stampedBefore(long venueNanos, long localNanos) {
        offsetNanos = Math.max(offsetNanos, venueNanos - localNanos);
    }

    void stampedAfter(long venueNanos, long localNanos) {
        offsetNanos = Math.min(offsetNanos, venueNanos - localNanos);
    }

    /** The stamp is probably fresh, but may have waited in a socket. So it takes back no more than drift could add. */
    void stampedAt(long venueNanos, long localNanos) {
        offsetNanos = Math.max(venueNanos - localNanos + MAX_DRIFT_NANOS, offsetNanos) - MAX_DRIFT_NANOS;
    }
}
