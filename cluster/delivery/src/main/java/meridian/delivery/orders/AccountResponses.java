package meridian.delivery.orders;

import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A gateway replica's answer to a claim whose first response is counted over all the sessions of the account. It comes once there is
 * such a response, or after some seconds. A claim for response 0 is told at once where they end.
 *
 * @param next the number to ask for next, {@link #GONE} or {@link #NO_ACCESS}
 * @param packets for the client, as they are
 */
public record AccountResponses(long next, long timelineId, DirectBuffer packets) {
    public static final int TOPIC = Standing.TOPIC + 1;

    public static final long GONE = -1;
    public static final long NO_ACCESS = -2;

    private static final int TIMELINE = Long.BYTES;
    private static final int PACKETS = TIMELINE + Long.BYTES;

    public static AccountResponses refusal(long reason) {
        return new AccountResponses(reason, 0, new UnsafeBuffer(new byte[0]));
    }

    /** Its packets are not copied. */
    public static AccountResponses decode(DirectBuffer bytes, int offset, int length) {
        return new AccountResponses(
                bytes.getLong(offset),
                bytes.getLong(offset + TIMELINE),
                new UnsafeBuffer(bytes, offset + PACKETS, length - PACKETS));
    }

    public void answer(Question question) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[PACKETS + packets.capacity()]);
        bytes.putLong(0, next);
        bytes.putLong(TIMELINE, timelineId);
        bytes.putBytes(PACKETS, packets, 0, packets.capacity());
        question.answer(bytes, 0, bytes.capacity());
    }
}
