package meridian.delivery.topics;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A question, with no body, for the number of every feed's last message: by instrument ID, and 0 where there is none. */
public final class FeedNumbers {
    public static final int TOPIC = BookRange.TOPIC + 1;

    private FeedNumbers() {}

    public static DirectBuffer encode(long[] numbers) {
        UnsafeBuffer answer = new UnsafeBuffer(new byte[numbers.length * Long.BYTES]);
        for (int id = 0; id < numbers.length; id++) {
            answer.putLong(id * Long.BYTES, numbers[id]);
        }
        return answer;
    }

    public static long[] decode(DirectBuffer answer, int offset, int length) {
        long[] numbers = new long[length / Long.BYTES];
        Arrays.setAll(numbers, id -> answer.getLong(offset + id * Long.BYTES));
        return numbers;
    }
}
