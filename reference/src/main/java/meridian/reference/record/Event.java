package meridian.reference.record;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One entry of a recording. The object is reused, so it is valid only until the next entry is read. */
public final class Event {
    static final int KIND = 0;
    static final int LENGTH = 2;
    static final int PARTY = 4;
    static final int TIME = 8;
    static final int FIRST = 16;
    static final int SECOND = 24;
    static final int MESSAGE = 32;
    static final int MAX_MESSAGE_BYTES = 2048;
    static final int MAX_BYTES = MESSAGE + MAX_MESSAGE_BYTES + Long.BYTES;

    private static final EventKind[] KINDS = EventKind.values();

    final UnsafeBuffer bytes = new UnsafeBuffer(new byte[MAX_BYTES]);
    private final UnsafeBuffer message = new UnsafeBuffer(0, 0);

    public EventKind kind() {
        return KINDS[bytes.getShort(KIND)];
    }

    /** A session's or a subscriber's ID. */
    public int party() {
        return bytes.getInt(PARTY);
    }

    public long timeNanos() {
        return bytes.getLong(TIME);
    }

    public long first() {
        return bytes.getLong(FIRST);
    }

    public long second() {
        return bytes.getLong(SECOND);
    }

    /** Exactly the message's bytes. */
    public DirectBuffer message() {
        message.wrap(bytes, MESSAGE, bytes.getShort(LENGTH));
        return message;
    }

    int words() {
        return (MESSAGE + bytes.getShort(LENGTH) + Long.BYTES - 1) / Long.BYTES;
    }
}
