package meridian.replica.snapshot;

import java.util.concurrent.TimeUnit;

/**
 * When a snapshot is due. After a power cut nobody trades until the records since the last one have been replayed, so a
 * venue below its peak takes them sooner than its settings demand, at the pace that the peak has ({@code journal/141}).
 */
public record SnapshotSchedule(long everyMessages, long everyNanos) {
    private static final long EARLY_AFTER_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int EARLY_AFTER_ONE_IN = 10;

    /** Both figures are since the last marker. */
    public boolean isDue(long messages, long nanos) {
        return messages >= everyMessages
                || nanos >= everyNanos
                || (messages >= everyMessages / EARLY_AFTER_ONE_IN && nanos >= EARLY_AFTER_NANOS);
    }
}
