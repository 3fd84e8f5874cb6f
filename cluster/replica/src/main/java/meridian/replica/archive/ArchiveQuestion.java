package meridian.replica.archive;

import static meridian.replica.archive.ArchiveAnswer.ORDER;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client's frame that is answered. Answers come in the same order. Like the client's other frame, {@link DeliveryNotes}, it
 * starts with a checksum (8) and its kind (1).
 *
 * @param producedBy the first message wanted came from this record or an earlier one
 */
record ArchiveQuestion(long stream, long fromNumber, int limit, long producedBy) {
    static final int KIND = 8;
    static final int BODY = 9;
    static final int BYTES = BODY + 28;
    static final byte QUESTION = 1;

    /** Whether a client's frame of either kind is as it was sent. */
    static boolean isIntact(DirectBuffer frame, int offset, int length) {
        return length >= BODY + Long.BYTES && frame.getLong(offset, ORDER) == checksum(frame, offset, length);
    }

    static void send(UnsafeBuffer frame, int length, byte kind, Link link) {
        frame.putByte(KIND, kind);
        frame.putLong(0, checksum(frame, 0, length), ORDER);
        link.send(frame, 0, length);
        link.flush();
    }

    static ArchiveQuestion decode(DirectBuffer frame, int offset) {
        int body = offset + BODY;
        return new ArchiveQuestion(
                frame.getLong(body, ORDER),
                frame.getLong(body + 8, ORDER),
                frame.getInt(body + 16, ORDER),
                frame.getLong(body + 20, ORDER));
    }

    void sendTo(Link link) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[BYTES]);
        frame.putLong(BODY, stream, ORDER);
        frame.putLong(BODY + 8, fromNumber, ORDER);
        frame.putInt(BODY + 16, limit, ORDER);
        frame.putLong(BODY + 20, producedBy, ORDER);
        send(frame, BYTES, QUESTION, link);
    }

    private static long checksum(DirectBuffer frame, int offset, int length) {
        return MessageSum.of(0, 0, frame, offset + KIND, length - KIND);
    }
}
