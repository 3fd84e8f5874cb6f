package meridian.core.store;

import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Runs of words whose lengths are powers of two. A <i>block</i> is a number that holds the length and the index of the
 * first word; 0 is no block.
 *
 * <p>Memory that one length no longer needs must serve the others, or traders could fill the heap with each length in turn. So
 * short blocks are kept packed in slabs of their own length, by moving the last into any gap, and a slab with no block is released.
 * The words of a block must add up to 0, so that moving or clearing it changes no slab's sum.
 */
public abstract class Blocks extends SummedSlabs {
    /** One cache line. */
    public static final int SMALLEST_BITS = 3;
    /** No block has moved. */
    public static final int NOBODY = 0;

    // For each length below a slab's: where its slabs start, and who has each of its blocks.
    private final IntArrayList[] slabStarts = lists();
    private final IntArrayList[] owners = lists();
    /** By slab, its place among those of its length. */
    private final IntArrayList slabPlaces = new IntArrayList();
    /** For each length from a slab's on, the starts of stretches that have been released. */
    private final IntArrayList[] unused = lists();
    /** The first slab stays empty, which makes no block read as an empty one. */
    private int usedWords = WORDS;

    Blocks(Store store) {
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
    public long take(int bits, int owner) {
        if (bits >= BITS) {
            return block(bits, takeStretch(bits));
        }
        int number = owners[bits].size();
        owners[bits].addInt(owner);
        if ((number << bits) % WORDS == 0) {
            int start = takeStretch(BITS);
            while (slabPlaces.size() <= start / WORDS) {
                slabPlaces.addInt(0);
            }
            slabPlaces.setInt(start / WORDS, slabStarts[bits].size());
            slabStarts[bits].addInt(start);
        }
        return last(bits);
    }

    /** The short block of this length that the next one to be given back is replaced by. */
    public long last(int bits) {
        int number = owners[bits].size() - 1;
        return number < 0 ? 0 : block(bits, slabStarts[bits].getInt(number >> BITS - bits) + (number << bits) % WORDS);
    }

    /** Who has that block, or {@link #NOBODY}. */
    final int lastOwner(int bits) {
        return owners[bits].isEmpty() ? NOBODY : owners[bits].getInt(owners[bits].size() - 1);
    }

    /** Returns the owner whose block has been moved into its place, or {@link #NOBODY}. */
    public int give(long block) {
        int bits = bits(block);
        if (bits >= BITS) {
            clear(block);
            giveStretch(bits, start(block));
            return NOBODY;
        }
        long last = last(bits);
        int moved = owners[bits].removeAt(owners[bits].size() - 1);
        if (last != block) {
            long[] from = slab(start(last) >>> BITS);
            long[] to = slab(start(block) >>> BITS);
            for (int word = 0; word < 1 << bits; word++) {
                Words.store(to, offset(start(block)), word, Words.load(from, offset(start(last)), word));
            }
            int number = slabPlaces.getInt(start(block) / WORDS) << BITS - bits | start(block) % WORDS >> bits;
            owners[bits].setInt(number, moved);
        }
        clear(last);
        if (start(last) % WORDS == 0) {
            giveStretch(BITS, slabStarts[bits].removeAt(slabStarts[bits].size() - 1));
        }
        return last == block ? NOBODY : moved;
    }

    private int takeStretch(int bits) {
        if (unused[bits].isEmpty()) {
            unused[bits].addInt(usedWords);
            usedWords = Math.addExact(usedWords, 1 << bits);
        }
        int start = unused[bits].removeAt(unused[bits].size() - 1);
        for (int slab = start / WORDS; slab < start / WORDS + (1 << bits - BITS); slab++) {
            slabOrNew(slab);
        }
        return start;
    }

    private void giveStretch(int bits, int start) {
        for (int slab = start / WORDS; slab < start / WORDS + (1 << bits - BITS); slab++) {
            release(slab);
        }
        unused[bits].addInt(start);
    }

    private void clear(long block) {
        for (int line = start(block); line < end(block); line += Words.PER_LINE) {
            for (int word = 0; word < Words.PER_LINE; word++) {
                Words.store(slab(line >>> BITS), offset(line), word, 0);
            }
        }
    }

    private static IntArrayList[] lists() {
        return Stream.generate(IntArrayList::new).limit(Integer.SIZE).toArray(IntArrayList[]::new);
    }
}
