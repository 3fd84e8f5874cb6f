package meridian.delivery.orders;

import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A desk's question whether one of its sessions would keep its orders if it logged in elsewhere. */
public final class MayMove {
    public static final int TOPIC = AccountResponses.TOPIC + 1;

    private MayMove() {}

    public static DirectBuffer question(int sessionId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Integer.BYTES]);
        body.putInt(0, sessionId);
        return body;
    }

    /** 0 if it names none. */
    public static int sessionId(Question question) {
        return question.body().capacity() < Integer.BYTES
                ? 0
                : Math.max(0, question.body().getInt(0));
    }

    public static void answer(Question question, boolean mayMove) {
        question.answer(new UnsafeBuffer(new byte[] {(byte) (mayMove ? 1 : 0)}), 0, 1);
    }

    public static boolean decode(DirectBuffer answer, int offset) {
        return answer.getByte(offset) != 0;
    }
}
