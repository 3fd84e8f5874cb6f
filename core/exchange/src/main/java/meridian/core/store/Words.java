package meridian.core.store;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The arithmetic of one row, which is named by its slab and the byte at which it starts. A row begins with a
 * <i>seal</i>, a weighted sum of its other words and its own number, so that a zeroed or misplaced row does not pass.
 */
final class Words {
    static final int SEAL = 0;
    static final int KEY = 1;
    static final int FIRST_FIELD = 2;
    static final int MAX_WIDTH = 32;
    static final int PER_LINE = BitUtil.CACHE_LINE_LENGTH / Long.BYTES;

    /**
     * Each word weighs this much more than the one before, from -1 for the seal itself. So all weights are odd, and no
     * change to a single word can vanish.
     */
    private static final int WEIGHT_STEP = 0x2F0B4C6;

    private Words() {}

    static long load(long[] slab, long start, int word) {
        long at = start + (long) word * Long.BYTES;
        return Slabs.FLAT ? UnsafeApi.getLong(at) : UnsafeApi.getLong(slab, at + Slabs.FIRST_OFFSET);
    }

    /** Leaves the seal as it was. */
    static void store(long[] slab, long start, int word, long value) {
        long at = start + (long) word * Long.BYTES;
        if (Slabs.FLAT) {
            UnsafeApi.putLong(at, value);
        } else {
            UnsafeApi.putLong(slab, at + Slabs.FIRST_OFFSET, value);
        }
    }

    /** Moves the seal by the difference, so that a damaged row stays visibly damaged. */
    static void add(long[] slab, long start, int word, long change) {
        store(slab, start, word, load(slab, start, word) + change);
        store(slab, start, SEAL, load(slab, start, SEAL) + change * weightOf(word));
    }

    /** Returns by how much the seal must move. */
    static long replace(long[] slab, long start, int word, long value) {
        long change = value - load(slab, start, word);
        store(slab, start, word, value);
        return change * weightOf(word);
    }

    private static long weightOf(int word) {
        return (long) word * WEIGHT_STEP - 1;
    }

    /** For a copy of a row. */
    static boolean isSealed(long[] words, int row) {
        long sum = row;
        for (int word = 0; word < words.length; word++) {
            sum += words[word] * weightOf(word);
        }
        return sum == 0;
    }

    static boolean isSealed(long[] slab, long start, int row, int width) {
        return row + weight(slab, start, width) == load(slab, start, SEAL);
    }

    /** Sums the running sums, as Fletcher's checksum does, which weighs each word by its place with no multiplication. */
    private static long weight(long[] slab, long start, int width) {
        long sum = 0;
        long byPlace = 0;
        for (int word = width - 1; word > SEAL; word--) {
            sum += load(slab, start, word);
            byPlace += sum;
        }
        return byPlace * WEIGHT_STEP - sum;
    }

    /** A damaged row stays visibly damaged. */
    static void clear(long[] slab, long start, int width) {
        long change = replace(slab, start, KEY, 0) + replace(slab, start, 2, 0) + replace(slab, start, 3, 0);
        if (width >= PER_LINE) { // Word by word, since a loop takes several times as long.
            change += replace(slab, start, 4, 0)
                    + replace(slab, start, 5, 0)
                    + replace(slab, start, 6, 0)
                    + replace(slab, start, 7, 0);
        }
        if (width >= 2 * PER_LINE) {
            change += clearFour(slab, start, 8) + clearFour(slab, start, 12);
        }
        for (int word = width < 2 * PER_LINE ? PER_LINE : 2 * PER_LINE; word < width; word++) {
            change += replace(slab, start, word, 0);
        }
        store(slab, start, SEAL, load(slab, start, SEAL) + change);
    }

    private static long clearFour(long[] slab, long start, int first) {
        return replace(slab, start, first, 0)
                + replace(slab, start, first + 1, 0)
                + replace(slab, start, first + 2, 0)
                + replace(slab, start, first + 3, 0);
    }
}
