package meridian.core.store;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * Memory for an index, which has no rows to seal. Each slab has a sum instead, which the scrubber checks. A write moves the sum by the
 * difference that it makes, so writing over damage leaves it visible.
 */
public class SummedSlabs extends Slabs {
    /** The slabs that have ever been written to. */
    private final IntArrayList used = new IntArrayList();

    private final BitSet isUsed = new BitSet();
    private long[] sums = new long[1];

    @SuppressWarnings("this-escape") // The store only lists it.
    public SummedSlabs(Store store) {
        super(store);
        store.indexes.add(this);
    }

    public final void setLong(int index, long value) {
        addToLong(index, value - getLong(index));
    }

    /** Counts in halves of words. */
    public final void setInt(int index, int value) {
        addToLong(
                index >>> 1,
                Integer.toUnsignedLong(value) - Integer.toUnsignedLong(getInt(index)) << index * Integer.SIZE);
    }

    /** Makes the memory of a word. That is ordered ahead only for a table that grows at its end, and fresh memory can take milliseconds. */
    public final void reserve(int index) {
        slabOrNew(index >>> BITS);
    }

    private void addToLong(int index, long change) {
        long[] slab = slabOrNew(index >>> BITS);
        Words.store(slab, offset(index), 0, Words.load(slab, offset(index), 0) + change);
        sums[index >>> BITS] += change;
    }

    /** Fault injection: flips a bit as failing memory would, with no word to the sum. */
    public final void damage(int index, int bit) {
        Words.store(slabOrNew(index >>> BITS), offset(index), 0, getLong(index) ^ 1L << bit);
    }

    final int slabsUsed() {
        return used.size();
    }

    /** One of those, counted from 0. */
    final int usedSlab(int place) {
        return used.getInt(place);
    }

    /** For any thread. */
    final boolean addsUp(int number) {
        long[] slab = slabOrNull(number);
        long start = offset(number * WORDS);
        long sum = 0;
        for (int word = 0; slab != null && word < WORDS; word++) {
            sum += Words.load(slab, start, word);
        }
        return sum == sums[number];
    }

    @Override
    final void onAdded(int slab) {
        if (slab >= sums.length) {
            sums = Arrays.copyOf(sums, 2 * Integer.highestOneBit(slab));
        }
        if (!isUsed.get(slab)) {
            isUsed.set(slab);
            used.addInt(slab);
        }
    }
}
