package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The frames between a {@link StreamServer} and its clients. Each starts with its type; unknown types are ignored. */
final class Frames {
    /** To the server: subscription (4), first number (8), {@link Feed} (1). Replaces the last subscription. */
    static final byte SUBSCRIBE = 1;
    /** To the server: witness (4), number (8), chain (8). */
    static final byte ATTEST = 2;
    /** To the server: a number (8) that could not be read from its files. */
    static final byte DAMAGE = 3;
    /** From the server: oldest (8), last (8), retain from (8), members (1), leads (1). Also its heartbeat. */
    static final byte STATUS = 4;
    /** From the server: subscription (4), then consecutive blocks, or their headers alone. */
    static final byte DATA = 5;

    static final int DATA_HEADER_BYTES = 5;

    private static final int[] LEAST_BYTES = {1, 14, 21, 9, 27, DATA_HEADER_BYTES};

    private final MutableDirectBuffer out = new UnsafeBuffer(new byte[32]);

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

    void status(Link link, long oldest, long last, long retainFrom, Standing standing) {
        out.putLong(1, oldest, LITTLE_ENDIAN);
        out.putLong(9, last, LITTLE_ENDIAN);
        out.putLong(17, retainFrom, LITTLE_ENDIAN);
        out.putByte(25, (byte) standing.members());
        out.putByte(26, (byte) (standing.leads() ? 1 : 0));
        send(link, STATUS);
    }

    private void send(Link link, byte type) {
        out.putByte(0, type);
        link.send(out, 0, LEAST_BYTES[type]);
        link.flush();
    }

    /** The frame's type, or 0 if that is unknown or the frame is too short for it. */
    static byte typeOf(DirectBuffer frame, int offset, int length) {
        byte type = length == 0 ? 0 : frame.getByte(offset);
        return type > 0 && type < LEAST_BYTES.length && length >= LEAST_BYTES[type] ? type : 0;
    }
}
