package meridian.risk.liquidation;

import java.util.Arrays;

/** All that a change to an account touches besides its position, in one cache line. The row is the account's ID. */
final class AccountRows {
    private static final int CASH = 0;
    /** Twice its count of liquidations, plus one if it has orders. */
    private static final int STATUS = 1;

    private static final int CUSHION = 2;
    private static final int PLACE = 3;
    private static final int WORDS = 4;

    private long[] words = new long[0];
    private int highestId;

    /** Makes the row if it is new. */
    void set(int id, long cash, long liquidationCount, boolean hasOrders) {
        if (start(id) >= words.length) {
            words = Arrays.copyOf(words, start(2 * Integer.highestOneBit(id)));
        }
        highestId = Math.max(highestId, id);
        words[start(id) + CASH] = cash;
        words[start(id) + STATUS] = 2 * liquidationCount + (hasOrders ? 1 : 0);
    }

    int highestId() {
        return highestId;
    }

    long cash(int id) {
        return word(id, CASH);
    }

    long liquidationCount(int id) {
        return word(id, STATUS) >>> 1;
    }

    boolean hasOrders(int id) {
        return (word(id, STATUS) & 1) != 0;
    }

    /** See {@link Holdings#setCushion}. */
    double cushion(int id) {
        return Double.longBitsToDouble(word(id, CUSHION));
    }

    void setCushion(int id, double atoms) {
        words[start(id) + CUSHION] = Double.doubleToRawLongBits(atoms);
    }

    /** Where its {@link Positions} are. */
    long place(int id) {
        return word(id, PLACE);
    }

    void setPlace(int id, long place) {
        words[start(id) + PLACE] = place;
    }

    private static int start(int id) {
        return Blocks.PADDING_WORDS + WORDS * id;
    }

    private long word(int id, int word) {
        return start(id) + word < words.length ? words[start(id) + word] : 0;
    }
}
