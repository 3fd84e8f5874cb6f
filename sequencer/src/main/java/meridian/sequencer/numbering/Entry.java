package meridian.sequencer.numbering;

import meridian.platform.Miniature;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What the leader puts in one Raft entry.
 *
 * <pre>
 * u8 format, u8 tick (0 or 1), i64 the leader's venue time, batches
 * </pre>
 */
public final class Entry {
    public static final int HEADER_BYTES = 10;
    public static final int MAX_BYTES = Miniature.size(1 << 20, 4 << 10);

    private static final byte FORMAT = 1;
    private static final int TICK = 1;
    private static final int TIME = 2;

    private Entry() {}

    public static void putHeader(MutableDirectBuffer entry, boolean tick, long timeNanos) {
        entry.putByte(0, FORMAT);
        entry.putByte(TICK, (byte) (tick ? 1 : 0));
        entry.putLong(TIME, timeNanos);
    }

    static void requireKnownFormat(DirectBuffer entry) {
        if (entry.getByte(0) != FORMAT) {
            throw new IllegalStateException("this binary cannot read entries of format " + entry.getByte(0));
        }
    }

    static boolean ticks(DirectBuffer entry) {
        return entry.getByte(TICK) != 0;
    }

    public static long timeNanos(DirectBuffer entry) {
        return entry.getLong(TIME);
    }
}
