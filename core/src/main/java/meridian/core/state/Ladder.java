package meridian.core.state;

import meridian.core.store.Index;
import meridian.protocol.sbe.Side;

/**
 * The set of occupied prices, in order. A <i>rung</i> names a book, a side and a price, with better prices lower.
 *
 * <p>It is a tree of 64-bit masks: a bit of the lowest tier stands for a rung, and a bit of any other for a mask below
 * that is not empty. Only such masks are stored. Neighbouring prices share a mask, and no spread of prices, however
 * hostile, costs more than seven steps each way.
 */
final class Ladder {
    private static final int TIERS = 7;
    private static final int TIER_BITS = 6;
    private static final int RANK_BITS = TIERS * TIER_BITS;

    private final Index masks = new Index();

    static long rung(Instrument instrument, Side side, long price) {
        long ticks = price / instrument.tickSize();
        long book = 2L * instrument.id() << RANK_BITS;
        return side == Side.Sell ? book + ticks : book + (2L << RANK_BITS) - ticks;
    }

    void add(long rung) {
        long bit = rung;
        for (int tier = 0; tier < TIERS; tier++, bit >>>= TIER_BITS) {
            long mask = masks.get(key(tier, bit));
            masks.put(key(tier, bit), mask | 1L << bit);
            if (mask != 0) {
                return;
            }
        }
    }

    void remove(long rung) {
        long bit = rung;
        for (int tier = 0; tier < TIERS; tier++, bit >>>= TIER_BITS) {
            long mask = masks.get(key(tier, bit)) & ~(1L << bit);
            masks.put(key(tier, bit), mask);
            if (mask != 0) {
                return;
            }
        }
    }

    /** The next occupied rung on the same side of the same book, or 0. */
    long after(long rung) {
        long bit = rung;
        for (int tier = 0; tier < TIERS; tier++, bit >>>= TIER_BITS) {
            long later = masks.get(key(tier, bit)) & -2L << bit;
            if (later != 0) {
                return lowestUnder(tier, bit & -Long.SIZE | Long.numberOfTrailingZeros(later));
            }
        }
        return 0;
    }

    private long lowestUnder(int tier, long bit) {
        long lowest = bit;
        for (int below = tier - 1; below >= 0; below--) {
            lowest <<= TIER_BITS;
            lowest |= Long.numberOfTrailingZeros(masks.get(key(below, lowest)));
        }
        return lowest;
    }

    /** Names the mask that holds this bit. */
    private static long key(int tier, long bit) {
        return bit & -Long.SIZE | tier;
    }
}
