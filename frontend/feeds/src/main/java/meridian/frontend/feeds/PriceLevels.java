package meridian.frontend.feeds;

import java.util.Arrays;
import meridian.frontend.feeds.snapshot.Sums;
import meridian.protocol.sbe.Side;

/** One side of a book, in arrays that have room at both ends. A change moves only the levels between it and the nearer end. */
final class PriceLevels {
    /** Turns a price into a key that rises from the best to the worst, and back. */
    private final int sign;

    private long[] keys = new long[0];
    private long[] quantities = new long[0];
    private int best;
    private int end;
    private long sum;

    PriceLevels(Side side) {
        sign = side == Side.Buy ? -1 : 1;
    }

    /** A quantity of 0 removes the level. */
    void set(long price, long quantity) {
        int index = Arrays.binarySearch(keys, best, end, sign * price);
        if (index >= 0 && quantity > 0) {
            sum += Sums.of(sign * price, quantity) - Sums.of(keys[index], quantities[index]);
            quantities[index] = quantity;
        } else if (index >= 0) {
            remove(index);
        } else if (quantity > 0) {
            insert(-index - 1 - best, sign * price, quantity);
        }
    }

    /** It reads every level, since a damaged one far from the best can mislead the search for any other. */
    boolean isSound() {
        long found = 0;
        for (int index = best; index < end; index++) {
            found += Sums.of(keys[index], quantities[index]);
        }
        return found == sum;
    }

    /** Ranks start at 0, and beyond the last level the answer is 0. */
    long price(int rank) {
        return rank < end - best ? sign * keys[best + rank] : 0;
    }

    long quantity(int rank) {
        return rank < end - best ? quantities[best + rank] : 0;
    }

    private void remove(int index) {
        sum -= Sums.of(keys[index], quantities[index]);
        if (index - best < end - index) {
            shift(best++, index, 1);
        } else {
            shift(index + 1, end--, -1);
        }
    }

    private void insert(int rank, long key, long quantity) {
        if (best == 0 || end == keys.length) {
            centre();
        }
        if (2 * rank < end - best) {
            shift(best, best + rank, -1);
            best--;
        } else {
            shift(best + rank, end++, 1);
        }
        keys[best + rank] = key;
        quantities[best + rank] = quantity;
        sum += Sums.of(key, quantity);
    }

    private void shift(int from, int to, int by) {
        System.arraycopy(keys, from, keys, from + by, to - from);
        System.arraycopy(quantities, from, quantities, from + by, to - from);
    }

    private void centre() {
        int size = end - best;
        int margin = size / 2 + 8;
        keys = withMargins(keys, margin);
        quantities = withMargins(quantities, margin);
        best = margin;
        end = margin + size;
    }

    private long[] withMargins(long[] values, int margin) {
        long[] centred = new long[end - best + 2 * margin];
        System.arraycopy(values, best, centred, margin, end - best);
        return centred;
    }
}
