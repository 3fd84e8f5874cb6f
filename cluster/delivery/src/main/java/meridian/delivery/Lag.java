package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How far behind the venue a replica's role is.
 *
 * @param current whether it is close behind what its relays have heard of
 * @param nanos the output before this answer has all that was sequenced up to so long before it
 */
public record Lag(boolean current, long nanos) {
    private static final int CURRENT = Long.BYTES;

    public static Lag decode(DirectBuffer bytes, int offset) {
        return new Lag(bytes.getByte(offset + CURRENT) != 0, bytes.getLong(offset));
    }

    public void answer(Question question) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[CURRENT + 1]);
        bytes.putLong(0, nanos);
        bytes.putByte(CURRENT, (byte) (current ? 1 : 0));
        question.answer(bytes, 0, bytes.capacity());
    }
}
