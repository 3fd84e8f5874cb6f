package meridian.risk.liquidation;

import java.util.Arrays;

/** Sorts the holders of a side into a {@link Ranking}. Each is one number, since an object for each would pause the whole replica. */
final class ScoredHolders {
    /** Enough for an account's ID, or for its place. No size needs more than the rest. */
    private static final int ID_BITS = 20;

    private static final long ID_MASK = (1 << ID_BITS) - 1;

    private long[] keys;
    private int count;

    ScoredHolders(int expected) {
        keys = new long[expected + 1];
    }

    void add(int accountId, double score) {
        if (count == keys.length) {
            keys = Arrays.copyOf(keys, 2 * count);
        }
        keys[count++] = highestFirst(ordinal((float) score), accountId);
    }

    Ranking rank(BookSide side, Holdings holdings) {
        Arrays.sort(keys, 0, count);
        int[] accountIds = new int[count];
        long[] sizes = new long[count];
        for (int place = 0; place < count; place++) {
            accountIds[place] = (int) (keys[place] & ID_MASK);
            sizes[place] = side.heldBy(holdings, accountIds[place]);
            keys[place] = highestFirst(sizes[place], place);
        }
        Arrays.sort(keys, 0, count);
        int[] placesBySize = new int[count];
        Arrays.setAll(placesBySize, rank -> (int) (keys[rank] & ID_MASK));
        return new Ranking(side, holdings, accountIds, sizes, placesBySize);
    }

    private static long highestFirst(long value, int tieBreaker) {
        return (-value << ID_BITS) | tieBreaker;
    }

    /** A whole number that sorts as the value does. */
    private static int ordinal(float value) {
        int magnitude = Float.floatToIntBits(Math.abs(value));
        return value < 0 ? -magnitude : magnitude;
    }
}
