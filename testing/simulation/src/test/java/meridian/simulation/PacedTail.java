package meridian.simulation;

import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.protocol.RecordHandler;
import meridian.stream.StreamTail;

/** Makes a replay take simulated time. */
final class PacedTail extends ForwardingTail {
    private final Clock clock;
    private final long recordNanos;
    private long busyUntilNanos;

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
        busyUntilNanos = clock.nanoTime() + records * recordNanos;
        return records;
    }
}
