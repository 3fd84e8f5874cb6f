package meridian.core.store;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A large, sparse array of zeros, in slabs of 128 KB that never move. All of the core's state lies in such slabs.
 *
 * <p>With the nodes' JVM options a slab is never copied in a young pause, lies in huge pages, and begins on a cache line,
 * which lets rows be aligned. Only speed depends on any of that.
 *
 * <p>Access within a slab is unchecked, since its length lies in a cache line of its own. That is safe because all have the
 * same length, and {@link #offset} cannot name a place beyond it.
 */
public class Slabs {
    static final int BITS = 14;
    static final int WORDS = 1 << BITS;

    /** With the array's header, this fills the two cache lines that a processor fetches as a pair. */
    static final int PADDING_WORDS = 14;

    private static final long FIRST_OFFSET = UnsafeApi.arrayBaseOffset(long[].class) + PADDING_WORDS * Long.BYTES;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    protected long touched;

    private final SpareSlabs spares;
    private long[][] slabs = new long[1][];

    public Slabs(Store store) {
        this.spares = store.spares;
    }

    static long[] newSlab() {
        return new long[PADDING_WORDS + WORDS];
    }

    /** Where a word lies in its slab, in bytes. */
    static long offset(int word) {
        return FIRST_OFFSET + (long) (word & WORDS - 1) * Long.BYTES;
    }

    /** Takes any index at all. */
    public final long getLong(int index) {
        long[] slab = slabOrNull(index >>> BITS);
        return slab == null ? 0 : UnsafeApi.getLong(slab, offset(index));
    }

    /** Starts bringing into the cache the word at each of these numbers times a stride, plus an offset. They need not exist. */
    public final void touchWords(Numbers numbers, int stride, int offset) {
        int[] values = numbers.values;
        long sum = 0;
        for (int index = 0, size = numbers.size; index < size; index++) {
            sum += getLong(values[index] * stride + offset);
        }
        touched = sum;
    }

    /** Counts in halves of words, and takes any index at all. */
    public final int getInt(int index) {
        long[] slab = slabOrNull(index >>> BITS + 1);
        return slab == null ? 0 : UnsafeApi.getInt(slab, halfOffset(index));
    }

    final long[] slabOrNull(int slab) {
        return slab >= 0 && slab < slabs.length ? slabs[slab] : null;
    }

    final long[] slabOrNew(int slab) {
        long[] found = slabOrNull(slab);
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        return Objects.requireNonNull(found == null ? add(slab) : found);
    }

    /** Lets any table have this slab, which must hold only zeros. */
    final void release(int slab) {
        if (slabOrNull(slab) != null) {
            spares.takeBack(slabs[slab]);
            slabs[slab] = null;
        }
    }

    private long[] add(int slab) {
        if (slab >= slabs.length) {
            slabs = Arrays.copyOf(slabs, 2 * Integer.highestOneBit(slab));
        }
        slabs[slab] = spares.take();
        onAdded(slab);
        return slabs[slab];
    }

    void onAdded(int slab) {}

    static long halfOffset(int index) {
        return FIRST_OFFSET + (long) (index & 2 * WORDS - 1) * Integer.BYTES;
    }
}
