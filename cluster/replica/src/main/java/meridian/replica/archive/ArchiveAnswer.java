package meridian.replica.archive;

import java.nio.ByteOrder;
import meridian.platform.net.Link;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** A frame from the server: its kind (1), a number (8), and for {@link #MESSAGES} each one's length (2) and bytes. */
final class ArchiveAnswer {
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    static final int HEADER_BYTES = 9;

    /** Answers no question. */
    static final byte HEARTBEAT = 0;
    /** Consecutive, from the number asked for. */
    static final byte MESSAGES = 1;
    /** This server will never have it. The number is the next that it has, or {@code Long.MAX_VALUE}. */
    static final byte GONE = 2;
    /** This server cannot say yet. */
    static final byte LATER = 3;

    private static final int FULL_BYTES = 256 << 10;
    private static final int SHORT_BYTES = 4 << 10;

    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private int length = HEADER_BYTES;

    ArchiveAnswer(byte kind, long number) {
        frame.putByte(0, kind);
        frame.putLong(1, number, ORDER);
    }

    static boolean isWellFormed(DirectBuffer frame, int offset, int length) {
        int at = HEADER_BYTES;
        while (at + Character.BYTES <= length) {
            int messageBytes = frame.getChar(offset + at, ORDER);
            if (messageBytes < Envelope.HEADER_BYTES) {
                return false;
            }
            at += Character.BYTES + messageBytes;
        }
        return at == length;
    }

    /** Empties it, for messages from this number on. */
    ArchiveAnswer restartAt(long number) {
        frame.putLong(1, number, ORDER);
        length = HEADER_BYTES;
        return this;
    }

    /** A copy that outlasts {@link #restartAt}, unless it would be large enough to burden the collector. */
    ArchiveAnswer copyIfShort() {
        if (length > SHORT_BYTES) {
            return this;
        }
        ArchiveAnswer copy = new ArchiveAnswer(kind(), 0);
        copy.frame.putBytes(0, frame, 0, length);
        copy.length = length;
        return copy;
    }

    byte kind() {
        return frame.getByte(0);
    }

    void add(byte[] message, int offset, int messageLength) {
        frame.putChar(length, (char) messageLength, ORDER);
        frame.putBytes(length + Character.BYTES, message, offset, messageLength);
        length += Character.BYTES + messageLength;
    }

    boolean isFull() {
        return length >= FULL_BYTES;
    }

    void sendTo(Link link) {
        link.send(frame, 0, length);
        link.flush();
    }
}
