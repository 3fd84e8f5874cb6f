package meridian.core.store;

import org.agrona.UnsafeApi;

/** Rows at plain addresses, in 512 MB of address space for each table, which is never freed. */
abstract class Slabs {
    static final int SEAL = 0;
    static final int MAX_WIDTH = 32;

    private static final int WORDS = 1 << 26;

    private final long base = UnsafeApi.allocateMemory(8L * WORDS) + 4095 & -4096L;
    private int highestRow;
    private long touched;

    protected abstract int width();

    public final int highestRow() {
        return highestRow;
    }

    public final boolean isAllocated(int row) {
        return row >= 0 && row <= highestRow;
    }

    public final void touch(int[] rows, int count, int word) {
        int width = width();
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += word(rows[index] * width & WORDS - 1, word);
        }
        touched = sum;
    }

    final int address(int row) {
        return row * width();
    }

    final long word(int address, int word) {
        return UnsafeApi.getLong(base + 8L * address + 8L * word);
    }

    final void addToWord(int address, int word, long change) {
        long start = base + 8L * address;
        UnsafeApi.putLong(start, UnsafeApi.getLong(start) + change * sealWeight(word));
        UnsafeApi.putLong(start + 8L * word, UnsafeApi.getLong(start + 8L * word) + change);
    }

    final void setWord(int address, int word, long value) {
        addToWord(address, word, value - word(address, word));
    }

    final boolean isSealed(int row) {
        int width = width();
        long start = base + 8L * (row * width);
        long sum = row + weighFour(start, 0);
        if (width > 4) {
            sum += weighFour(start, 4);
        }
        if (width > 8) {
            sum += weighFour(start, 8) + weighFour(start, 12);
        }
        if (width > 16) {
            sum += weighFour(start, 16) + weighFour(start, 20) + weighFour(start, 24) + weighFour(start, 28);
        }
        return sum == 0;
    }

    final void clear(int row) {
        int width = width();
        long start = base + 8L * (row * width);
        for (int word = 1; word < width; word++) {
            UnsafeApi.putLong(start + 8L * word, 0);
        }
        UnsafeApi.putLong(start, row);
    }

    final void allocate(int row) {
        while (highestRow < row) {
            clear(++highestRow);
        }
    }

    final int allocateNext() {
        allocate(highestRow + 1);
        return highestRow;
    }

    private static long weighFour(long start, int word) {
        return weigh(start, word) + weigh(start, word + 1) + weigh(start, word + 2) + weigh(start, word + 3);
    }

    private static long weigh(long start, int word) {
        return UnsafeApi.getLong(start + 8L * word) * sealWeight(word);
    }

    static long sealWeight(int word) {
        return word * 0x2F0B4C6 - 1;
    }
}
