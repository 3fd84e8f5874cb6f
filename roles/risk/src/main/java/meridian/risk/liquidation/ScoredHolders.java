package meridian.risk.liquidation;

import java.util.Arrays;

/** Sorts the holders of a side into a {@link Ranking}. Each is one number, since an object for each would pause the whole replica. */
final class ScoredHolders {
    /** Enough for a holder's place. No size needs more than the rest. */
    private static final int ID_BITS = 20;

    private static final long ID_MASK = (1 << ID_BITS) - 1;

    private long[] keys;
    // In the order in which they were added.
    private int[] accountIds;
    private long[] sizes;
    private int count;

    ScoredHolders(int expected) {
        keys = new long[expected + 1];
        accountIds = new int[keys.length];
        sizes = new long[keys.length];
    }

    void add(int accountId, double score, long size) {
        if (count == keys.length) {
            int length = count + count / 4 + 1;
            keys = Arrays.copyOf(keys, length);
            accountIds = Arrays.copyOf(accountIds, length);
            sizes = Arrays.copyOf(sizes, length);
        }
        accountIds[count] = accountId;
        sizes[count] = size;
        keys[count] = highestFirst(ordinal((float) score), count);
        count++;
    }

    /** It is empty afterwards. */
    Ranking rank(BookSide side, Holdings holdings) {
        Arrays.sort(keys, 0, count);
        int[] idsByScore = new int[count];
        long[] sizesByScore = new long[count];
        for (int place = 0; place < count; place++) {
            idsByScore[place] = accountIds[(int) (keys[place] & ID_MASK)];
            sizesByScore[place] = sizes[(int) (keys[place] & ID_MASK)];
            keys[place] = highestFirst(sizesByScore[place], place);
        }
        Arrays.sort(keys, 0, count);
        int[] placesBySize = new int[count];
        Arrays.setAll(placesBySize, rank -> (int) (keys[rank] & ID_MASK));
        count = 0;
        return new Ranking(side, holdings, idsByScore, sizesByScore, placesBySize);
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
