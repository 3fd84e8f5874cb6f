package meridian.sequencer.peer;

import java.util.Arrays;
import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One message between sequencers: a type byte, a 64-bit call number and a body. Each member sends its requests over a
 * link that it dialled, and the answers come back on that link with the same number.
 */
public record PeerFrame(Type type, long call, byte[] bytes) {
    public static final int BODY = 9;

    /** The call number of a request that wants no answer. */
    public static final long NO_ANSWER = 0;

    /** On the wire by ordinal: add at the end. */
    public enum Type {
        ANSWER,
        APPEND,
        APPENDED,
        VOTE,
        /** The leader hands over. */
        TAKE_OVER,
        /** The leader no longer has the entries that the follower needs. */
        BEHIND,
        SURVEY,
        CHECKPOINT,
        /** A term and an index up to which the follower's disk would complete a majority. */
        ONE_SHORT,
        /** The first on every link: the caller's ID, life and end of history. The answer is the callee's {@link Lives} and end of history. */
        GREETING
    }

    private static final Type[] TYPES = Type.values();

    /** A frame whose body the caller fills in from {@link #BODY} on. */
    public static PeerFrame allocate(Type type, long call, int bodyBytes) {
        return new PeerFrame(type, call, new byte[BODY + bodyBytes]);
    }

    public static PeerFrame of(Type type, long call, byte[] body) {
        PeerFrame frame = allocate(type, call, body.length);
        System.arraycopy(body, 0, frame.bytes, BODY, body.length);
        return frame;
    }

    public static byte[] longs(long... values) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[values.length * Long.BYTES]);
        for (int i = 0; i < values.length; i++) {
            body.putLong(i * Long.BYTES, values[i]);
        }
        return body.byteArray();
    }

    /** Copies the frame. Returns null for one that this binary does not know. */
    static PeerFrame read(DirectBuffer frame, int offset, int length) {
        int type = length < BODY ? -1 : frame.getByte(offset);
        if (type < 0 || type >= TYPES.length) {
            return null;
        }
        byte[] bytes = new byte[length];
        frame.getBytes(offset, bytes);
        return new PeerFrame(TYPES[type], frame.getLong(offset + 1), bytes);
    }

    public int bodyBytes() {
        return bytes.length - BODY;
    }

    public byte[] body() {
        return Arrays.copyOfRange(bytes, BODY, bytes.length);
    }

    public long longAt(int position) {
        return new UnsafeBuffer(bytes).getLong(BODY + position * Long.BYTES);
    }

    public PeerFrame answer(byte[] body) {
        return of(Type.ANSWER, call, body);
    }

    /** Queues the frame on the link, which the caller flushes. */
    public void queueOn(Link link) {
        queueOn(link, bodyBytes());
    }

    /** The same for a body that fills only the start of the array. */
    public void queueOn(Link link, int bodyBytes) {
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        buffer.putByte(0, (byte) type.ordinal());
        buffer.putLong(1, call);
        link.send(buffer, 0, BODY + bodyBytes);
    }

    public void sendOn(Link link) {
        queueOn(link);
        link.flush();
    }
}
