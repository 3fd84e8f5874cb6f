package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A question for the output of the records between a front end's position and the start of its new link. The answer may end sooner. */
public record MissedOutput(long after, long through) {
    /** The last below a role's own topics. */
    public static final int TOPIC = Question.FIRST_OWN_TOPIC - 1;

    /** No other question has this ID. Its answer alone does not wait behind the link's output. */
    static final long QUESTION_ID = 0;

    /** An answer begins with the last record that it covers, which is no later than {@code after} if the replica cannot help. */
    static final int MESSAGES_OFFSET = Long.BYTES;

    public static MissedOutput decode(DirectBuffer body) {
        return new MissedOutput(body.getLong(0), body.getLong(Long.BYTES));
    }

    DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[2 * Long.BYTES]);
        body.putLong(0, after);
        body.putLong(Long.BYTES, through);
        return body;
    }
}
