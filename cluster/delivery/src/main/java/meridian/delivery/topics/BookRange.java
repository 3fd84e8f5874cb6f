package meridian.delivery.topics;

import java.util.Arrays;
import meridian.delivery.Question;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A question for whole price levels of one side of a book, as many as the replica finds it cheap to read at once.
 *
 * @param behindPrice 0 to start at the best
 * @param byOrder if not, each level comes as one entry with order ID 0
 */
public record BookRange(int instrumentId, Side side, long behindPrice, boolean byOrder) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC;

    /** As many as fit an answer. Only a single level that is nearly this long can make more. */
    public static final int MAX_ENTRIES = 600_000;

    /** The {@link Contents#throughPrice} of such a range, which then has no entries. */
    public static final long TOO_LARGE = -1;

    private static final long HIGHEST_PRICE = 1_000_000_000_000L;
    private static final int SIDE = 4;
    private static final int BY_ORDER = 5;
    private static final int BEHIND_PRICE = 8;
    private static final int BYTES = 16;

    /**
     * The answer.
     *
     * @param state a {@code SnapshotStart} that says when the range was read; its number is 0 if the book is not listed
     * @param throughPrice the price to go on from, or 0 if this was the last range of its side
     * @param entries an order ID, a price and a quantity for each, in priority
     */
    public record Contents(UnsafeBuffer state, long throughPrice, long[] entries) {
        public static final int STATE_BYTES = SnapshotStartEncoder.BLOCK_LENGTH;

        private static final int ENTRIES = STATE_BYTES + Long.BYTES;

        public static Contents decode(DirectBuffer answer, int offset, int length) {
            UnsafeBuffer state = new UnsafeBuffer(new byte[STATE_BYTES]);
            state.putBytes(0, answer, offset, STATE_BYTES);
            long[] entries = new long[(length - ENTRIES) / Long.BYTES];
            Arrays.setAll(entries, index -> answer.getLong(offset + ENTRIES + index * Long.BYTES));
            return new Contents(state, answer.getLong(offset + STATE_BYTES), entries);
        }

        public DirectBuffer encode() {
            UnsafeBuffer answer = new UnsafeBuffer(new byte[ENTRIES + entries.length * Long.BYTES]);
            answer.putBytes(0, state, 0, STATE_BYTES);
            answer.putLong(STATE_BYTES, throughPrice);
            for (int index = 0; index < entries.length; index++) {
                answer.putLong(ENTRIES + index * Long.BYTES, entries[index]);
            }
            return answer;
        }
    }

    public static BookRange decode(DirectBuffer body) {
        // The core would take a price beyond its ladder for damage.
        if (body.getLong(BEHIND_PRICE) < 0 || body.getLong(BEHIND_PRICE) > HIGHEST_PRICE) {
            throw new IllegalArgumentException("no book has the price " + body.getLong(BEHIND_PRICE));
        }
        return new BookRange(
                body.getInt(0), Side.get(body.getByte(SIDE)), body.getLong(BEHIND_PRICE), body.getByte(BY_ORDER) != 0);
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[BYTES]);
        body.putInt(0, instrumentId);
        body.putByte(SIDE, (byte) side.value());
        body.putByte(BY_ORDER, (byte) (byOrder ? 1 : 0));
        body.putLong(BEHIND_PRICE, behindPrice);
        return body;
    }
}
