package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Chains;
import meridian.core.store.Column;
import meridian.core.store.KeyedTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * The pages of {@link Levels}, in order. Here a <i>rung</i> is a page's key.
 *
 * <p>It is a tree of 64-bit masks: a bit of the lowest tier stands for a rung, and a bit of any other for a mask below
 * that is not empty. Only such masks are stored. Neighbouring prices share a mask, and no spread of prices, however
 * hostile, costs more than ten steps each way.
 *
 * <p>No price can go missing unnoticed. A mask is sealed, a lost one contradicts the bit above it, and the root is never
 * empty.
 */
final class Ladder extends KeyedTable {
    private static final int TIER_BITS = 6;
    /** The tiers whose masks each lie within one side of one book. */
    private static final int SIDE_TIERS = 7;

    private static final int TIERS = SIDE_TIERS + 3;
    static final int RANK_BITS = SIDE_TIERS * TIER_BITS;
    private static final String WHOLE = "the ladder's tiers agree";

    private static final Layout LAYOUT = Layout.chained("ladder", 4);
    private static final Column MASK = LAYOUT.derived("mask", Long.SIZE);

    Ladder(Store store) {
        super(store, LAYOUT);
        // The bit stands for no book, and is never removed.
        set(insert(key(TIERS - 1, 0)), MASK, Long.MIN_VALUE);
    }

    void occupy(long rung) {
        long bit = rung;
        for (int tier = 0; ; tier++, bit >>>= TIER_BITS) {
            int row = find(key(tier, bit));
            if (row != NONE) {
                invariant((get(row, MASK) & 1L << bit) == 0, WHOLE);
                set(row, MASK, get(row, MASK) | 1L << bit);
                return;
            }
            invariant(tier < TIERS - 1, WHOLE);
            set(insert(key(tier, bit)), MASK, 1L << bit);
        }
    }

    void vacate(long rung) {
        long bit = rung;
        for (int tier = 0; tier < TIERS; tier++, bit >>>= TIER_BITS) {
            int row = find(key(tier, bit));
            invariant(row != NONE && (get(row, MASK) & 1L << bit) != 0, WHOLE);
            if (get(row, MASK) != 1L << bit) {
                set(row, MASK, get(row, MASK) & ~(1L << bit));
                return;
            }
            remove(row);
        }
    }

    boolean isOccupied(long rung) {
        return (mask(0, rung) & (1L << rung)) != 0;
    }

    /** The next occupied rung on the same side of the same book, or 0. */
    long after(long rung) {
        long bit = rung;
        long below = 0;
        for (int tier = 0; tier < TIERS; tier++, bit >>>= TIER_BITS) {
            long mask = mask(tier, bit);
            invariant(tier == 0 || (mask >>> bit & 1) == (below == 0 ? 0 : 1), WHOLE);
            long later = mask & -2L << bit;
            if (later != 0 && tier < SIDE_TIERS) {
                return lowestUnder(tier, bit & -Long.SIZE | Long.numberOfTrailingZeros(later));
            }
            below = mask;
        }
        invariant(below != 0, WHOLE);
        return 0;
    }

    /** For reading ahead. */
    static int hashOfMask(long rung) {
        return Chains.hash(key(0, rung));
    }

    /** The occupied rung just after or just before this one if either shares its mask, and otherwise as {@link #after}. */
    long near(long rung) {
        long mask = mask(0, rung) & ~(1L << rung);
        return mask == 0 ? after(rung) : nearIn(mask, rung);
    }

    /** For reading ahead: a guess at {@link #near}. */
    long peekNear(long rung) {
        return nearIn(peek(peekRow(key(0, rung)), MASK), rung);
    }

    private static long nearIn(long mask, long rung) {
        long later = mask & -2L << rung;
        int bit = later != 0 ? Long.numberOfTrailingZeros(later) : Long.SIZE - 1 - Long.numberOfLeadingZeros(mask);
        return (rung & -Long.SIZE) + bit;
    }

    private long lowestUnder(int tier, long bit) {
        long lowest = bit;
        for (int below = tier - 1; below >= 0; below--) {
            lowest <<= TIER_BITS;
            long mask = mask(below, lowest);
            invariant(mask != 0, WHOLE);
            lowest |= Long.numberOfTrailingZeros(mask);
        }
        return lowest;
    }

    private long mask(int tier, long bit) {
        int row = find(key(tier, bit));
        return row == NONE ? 0 : get(row, MASK);
    }

    /** Names the mask that holds this bit. */
    private static long key(int tier, long bit) {
        return tier + 1L << TIERS * TIER_BITS | bit >>> TIER_BITS;
    }
}
