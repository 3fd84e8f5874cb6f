package meridian.delivery.topics;

import java.util.Arrays;
import meridian.delivery.Question;
import meridian.platform.Miniature;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A question for whole price levels of one side of a book, as many as the replica finds it cheap to read at once. A level that is
 * too long for one answer comes in parts.
 *
 * @param behindPrice 0 to start at the best
 * @param joinedAfter if not 0, the level one tick behind that price has been read as far as the order that joined at this feed number
 * @param byOrder if not, each level comes as one entry with order ID 0
 */
public record BookRange(int instrumentId, Side side, long behindPrice, long joinedAfter, boolean byOrder) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC;

    /** As many orders as fit an answer. */
    public static final int MAX_ORDERS = Miniature.size(500_000, 8);

    private static final long HIGHEST_PRICE = 1_000_000_000_000L;
    private static final int SIDE = 4;
    private static final int BY_ORDER = 5;
    private static final int BEHIND_PRICE = 8;
    private static final int JOINED_AFTER = 16;
    private static final int BYTES = 24;

    /**
     * The answer.
     *
     * @param state a {@code SnapshotStart} that says when the range was read; its number is 0 if the book is not listed
     * @param throughPrice the price to go on from, or 0 if this was the last range of its side and is finished
     * @param joinedAfter if not 0, the last entry's level is unfinished, and this is where to go on from in it
     * @param entries an order ID, a price and a quantity for each, in priority
     */
    public record Contents(UnsafeBuffer state, long throughPrice, long joinedAfter, long[] entries) {
        public static final int STATE_BYTES = SnapshotStartEncoder.BLOCK_LENGTH;

        private static final int JOINED_AFTER_AT = Long.BYTES;

        /** The state comes after its length, since a later release may append to it. */
        private static final int STATE_LENGTH = 2 * Long.BYTES;

        private static final int STATE = STATE_LENGTH + Integer.BYTES;

        public static Contents decode(DirectBuffer answer, int offset, int length) {
            int stateBytes = answer.getInt(offset + STATE_LENGTH);
            UnsafeBuffer state = new UnsafeBuffer(new byte[STATE_BYTES]);
            state.putBytes(0, answer, offset + STATE, Math.min(stateBytes, STATE_BYTES));
            int firstEntry = STATE + stateBytes;
            long[] entries = new long[(length - firstEntry) / Long.BYTES];
            Arrays.setAll(entries, index -> answer.getLong(offset + firstEntry + index * Long.BYTES));
            return new Contents(state, answer.getLong(offset), answer.getLong(offset + JOINED_AFTER_AT), entries);
        }

        public DirectBuffer encode() {
            int firstEntry = STATE + STATE_BYTES;
            UnsafeBuffer answer = new UnsafeBuffer(new byte[firstEntry + entries.length * Long.BYTES]);
            answer.putLong(0, throughPrice);
            answer.putLong(JOINED_AFTER_AT, joinedAfter);
            answer.putInt(STATE_LENGTH, STATE_BYTES);
            answer.putBytes(STATE, state, 0, STATE_BYTES);
            for (int index = 0; index < entries.length; index++) {
                answer.putLong(firstEntry + index * Long.BYTES, entries[index]);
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
                body.getInt(0),
                Side.get(body.getByte(SIDE)),
                body.getLong(BEHIND_PRICE),
                body.getLong(JOINED_AFTER),
                body.getByte(BY_ORDER) != 0);
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[BYTES]);
        body.putInt(0, instrumentId);
        body.putByte(SIDE, (byte) side.value());
        body.putByte(BY_ORDER, (byte) (byOrder ? 1 : 0));
        body.putLong(BEHIND_PRICE, behindPrice);
        body.putLong(JOINED_AFTER, joinedAfter);
        return body;
    }
}
