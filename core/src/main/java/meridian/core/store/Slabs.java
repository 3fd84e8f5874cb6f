package meridian.core.store;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * The memory of a table: rows of 64-bit words, in slabs of 4 MB. Each row begins with a <i>seal</i>, a weighted sum of
 * its other words and its own number, so that a zeroed or misplaced row does not pass.
 *
 * <p>With the nodes' JVM options an array of that size is never copied in a young pause, lies in huge pages, and begins
 * on a cache line, which lets rows be aligned. Only speed depends on any of that.
 *
 * <p>Bounds are checked once for a row, with its seal, and not again for each field. So a row number may be used only
 * if it has passed {@link #isSealed(int)} or {@link #isAllocated}, or was read from a row that is sealed.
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
    private static final long FIRST_WORD_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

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
        return row >= 0 && row <= highestRow && holds(address(row));
    }

    /** Starts bringing one word of each row into the cache. The rows need not exist. */
    public final void touch(int[] rows, int count, int word) {
        int width = width();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int address = rows[index] * width;
            if (holds(address)) {
                sum += word(address, word);
            }
        }
        touched = sum;
    }

    /** Where a row begins, counting words from the start of the table. */
    final int address(int row) {
        return row * width();
    }

    final long[] slab(int address) {
        assert holds(address) : "tests see to it that no row is used unchecked";
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        return Objects.requireNonNull(slabs[address >>> SLAB_BITS]);
    }

    static int start(int address) {
        return (address & SLAB_WORDS - 1) + PADDING_WORDS;
    }

    final long word(int address, int word) {
        return load(slab(address), start(address), word);
    }

    final void addToWord(int address, int word, long change) {
        long[] slab = slab(address);
        int start = start(address);
        store(slab, start, SEAL, load(slab, start, SEAL) + change * sealWeight(word));
        store(slab, start, word, load(slab, start, word) + change);
    }

    final void setWord(int address, int word, long value) {
        addToWord(address, word, value - word(address, word));
    }

    final boolean isSealed(int row) {
        return isSealed(row, width());
    }

    /** The first row from one up to but not including another that exists and is damaged, or else that other. */
    final int firstDamaged(int from, int to) {
        int width = width();
        int row = from;
        while (row < to && (isSealed(row, width) || !holds(row * width))) {
            row++;
        }
        return row;
    }

    /** Spelled out, because the compiler turns a loop of this length into something several times slower. */
    private boolean isSealed(int row, int width) {
        if (!holds(row * width)) {
            return false;
        }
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
            store(slab, start, word, 0);
        }
        store(slab, start, SEAL, row);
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

    private boolean holds(int address) {
        int index = address >>> SLAB_BITS;
        return index < slabs.length && start(address) < slabs[index].length;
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

    private static long load(long[] slab, int start, int word) {
        return UnsafeApi.getLong(slab, offset(start, word));
    }

    private static void store(long[] slab, int start, int word, long value) {
        UnsafeApi.putLong(slab, offset(start, word), value);
    }

    private static long offset(int start, int word) {
        return FIRST_WORD_OFFSET + (long) Long.BYTES * word + (long) Long.BYTES * start;
    }

    private static long weighEight(long[] slab, int start, int word) {
        return weighFour(slab, start, word) + weighFour(slab, start, word + 4);
    }

    private static long weighFour(long[] slab, int start, int word) {
        return load(slab, start, word) * sealWeight(word)
                + load(slab, start, word + 1) * sealWeight(word + 1)
                + load(slab, start, word + 2) * sealWeight(word + 2)
                + load(slab, start, word + 3) * sealWeight(word + 3);
    }

    /** Odd, so that no change to a single word can vanish, and -1 for the seal itself. Each fits in an instruction. */
    static long sealWeight(int word) {
        return word * 0x2F0B4C6 - 1;
    }
}
