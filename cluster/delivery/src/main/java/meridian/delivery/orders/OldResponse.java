package meridian.delivery.orders;

import java.util.List;
import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A desk's question whether a session had made a response by the end of a timeline, which is too old for the core to remember that end.
 *
 * @param timeline its name
 */
public record OldResponse(int sessionId, long number, long timeline) {
    public static final int TOPIC = ReplayAfterLogin.TOPIC + 1;

    /** Releases with earlier cluster versions leave it unanswered. */
    public static final int VERSION = 7;

    private static final int NUMBER = Integer.BYTES;
    private static final int TIMELINE = NUMBER + Long.BYTES;

    public enum Finding {
        STANDS,
        MAY_BE_LOST,
        OUT_OF_REACH;

        public static Finding decode(DirectBuffer answer, int offset) {
            return values()[answer.getByte(offset)];
        }

        public void answer(Question question) {
            question.answer(
                    new UnsafeBuffer(new byte[] {(byte) List.of(values()).indexOf(this)}), 0, 1);
        }
    }

    public static OldResponse decode(DirectBuffer body) {
        return new OldResponse(body.getInt(0), body.getLong(NUMBER), body.getLong(TIMELINE));
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[TIMELINE + Long.BYTES]);
        body.putInt(0, sessionId);
        body.putLong(NUMBER, number);
        body.putLong(TIMELINE, timeline);
        return body;
    }
}
