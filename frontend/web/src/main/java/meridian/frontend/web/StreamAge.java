package meridian.frontend.web;

import java.util.concurrent.TimeUnit;

/** How much the venue time of an account's stream has lost against this server's clock, since the stream was at its promptest. */
final class StreamAge {
    /** For a lag that a report has shown. */
    private static final long MOST_LOST_NANOS = TimeUnit.MILLISECONDS.toNanos(1_900);

    /** A quiet account's progress is reported only every 2 s, and may then be 2 s late. */
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** A move to another front end begins those first 2 s afresh. */
    private static final long FIRST_WORD_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** The two clocks may part by one in so many. Venue time runs 0.2% slow while it is ahead. */
    private static final int DRIFT = 250;

    private long heardNanos;
    private long venueNanos;
    private long lostNanos;
    private boolean awaitsFirstWord = true;

    StreamAge(long nowNanos) {
        heardNanos = nowNanos;
    }

    void onProgress(long throughVenueNanos, long nowNanos) {
        long elapsedNanos = nowNanos - heardNanos;
        lostNanos = Math.max(0, lostNanos + elapsedNanos - elapsedNanos / DRIFT - (throughVenueNanos - venueNanos));
        venueNanos = throughVenueNanos;
        awaitsFirstWord = false;
        heardNanos = nowNanos;
    }

    void onMoving() {
        awaitsFirstWord = true;
    }

    boolean isLate(long nowNanos) {
        return lostNanos > MOST_LOST_NANOS
                || lostNanos + (nowNanos - heardNanos) > (awaitsFirstWord ? FIRST_WORD_NANOS : LATE_NANOS);
    }
}
