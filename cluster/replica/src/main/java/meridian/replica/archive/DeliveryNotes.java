package meridian.replica.archive;

import static meridian.replica.archive.ArchiveAnswer.ORDER;
import static meridian.replica.archive.ArchiveQuestion.BODY;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A client's frame that says what has been delivered: for each stream its ID, a first number, a last and the engine. It has no answer. */
final class DeliveryNotes {
    static final byte KIND = 2;

    private static final int NOTE_BYTES = 3 * Long.BYTES + Integer.BYTES;
    private static final int MOST_NOTES = 256;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[BODY + MOST_NOTES * NOTE_BYTES]);
    private int length = BODY;

    static void decode(DirectBuffer frame, int offset, int length, Deliveries into) {
        for (int at = offset + BODY; at + NOTE_BYTES <= offset + length; at += NOTE_BYTES) {
            into.note(
                    frame.getLong(at, ORDER),
                    frame.getInt(at + 24, ORDER),
                    frame.getLong(at + 8, ORDER),
                    frame.getLong(at + 16, ORDER));
        }
    }

    void add(long stream, int engine, long from, long through) {
        frame.putLong(length, stream, ORDER);
        frame.putLong(length + 8, from, ORDER);
        frame.putLong(length + 16, through, ORDER);
        frame.putInt(length + 24, engine, ORDER);
        length += NOTE_BYTES;
    }

    boolean isEmpty() {
        return length == BODY;
    }

    boolean isFull() {
        return length == frame.capacity();
    }

    void sendTo(Link link) {
        ArchiveQuestion.send(frame, length, KIND, link);
    }

    void clear() {
        length = BODY;
    }
}
