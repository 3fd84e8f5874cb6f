package meridian.replica.archive;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The one frame that a client sends. Answers come in the same order.
 *
 * @param producedBy the first message wanted came from this record or an earlier one
 */
record Question(long stream, long fromNumber, int limit, long producedBy) {
    static final int BYTES = 28;

    static Question decode(DirectBuffer frame, int offset) {
        return new Question(
                frame.getLong(offset, Answer.ORDER),
                frame.getLong(offset + 8, Answer.ORDER),
                frame.getInt(offset + 16, Answer.ORDER),
                frame.getLong(offset + 20, Answer.ORDER));
    }

    void sendTo(Link link) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[BYTES]);
        frame.putLong(0, stream, Answer.ORDER);
        frame.putLong(8, fromNumber, Answer.ORDER);
        frame.putInt(16, limit, Answer.ORDER);
        frame.putLong(20, producedBy, Answer.ORDER);
        link.send(frame, 0, BYTES);
        link.flush();
    }
}
