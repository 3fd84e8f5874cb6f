package meridian.sequencer.numbering;

import java.util.OptionalLong;
import meridian.platform.Miniature;
import meridian.protocol.sbe.TimelineStartedEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the leader puts in one Raft entry.
 *
 * <pre>
 * u8 version, u8 tick (0 or 1), i64 the leader's venue time, i64 its lead over the clocks,
 * i32 how many bits of the batches are 0, batches
 * </pre>
 *
 * The version is the cluster version that the leader knew to be final. It decides the layout, and how the entry is numbered.
 * An entry that begins a timeline has 2 in place of the tick, and a {@link TimelineStart} in place of the batches. From version 5 it
 * has 3 instead if venue time may have missed the outage, and then first an i64 that says by how much. A tick is 4 for as long as that may be so.
 */
public final class Entry {
    public static final int HEADER_BYTES = 22;
    public static final int MAX_BYTES = Miniature.size(1 << 20, 4 << 10);

    private static final byte BEGINS_TIMELINE = 2;
    private static final byte BEGINS_UNMEASURED = 3;
    private static final byte TICKS_UNMEASURED = 4;
    private static final int TICK = 1;
    private static final int TIME = 2;
    private static final int LEAD = 10;
    private static final int ZERO_BITS = 18;

    private Entry() {}

    public static void putHeader(MutableDirectBuffer entry, int version, boolean tick, long timeNanos, long leadNanos) {
        entry.putByte(0, (byte) version);
        entry.putByte(TICK, (byte) (tick ? 1 : 0));
        entry.putLong(TIME, timeNanos);
        entry.putLong(LEAD, leadNanos);
    }

    /** For a header whose time no majority of clocks has set. */
    public static void markUnmeasured(MutableDirectBuffer entry) {
        if (ticks(entry) && canSayUnmeasured(version(entry))) {
            entry.putByte(TICK, TICKS_UNMEASURED);
        }
    }

    private static boolean canSayUnmeasured(int version) {
        return version >= TimelineStartedEncoder.unmeasuredSinceVersion();
    }

    /** @param missedNanos empty if the clocks have measured the outage */
    public static byte[] beginning(
            int version, TimelineStart start, long timeNanos, long leadNanos, OptionalLong missedNanos) {
        TimelineStart body = start.in(version);
        boolean unmeasured = missedNanos.isPresent() && canSayUnmeasured(version);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[startOffset(unmeasured) + body.bytes()]);
        putHeader(entry, version, false, timeNanos, leadNanos);
        entry.putByte(TICK, unmeasured ? BEGINS_UNMEASURED : BEGINS_TIMELINE);
        if (unmeasured) {
            entry.putLong(HEADER_BYTES, missedNanos.getAsLong());
        }
        body.encode(entry, startOffset(unmeasured));
        seal(entry, entry.capacity());
        return entry.byteArray();
    }

    /** To be called once the batches are in place. */
    public static void seal(MutableDirectBuffer entry, int length) {
        entry.putInt(ZERO_BITS, zeroBits(entry, length));
    }

    /**
     * False if any sectors of it have turned to zeros, which can only raise the true count and lower the recorded one. Raft's
     * checksum is linear, so a trader can write a sector whose loss it would miss.
     */
    public static boolean isWhole(DirectBuffer entry) {
        return entry.capacity() >= HEADER_BYTES && entry.getInt(ZERO_BITS) == zeroBits(entry, entry.capacity());
    }

    private static int zeroBits(DirectBuffer entry, int length) {
        int count = 0;
        int at = HEADER_BYTES;
        for (; at + Long.BYTES <= length; at += Long.BYTES) {
            count += Long.bitCount(~entry.getLong(at));
        }
        for (; at < length; at++) {
            count += Integer.bitCount(~entry.getByte(at) & 0xFF);
        }
        return count;
    }

    public static int version(DirectBuffer entry) {
        return Byte.toUnsignedInt(entry.getByte(0));
    }

    static boolean beginsTimeline(DirectBuffer entry) {
        return entry.getByte(TICK) == BEGINS_TIMELINE || followsUnmeasuredOutage(entry);
    }

    static TimelineStart timelineStart(DirectBuffer entry) {
        return TimelineStart.decode(entry, startOffset(followsUnmeasuredOutage(entry)));
    }

    private static int startOffset(boolean unmeasured) {
        return HEADER_BYTES + (unmeasured ? Long.BYTES : 0);
    }

    static OptionalLong missedNanos(DirectBuffer entry) {
        return followsUnmeasuredOutage(entry) ? OptionalLong.of(entry.getLong(HEADER_BYTES)) : OptionalLong.empty();
    }

    /** The length of its tick's payload, of which nothing else matters. */
    static int tickBytes(DirectBuffer entry) {
        return entry.getByte(TICK) == TICKS_UNMEASURED ? 1 : 0;
    }

    private static boolean followsUnmeasuredOutage(DirectBuffer entry) {
        return entry.getByte(TICK) == BEGINS_UNMEASURED;
    }

    static boolean ticks(DirectBuffer entry) {
        return entry.getByte(TICK) != 0;
    }

    public static long leadNanos(DirectBuffer entry) {
        return entry.getLong(LEAD);
    }

    public static long timeNanos(DirectBuffer entry) {
        return entry.getLong(TIME);
    }
}
