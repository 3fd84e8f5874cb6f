package meridian.history;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import meridian.stream.block.Block;
import meridian.stream.net.Feeder;

/**
 * What time it is at the venue, by the newest record that the relays have shown and the time that has passed since. This machine's
 * wall clock has no part in it.
 */
final class VenueTime {
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long NONE = 0;

    private final Feeder heads;
    private long wanted = NONE;
    private long wantedNanos;
    private long lastRead = NONE;
    private volatile OptionalLong aheadNanos = OptionalLong.empty();

    VenueTime(Feeder heads, long nowNanos) {
        this.heads = heads;
        wantedNanos = nowNanos - ROUND_NANOS;
    }

    /** Keeps the links up, and takes one block a round. A head that has not moved on says nothing new of the time. */
    void poll(long nowNanos) {
        long head = heads.head(nowNanos);
        if (head > lastRead && nowNanos - wantedNanos >= ROUND_NANOS) {
            wanted = head;
            wantedNanos = nowNanos;
        }
        Block block = wanted == NONE ? null : heads.blockAt(wanted, nowNanos);
        if (block != null) {
            aheadNanos = OptionalLong.of(block.timeNanos() - wantedNanos);
            lastRead = wanted;
            wanted = NONE;
        }
        heads.follow(Math.max(1, wanted), wanted != NONE, nowNanos);
    }

    /** Its numbers may be lower than those of the last. */
    void onNewTimeline() {
        lastRead = NONE;
    }

    /** For any thread. Empty until a relay has been heard. */
    OptionalLong at(long nowNanos) {
        OptionalLong ahead = aheadNanos;
        return ahead.isPresent() ? OptionalLong.of(nowNanos + ahead.getAsLong()) : ahead;
    }
}
