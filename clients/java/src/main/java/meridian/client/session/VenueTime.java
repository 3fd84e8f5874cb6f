package meridian.client.session;

import meridian.protocol.soup.OrderEntry;

/**
 * Estimates venue time from the stamps on responses and the local monotonic clock, so the local wall clock may be as wrong
 * as it likes. A stamp was made before its response arrived and, on an outcome, after its request left.
 */
final class VenueTime {
    /** Between two of the gateway's time notices. */
    private static final long MAX_DRIFT_NANOS = 20_000_000;

    /** A price that has waited this long would be refused anyway. */
    private static final long OLDEST_PRICE_NANOS = 5_000_000_000L;

    private long offsetNanos = Long.MIN_VALUE;
    private long newestStampNanos;

    long at(long localNanos) {
        return localNanos + offsetNanos;
    }

    /**
     * The time to give a price that was seen at that local moment. The local clock runs on through an outage that venue time may not measure,
     * so the estimate alone could make an old price look new.
     */
    long ofObservation(long seenNanos, long nowNanos) {
        long waitedNanos = nowNanos - seenNanos;
        long beyondNanos = waitedNanos > OLDEST_PRICE_NANOS ? -waitedNanos : OrderEntry.LONGEST_GUESS_NANOS;
        return Math.min(at(seenNanos), newestStampNanos + beyondNanos);
    }

    /** The stamp may be old, as in a replay, so it can only move the estimate forwards. */
    void stampedBefore(long venueNanos, long localNanos) {
        newestStampNanos = Math.max(newestStampNanos, venueNanos);
        offsetNanos = Math.max(offsetNanos, venueNanos - localNanos);
    }

    void stampedAfter(long venueNanos, long localNanos) {
        offsetNanos = Math.min(offsetNanos, venueNanos - localNanos);
    }

    /** The stamp is probably fresh, but may have waited in a socket. So it takes back no more than drift could add. */
    void stampedAt(long venueNanos, long localNanos) {
        newestStampNanos = Math.max(newestStampNanos, venueNanos);
        offsetNanos = Math.max(venueNanos - localNanos + MAX_DRIFT_NANOS, offsetNanos) - MAX_DRIFT_NANOS;
    }
}
