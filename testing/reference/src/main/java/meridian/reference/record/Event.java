package meridian.reference.record;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One entry of a recording. The object is reused, so it is valid only until the next entry is read. */
public final class Event {
    private static final int KIND = 0;
    private static final int LENGTH = 2;
    private static final int PARTY = 4;
    private static final int TIME = 8;
    private static final int FIRST = 16;
    private static final int SECOND = 24;
    private static final int MESSAGE = 32;
    static final int MAX_MESSAGE_BYTES = 2048;
    static final int MAX_BYTES = MESSAGE + MAX_MESSAGE_BYTES + Long.BYTES;

    private static final EventKind[] KINDS = EventKind.values();

    final UnsafeBuffer bytes = new UnsafeBuffer(new byte[MAX_BYTES]);
    private final UnsafeBuffer message = new UnsafeBuffer(0, 0);

    static long firstWord(EventKind kind, int length, int party) {
        return (long) party << PARTY * Byte.SIZE | (long) length << LENGTH * Byte.SIZE | kind.ordinal();
    }

    public EventKind kind() {
        return KINDS[bytes.getShort(KIND, LITTLE_ENDIAN)];
    }

    /** A session's or a subscriber's ID. */
    public int party() {
        return bytes.getInt(PARTY, LITTLE_ENDIAN);
    }

    public long timeNanos() {
        return bytes.getLong(TIME, LITTLE_ENDIAN);
    }

    public long first() {
        return bytes.getLong(FIRST, LITTLE_ENDIAN);
    }

    public long second() {
        return bytes.getLong(SECOND, LITTLE_ENDIAN);
    }

    /** Exactly the message's bytes. */
    public DirectBuffer message() {
        message.wrap(bytes, MESSAGE, bytes.getShort(LENGTH, LITTLE_ENDIAN));
        return message;
    }

    int words() {
        return (MESSAGE + bytes.getShort(LENGTH, LITTLE_ENDIAN) + Long.BYTES - 1) / Long.BYTES;
    }
}
