package meridian.delivery.topics;

import meridian.protocol.StreamHistory;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A question for the {@link StreamHistory} of one instrument's feed. */
public final class FeedHistory {
    public static final int TOPIC = FeedNumbers.TOPIC + 1;

    private FeedHistory() {}

    public static DirectBuffer question(int instrumentId) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Short.BYTES]);
        body.putShort(0, (short) instrumentId);
        return body;
    }

    public static int instrumentId(DirectBuffer question) {
        return Short.toUnsignedInt(question.getShort(0));
    }

    public static DirectBuffer answer(StreamHistory history) {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[StreamHistory.BYTES]);
        history.encode(answer, 0);
        return answer;
    }
}
