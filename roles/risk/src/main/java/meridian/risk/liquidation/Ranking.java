package meridian.risk.liquidation;

import meridian.protocol.sbe.LiquidateEncoder;
import org.agrona.collections.IntArrayList;

/**
 * The holders of one side of a perpetual, most profitable and most leveraged first. It remembers how much of each position it has
 * handed out, so that proposals which are on their way together do not all name the same few.
 */
final class Ranking {
    static final int NAMES_PER_MESSAGE = LiquidateEncoder.counterpartiesLength();
    static final int MOST_NAMES = 32 * NAMES_PER_MESSAGE;
    /** Holders below this share of a position come last, so that dust cannot use up a proposal's names. */
    private static final int SMALLEST_SHARE = 8 * NAMES_PER_MESSAGE;
    /** Bounds the search for holders that are large enough. */
    private static final int MOST_PASSED_OVER = 4_096;

    private final BookSide side;
    private final Holdings holdings;
    // By place in the order of score.
    private int[] accountIds = new int[0];
    private long[] left = new long[0];
    private int[] namedIn = new int[0];
    /** Those places, the largest holder first. */
    private int[] bySize = new int[0];

    private int holders;
    // In each order, none before this has anything left.
    private int firstByScore;
    private int firstBySize;
    private int takes;

    Ranking(BookSide side, Holdings holdings) {
        this.side = side;
        this.holdings = holdings;
    }

    /** Begins again with so many holders, each of whom must then be {@link #place}d. It keeps its arrays if they are long enough. */
    void restart(int newHolders) {
        if (newHolders > accountIds.length) {
            int length = newHolders + newHolders / 4;
            accountIds = new int[length];
            left = new long[length];
            namedIn = new int[length];
            bySize = new int[length];
        }
        holders = newHolders;
        firstByScore = firstBySize = 0;
    }

    void place(int place, int accountId, long size) {
        accountIds[place] = accountId;
        left[place] = size;
    }

    void placeBySize(int rank, int place) {
        bySize[rank] = place;
    }

    int holders() {
        return holders;
    }

    /** Return times leverage. A loss is divided by leverage instead, so that more leverage always ranks earlier. */
    static double score(double profit, double cost, double gross, double equity) {
        if (equity <= 0) {
            return Double.NEGATIVE_INFINITY;
        }
        double gain = profit / Math.max(1, cost);
        double leverage = gross / equity;
        return gain >= 0 ? gain * leverage : gain / leverage;
    }

    /** Whether all that its holders had has been handed out, or has moved to accounts that it does not know. */
    boolean isSpent() {
        while (firstBySize < holders && left[bySize[firstBySize]] == 0) {
            firstBySize++;
        }
        return firstBySize == holders;
    }

    /**
     * The first in the queue against a position of this size, by what they hold now: enough to close the least quantity, and more
     * to fill the last message. The most that the core would close is handed out.
     *
     * @param fillInOrder if not, the rest of the last message is left free
     */
    int[] take(long size, long least, long most, boolean fillInOrder) {
        while (firstByScore < holders && left[firstByScore] == 0) {
            firstByScore++;
        }
        Names names = new Names(least, most, fillInOrder);
        int end = Math.min(holders, firstByScore + MOST_PASSED_OVER);
        for (int place = firstByScore; place < end && !names.areEnough(); place++) {
            names.offer(place, size / SMALLEST_SHARE);
        }
        end = Math.min(holders, firstBySize + MOST_PASSED_OVER);
        for (int rank = firstBySize; rank < end && !names.areEnough(); rank++) {
            names.offer(bySize[rank], 0);
        }
        return names.ids.toIntArray();
    }

    private final class Names {
        private final IntArrayList ids = new IntArrayList();
        private final int take = ++takes;
        private final long least;
        private final long most;
        private final boolean fillInOrder;
        private long handedOut;

        Names(long least, long most, boolean fillInOrder) {
            this.fillInOrder = fillInOrder;
            this.least = least;
            this.most = Math.max(least, most);
        }

        boolean areEnough() {
            return ids.size() == MOST_NAMES
                    || !ids.isEmpty() && (!fillInOrder || ids.size() % NAMES_PER_MESSAGE == 0) && handedOut >= least;
        }

        void offer(int place, long tooLittle) {
            if (left[place] <= tooLittle || namedIn[place] == take) {
                return;
            }
            left[place] = Math.min(left[place], side.heldBy(holdings, accountIds[place]));
            if (left[place] > tooLittle) {
                long quantity = Math.min(left[place], most - handedOut);
                left[place] -= quantity;
                handedOut += quantity;
                namedIn[place] = take;
                ids.addInt(accountIds[place]);
            }
        }
    }
}
