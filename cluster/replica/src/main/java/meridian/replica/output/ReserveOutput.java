package meridian.replica.output;

import java.util.concurrent.TimeUnit;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;

/**
 * A longer memory of a role's output, for while no archive answers. It is a second, larger ring, which the role's thread fills from the
 * first, and which exists only until an archive has been back for a while.
 */
public final class ReserveOutput implements AutoCloseable {
    /** Longer than a link takes to open. */
    private static final long ABSENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** An archive answers before it has caught up. */
    private static final long CATCH_UP_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int MESSAGES_PER_CYCLE = 16_384;

    private final OutputRing source;
    private final RecentOutput recent;
    private final int capacityBytes;
    private long answeredNanos;
    private long absentNanos;

    // Null while none is needed.
    private OutputRing ring;
    private RecentOutput kept;

    private long copiedThrough;

    public ReserveOutput(OutputRing source, RecentOutput recent, int capacityBytes, long nowNanos) {
        this.source = source;
        this.recent = recent;
        this.capacityBytes = capacityBytes;
        answeredNanos = nowNanos;
        absentNanos = nowNanos - CATCH_UP_NANOS;
    }

    /** @param released the last record whose output the role has been given */
    public void poll(long nowNanos, long released, boolean anArchiveAnswers) {
        answeredNanos = anArchiveAnswers ? nowNanos : answeredNanos;
        absentNanos = nowNanos - answeredNanos > ABSENCE_NANOS ? nowNanos : absentNanos;
        if (nowNanos - absentNanos >= CATCH_UP_NANOS) {
            close();
            return;
        }
        if (ring == null) {
            // The very oldest would be overwritten while it was being copied.
            copiedThrough = source.forgottenThrough() + (released - source.forgottenThrough()) / 8;
            ring = new OutputRing(source.channels(), capacityBytes, copiedThrough);
            kept = new RecentOutput(ring);
        }
        if (copiedThrough < released) {
            copyTowards(released);
        }
    }

    /** As {@link RecentOutput#read}, for a message that has left the first ring. */
    public long read(Channel channel, int key, long from, int limit, OutputHandler handler) {
        return kept == null ? Long.MAX_VALUE : kept.read(channel, key, from, limit, handler);
    }

    @Override
    public void close() {
        if (ring != null) {
            ring.free();
            ring = null;
            kept = null;
        }
    }

    private void copyTowards(long released) {
        long reached = recent.readRecords(copiedThrough, released, MESSAGES_PER_CYCLE, ring);
        if (reached == copiedThrough) {
            close(); // It would have a hole, so it begins again.
        } else {
            copiedThrough = reached;
            ring.publish();
            kept.skip(reached);
        }
    }
}
