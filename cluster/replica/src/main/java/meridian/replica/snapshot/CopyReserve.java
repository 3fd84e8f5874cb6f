package meridian.replica.snapshot;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.core.store.CopyMemory;

/** Keeps the memory for a copy of the state ready while the venue is so busy that it takes a snapshot every minute. */
public final class CopyReserve {
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final CopyMemory memory;
    private final SnapshotSchedule schedule;
    private final Executor background;
    private long reviewedSequence;
    private long reviewedNanos;
    private long busyUntilNanos;
    private volatile long wantedBytes;

    public CopyReserve(CopyMemory memory, SnapshotSchedule schedule, Executor background) {
        this.memory = memory;
        this.schedule = schedule;
        this.background = background;
    }

    public void poll(long sequence, long venueNanos, long stateBytes) {
        if (venueNanos - reviewedNanos >= REVIEW_NANOS) {
            double minutes = (double) (venueNanos - reviewedNanos) / MINUTE_NANOS;
            if (schedule.isDue((long) ((sequence - reviewedSequence) / minutes), MINUTE_NANOS)) {
                busyUntilNanos = venueNanos + MINUTE_NANOS;
            }
            reviewedSequence = sequence;
            reviewedNanos = venueNanos;
            // Indexes are not copied.
            want(venueNanos < busyUntilNanos ? stateBytes / 8 * 7 : 0);
        }
    }

    /** For when the core is given up, since loading the next takes memory too. */
    public void release() {
        want(0);
    }

    private void want(long bytes) {
        if (bytes != wantedBytes) {
            wantedBytes = bytes;
            background.execute(() -> memory.keep(wantedBytes));
        }
    }
}
