package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The part of a round trip that is no queue, such as distance or a slow fsync. A {@link Window} that took it for one would shrink with
 * every trip, and starve a venue that has time to spare. See {@code journal/342}.
 */
final class Latency {
    static final long LONGEST_DRIFT_NANOS = MILLISECONDS.toNanos(250);

    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(600);
    private static final int DRIFT = 100;
    private static final double LESS_WORK = 0.85;
    private static final double LONGER_TRIP = 1.15;

    /** The shortest round trip. It grows only while the window is not full, or a standing queue would pass for distance. */
    private long shortestNanos;

    /** What smaller windows have failed to remove. It fades, since the venue may only have been getting slower. */
    private long stubbornNanos;

    /** Of the round trips that have all been too long, and no longer than this. 0 if the last one was not. */
    private long lateTripNanos;

    private double mostRecordsPerSecond;
    private double calmRecordsPerSecond;

    private boolean spansSites;

    long nanos() {
        return Math.max(spansSites ? LONGEST_DRIFT_NANOS : shortestNanos, stubbornNanos);
    }

    /** While the venue moves, round trips get longer at a stroke, and finding that out by trial would take seconds. */
    void setSpansSites(boolean spans) {
        spansSites = spans;
    }

    /** @param calm whether nobody waited and nothing stalled meanwhile */
    void onTrip(long tripNanos, boolean calm) {
        shortestNanos = Math.min(shortestNanos, tripNanos);
        stubbornNanos = Math.min(stubbornNanos - (calm ? 0 : stubbornNanos / DRIFT), tripNanos);
        if (calm) {
            shortestNanos = Math.min(LONGEST_DRIFT_NANOS, shortestNanos + tripNanos / DRIFT);
        }
    }

    void onCalm(double recordsPerSecond, double weight) {
        calmRecordsPerSecond += (recordsPerSecond - calmRecordsPerSecond) * weight;
    }

    /**
     * A queue keeps the venue working, and gets shorter as the windows shrink. So if trips stay too long while the whole venue does less, they
     * are no queue. A desk's own rate would not do, since that also falls when it yields to another. Returns whether that has just been found.
     *
     * @param sheds rejections are cheap, so the rate then swings with their share. Only less than was done in the calm proves anything
     */
    boolean provesStubborn(long tripNanos, boolean tooLong, boolean sheds, double recordsPerSecond) {
        double usual = sheds ? Math.min(calmRecordsPerSecond, mostRecordsPerSecond) : mostRecordsPerSecond;
        if (!tooLong || tripNanos > LONGER_TRIP * lateTripNanos) {
            lateTripNanos = tooLong ? tripNanos : 0;
            mostRecordsPerSecond = recordsPerSecond;
        } else if (recordsPerSecond < LESS_WORK * usual) {
            stubbornNanos = Math.min(LONGEST_NANOS, Math.min(tripNanos, lateTripNanos));
            lateTripNanos = 0;
            return true;
        }
        mostRecordsPerSecond = Math.max(mostRecordsPerSecond, recordsPerSecond);
        return false;
    }
}
