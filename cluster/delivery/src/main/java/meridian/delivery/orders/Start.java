package meridian.delivery.orders;

import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One life of a front end. As a question it asks that earlier lives' sessions be ended now, and the answer is empty. */
public record Start(int nodeId, int incarnation) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC + 1;

    public static Start decode(DirectBuffer body) {
        return new Start(body.getInt(0), body.getInt(Integer.BYTES));
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[2 * Integer.BYTES]);
        body.putInt(0, nodeId);
        body.putInt(Integer.BYTES, incarnation);
        return body;
    }
}
