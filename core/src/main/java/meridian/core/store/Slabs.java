package meridian.core.store;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * The memory of a table: rows of 64-bit words, in slabs of 4 MB. Each row begins with a <i>seal</i>, a weighted sum of
 * its other words and its own number, so that a zeroed or misplaced row does not pass.
 *
 * <p>The collector gives an array of that size regions of its own. So a slab is never copied in a pause, lies in huge
 * pages, and begins at a known place in a cache line, which lets rows be aligned. Only speed depends on any of that.
 */
abstract class Slabs {
    static final int SEAL = 0;
    static final int MAX_WIDTH = 32;

    private static final int SLAB_BITS = 19;
    private static final int SLAB_WORDS = 1 << SLAB_BITS;
    /** Two cache lines, since processors fetch them in pairs. An array's header takes the first two words. */
    private static final int ALIGNMENT_WORDS = 16;

    private static final int PADDING_WORDS = ALIGNMENT_WORDS - 2;
    private static final int FIRST_ROWS = 64;

    private long[][] slabs = {{}};
    private int highestRow;
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    /** Words in a row, a power of two from 4. As a constant of each table it folds into addresses and checks. */
    protected abstract int width();

    public final int highestRow() {
        return highestRow;
    }

    /** Whether the row can be read, used or not. */
    public final boolean isAllocated(int row) {
        int address = address(row);
        return row >= 0 && row <= highestRow && start(address) < slab(address).length;
    }

    /** Starts bringing one word of each row into the cache. The rows need not exist. */
    public final void touch(int[] rows, int count, int word) {
        int width = width();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int address = rows[index] * width;
            if (address >>> SLAB_BITS < slabs.length) {
                long[] slab = slabs[address >>> SLAB_BITS];
                int place = (address & SLAB_WORDS - 1) + PADDING_WORDS + word;
                sum += place < slab.length ? slab[place] : 0;
            }
        }
        touched = sum;
    }

    /** Where a row begins, counting words from the start of the table. */
    final int address(int row) {
        return row * width();
    }

    final long[] slab(int address) {
        return slabs[address >>> SLAB_BITS];
    }

    static int start(int address) {
        return (address & SLAB_WORDS - 1) + PADDING_WORDS;
    }

    final long word(int address, int word) {
        return slab(address)[start(address) + word];
    }

    final void addToWord(int address, int word, long change) {
        long[] slab = slab(address);
        int start = start(address);
        slab[start + SEAL] += change * sealWeight(word);
        slab[start + word] += change;
    }

    final void setWord(int address, int word, long value) {
        addToWord(address, word, value - word(address, word));
    }

    /** Spelled out, because the compiler turns a loop of this length into something several times slower. */
    final boolean isSealed(int row) {
        int width = width();
        long[] slab = slab(row * width);
        int start = start(row * width);
        long sum = row + weighFour(slab, start, 0);
        if (width > 4) {
            sum += weighFour(slab, start, 4);
        }
        if (width > 8) {
            sum += weighEight(slab, start, 8);
        }
        if (width > 16) {
            sum += weighEight(slab, start, 16) + weighEight(slab, start, 24);
        }
        return sum == 0;
    }

    final void clear(int row) {
        int width = width();
        long[] slab = slab(row * width);
        int start = start(row * width);
        for (int word = 0; word < width; word++) {
            slab[start + word] = 0;
        }
        slab[start + SEAL] = row;
    }

    /** Makes room for a row that the caller has chosen. */
    final void allocate(int row) {
        allocate(row, SLAB_WORDS);
    }

    /** Makes room for one more row. It passes over the last few of each slab, whose place the header has taken. */
    final int allocateNext() {
        int usableWords = SLAB_WORDS - ALIGNMENT_WORDS;
        int row = highestRow + 1;
        while (start(address(row)) - PADDING_WORDS >= usableWords) {
            row++;
        }
        allocate(row, usableWords);
        return row;
    }

    /** A slab doubles until it is whole, so that a small table stays small. */
    private void allocate(int row, int usableWords) {
        int index = Math.multiplyExact(row, width()) >>> SLAB_BITS;
        while (index >= slabs.length) {
            slabs = Arrays.copyOf(slabs, slabs.length + 1);
            slabs[slabs.length - 1] = new long[0];
        }
        int length = slabs[index].length;
        if (start(address(row)) >= length) {
            boolean large = index > 0 && slabs[index - 1].length > SLAB_WORDS / 2 + PADDING_WORDS;
            int needed = Math.max(FIRST_ROWS * width(), start(address(row)) - PADDING_WORDS + width());
            int words = large ? usableWords : Math.min(usableWords, BitUtil.findNextPositivePowerOfTwo(needed));
            long[] slab = Arrays.copyOf(slabs[index], PADDING_WORDS + words);
            for (int start = Math.max(length, PADDING_WORDS); start < slab.length; start += width()) {
                slab[start + SEAL] = ((index << SLAB_BITS) + start - PADDING_WORDS) / width();
            }
            slabs[index] = slab;
        }
        highestRow = Math.max(highestRow, row);
    }

    private static long weighEight(long[] slab, int start, int word) {
        return weighFour(slab, start, word) + weighFour(slab, start, word + 4);
    }

    private static long weighFour(long[] slab, int start, int word) {
        return slab[start + word] * sealWeight(word)
                + slab[start + word + 1] * sealWeight(word + 1)
                + slab[start + word + 2] * sealWeight(word + 2)
                + slab[start + word + 3] * sealWeight(word + 3);
    }

    /** Odd, so that no change to a single word can vanish, and -1 for the seal itself. Each fits in an instruction. */
    static long sealWeight(int word) {
        return word * 0x2F0B4C6 - 1;
    }
}
