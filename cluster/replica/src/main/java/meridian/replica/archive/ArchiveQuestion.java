package meridian.replica.archive;

import static meridian.replica.archive.ArchiveAnswer.ORDER;

import meridian.platform.net.Link;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client's frame, which starts with a checksum (8). Answers come in the same order.
 *
 * @param producedBy the first message wanted came from this record or an earlier one
 */
record ArchiveQuestion(long stream, long fromNumber, int limit, long producedBy) {
    private static final int BODY = Long.BYTES;
    private static final int BYTES = BODY + 28;

    static boolean isIntact(DirectBuffer frame, int offset, int length) {
        return length == BYTES && frame.getLong(offset, ORDER) == checksum(frame, offset);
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
        frame.putLong(0, checksum(frame, 0), ORDER);
        link.send(frame, 0, BYTES);
        link.flush();
    }

    private static long checksum(DirectBuffer frame, int offset) {
        return MessageSum.of(0, 0, frame, offset + BODY, BYTES - BODY);
    }
}
