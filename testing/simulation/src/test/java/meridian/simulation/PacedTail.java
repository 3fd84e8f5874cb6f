package meridian.simulation;

import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.protocol.RecordHandler;
import meridian.stream.StreamTail;

/** Makes a replay take simulated time. */
final class PacedTail extends ForwardingTail {
    /** A simulated thread may nap this much too long, which is not to slow the pace. */
    private static final long OVERSLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private final Clock clock;
    private final long recordNanos;
    private long busyUntilNanos;
    private long next;

    PacedTail(Clock clock, int recordsPerSecond, StreamTail tail) {
        super(tail);
        this.clock = clock;
        recordNanos = TimeUnit.SECONDS.toNanos(1) / recordsPerSecond;
        busyUntilNanos = clock.nanoTime();
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        if (clock.nanoTime() < busyUntilNanos) {
            return 0;
        }
        int records = super.poll(handler, Math.min(limit, 50));
        busyUntilNanos = Math.max(busyUntilNanos, clock.nanoTime() - OVERSLEEP_NANOS) + records * recordNanos;
        next += records;
        return records;
    }

    @Override
    public void seek(long sequence) {
        next = sequence;
        super.seek(sequence);
    }

    /** A core with a small ring gives most of a poll back, and must not pay for those records twice. */
    @Override
    public void rewind(long sequence) {
        busyUntilNanos -= (next - sequence) * recordNanos;
        next = sequence;
        super.rewind(sequence);
    }
}
