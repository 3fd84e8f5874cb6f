package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.List;
import meridian.platform.net.Link;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** The frames between a {@link StreamServer} and its clients. Each starts with its type; unknown types are ignored. */
final class Frames {
    /** To the server: subscription (4), first number (8), {@link Feed} (1). Replaces the last subscription. */
    static final byte SUBSCRIBE = 1;
    /** To the server: witness (4), number (8), chain (8). */
    static final byte ATTEST = 2;
    /** To the server: a number (8) that could not be read from its files. */
    static final byte DAMAGE = 3;
    /**
     * From the server: oldest (8), last (8), retain from (8), flags (1), applied Raft index (8), and each voter's ID (4). Also
     * its heartbeat.
     */
    static final byte STATUS = 4;
    /** From the server: subscription (4), then consecutive blocks, or their headers alone. */
    static final byte DATA = 5;
    /** To the server: a number (8), which may be in its archive. The answer is one {@link #DATA} frame, perhaps empty. */
    static final byte FETCH = 6;

    /** From the server, before its first status and whenever they change: its {@link Timelines}. */
    static final byte TIMELINES = 7;

    // The flags of a status: one bit, and above it the {@link Confirmation}.
    static final int LEADS = 1;
    static final int CONFIRMATION_SHIFT = 1;

    static final int STATUS_HEADER_BYTES = 34;
    static final int DATA_HEADER_BYTES = 5;

    private static final int[] LEAST_BYTES = {1, 14, 21, 9, STATUS_HEADER_BYTES, DATA_HEADER_BYTES, 9, 5};

    private final MutableDirectBuffer out = new ExpandableArrayBuffer();

    void subscribe(Link link, int subscription, long fromSequence, Feed feed) {
        out.putInt(1, subscription, LITTLE_ENDIAN);
        out.putLong(5, fromSequence, LITTLE_ENDIAN);
        out.putByte(13, (byte) feed.ordinal());
        send(link, SUBSCRIBE);
    }

    void attest(Link link, int witnessId, long sequence, long chain) {
        out.putInt(1, witnessId, LITTLE_ENDIAN);
        out.putLong(5, sequence, LITTLE_ENDIAN);
        out.putLong(13, chain, LITTLE_ENDIAN);
        send(link, ATTEST);
    }

    void damage(Link link, long sequence) {
        out.putLong(1, sequence, LITTLE_ENDIAN);
        send(link, DAMAGE);
    }

    void fetch(Link link, long sequence) {
        out.putLong(1, sequence, LITTLE_ENDIAN);
        send(link, FETCH);
    }

    void status(Link link, long oldest, long last, long retainFrom, Standing standing) {
        out.putLong(1, oldest, LITTLE_ENDIAN);
        out.putLong(9, last, LITTLE_ENDIAN);
        out.putLong(17, retainFrom, LITTLE_ENDIAN);
        out.putByte(25, (byte)
                ((standing.leads() ? LEADS : 0) | (standing.confirmation().ordinal() << CONFIRMATION_SHIFT)));
        out.putLong(26, standing.appliedIndex(), LITTLE_ENDIAN);
        List<Integer> voters = standing.voters();
        for (int i = 0; i < voters.size(); i++) {
            out.putInt(STATUS_HEADER_BYTES + i * Integer.BYTES, voters.get(i), LITTLE_ENDIAN);
        }
        send(link, STATUS, STATUS_HEADER_BYTES + voters.size() * Integer.BYTES);
    }

    void timelines(Link link, Timelines timelines) {
        out.putBytes(
                1,
                timelines.encode(ByteBuffer.allocate(timelines.encodedBytes())).array());
        send(link, TIMELINES, 1 + timelines.encodedBytes());
    }

    private void send(Link link, byte type) {
        send(link, type, LEAST_BYTES[type]);
    }

    private void send(Link link, byte type, int length) {
        out.putByte(0, type);
        link.send(out, 0, length);
        link.flush();
    }

    /** The frame's type, or 0 if that is unknown or the frame is too short for it. */
    static byte typeOf(DirectBuffer frame, int offset, int length) {
        byte type = length == 0 ? 0 : frame.getByte(offset);
        return type > 0 && type < LEAST_BYTES.length && length >= LEAST_BYTES[type] ? type : 0;
    }
}
