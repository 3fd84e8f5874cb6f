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
    private Ranking ranking;

    ScoredHolders(int expected) {
        keys = new long[expected + expected / 4 + 1];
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

    /** It is empty afterwards. The last ranking that it made is made anew, and so lost. */
    Ranking rank(BookSide side, Holdings holdings) {
        ranking = ranking == null ? new Ranking(side, holdings) : ranking;
        ranking.restart(count);
        Arrays.sort(keys, 0, count);
        for (int place = 0; place < count; place++) {
            int added = (int) (keys[place] & ID_MASK);
            ranking.place(place, accountIds[added], sizes[added]);
            keys[place] = highestFirst(sizes[added], place);
        }
        Arrays.sort(keys, 0, count);
        for (int rank = 0; rank < count; rank++) {
            ranking.placeBySize(rank, (int) (keys[rank] & ID_MASK));
        }
        count = 0;
        return ranking;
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
