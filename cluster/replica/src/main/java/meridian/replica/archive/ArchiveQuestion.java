package meridian.replica.archive;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The one frame that a client sends. Answers come in the same order.
 *
 * @param producedBy the first message wanted came from this record or an earlier one
 */
record ArchiveQuestion(long stream, long fromNumber, int limit, long producedBy) {
    static final int BYTES = 28;

    static ArchiveQuestion decode(DirectBuffer frame, int offset) {
        return new ArchiveQuestion(
                frame.getLong(offset, ArchiveAnswer.ORDER),
                frame.getLong(offset + 8, ArchiveAnswer.ORDER),
                frame.getInt(offset + 16, ArchiveAnswer.ORDER),
                frame.getLong(offset + 20, ArchiveAnswer.ORDER));
    }

    void sendTo(Link link) {
        UnsafeBuffer frame = new UnsafeBuffer(new byte[BYTES]);
        frame.putLong(0, stream, ArchiveAnswer.ORDER);
        frame.putLong(8, fromNumber, ArchiveAnswer.ORDER);
        frame.putInt(16, limit, ArchiveAnswer.ORDER);
        frame.putLong(20, producedBy, ArchiveAnswer.ORDER);
        link.send(frame, 0, BYTES);
        link.flush();
    }
}
