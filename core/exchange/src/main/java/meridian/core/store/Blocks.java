package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

/**
 * Runs of words whose lengths are powers of two. A <i>block</i> is a number that holds the length and the index of the
 * first word; 0 is no block. One that is given back waits for the next taker of its length.
 */
public final class Blocks extends Slabs {
    /** One cache line. */
    public static final int SMALLEST_BITS = 3;

    /** For each length. A free block's first word names the next, and its second vouches for that. */
    private final long[] firstFree = new long[Integer.SIZE];

    /** The first word stays 0, which makes no block read as an empty one. */
    private int usedWords = 1 << SMALLEST_BITS;

    public Blocks(Store store) {
        super(store);
    }

    /** The binary logarithm of its length. */
    public static int bits(long block) {
        return (int) (block >>> Integer.SIZE);
    }

    public static int start(long block) {
        return (int) block;
    }

    public static long block(int bits, int start) {
        return (long) bits << Integer.SIZE | start;
    }

    public static int end(long block) {
        return start(block) + (1 << bits(block));
    }

    /** Returns a block of zeros. */
    public long take(int bits) {
        long block = firstFree[bits];
        if (block == 0) {
            block = block(bits, usedWords);
            usedWords = Math.addExact(usedWords, 1 << bits);
            return block;
        }
        firstFree[bits] = getLong(start(block));
        invariant(getLong(start(block) + 1) == ~(block + firstFree[bits]), "a free block is left alone");
        for (int index = start(block); index < end(block); index++) {
            setLong(index, 0);
        }
        return block;
    }

    public void give(long block) {
        long next = firstFree[bits(block)];
        setLong(start(block), next);
        setLong(start(block) + 1, ~(block + next));
        firstFree[bits(block)] = block;
    }
}
