package meridian.replica.host;

import java.util.concurrent.TimeUnit;

/**
 * How venue time stands to this process's monotonic clock, by the last of its own announcements that came back. That was stamped after
 * it was sent, so a lag that is worked out from it errs on the long side. It holds even if no further announcement gets through.
 */
public record Bearing(long offsetNanos, long roundTripNanos) {
    /** Until the first has come back, the lag could be anything. */
    public static final Bearing NONE = new Bearing(0, TimeUnit.DAYS.toNanos(1));

    /** Of one who has got to this venue time. That can step forward, so the lag is not believed to shrink between announcements. */
    public long lagNanos(long nowNanos, long venueNanos) {
        return this == NONE ? roundTripNanos : Math.max(roundTripNanos, nowNanos + offsetNanos - venueNanos);
    }
}
