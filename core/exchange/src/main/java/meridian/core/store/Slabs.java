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

    static final long FIRST_OFFSET = UnsafeApi.arrayBaseOffset(long[].class) + PADDING_WORDS * Long.BYTES;

    /** Stands in for every slab that has not been made, and is never written to. */
    private static final long[] ABSENT = newSlab();

    /** Keeps the compiler from dropping loads that only fill the cache. */
    protected long touched;

    private final SpareSlabs spares;
    private long[][] slabs = new long[1][];

    /** The same with {@link #ABSENT} for null, so that reading takes no branch. Its length is a power of two. */
    private long[][] readable = {ABSENT};

    public Slabs(Store store) {
        this.spares = store.spares;
    }

    static long[] newSlab() {
        return new long[PADDING_WORDS + WORDS];
    }

    /** How many bytes a word lies after the first of its slab. */
    static long offset(int word) {
        return ((long) word & WORDS - 1) * Long.BYTES;
    }

    /** Takes any index at all. */
    public final long getLong(int index) {
        return Words.load(slabOrAbsent(index >>> BITS), offset(index), 0);
    }

    /** For reading ahead: as {@link #getLong}, but an index beyond the last slab gives some other word. */
    public final long peekLong(int index) {
        return Words.load(anySlab(index >>> BITS), offset(index), 0);
    }

    /** Starts bringing into the cache the word at each of these numbers times a stride. They need not exist. */
    public final void touchWords(Numbers numbers, int stride) {
        touchWords(numbers.values, numbers.size, stride);
    }

    final void touchWords(int[] values, int size, int stride) {
        // The shorter this loop, the more of its loads the processor has under way at once.
        long[][] all = readable;

        long sum = 0;
        for (int index = 0; index < size; index++) {
            int word = values[index] * stride;
            sum += Words.load(Objects.requireNonNull(all[word >>> BITS & all.length - 1]), offset(word), 0);
        }
        touched = sum;
    }

    /** Counts in halves of words, and takes any index at all. */
    public final int getInt(int index) {
        return UnsafeApi.getInt(slabOrAbsent(index >>> BITS + 1), halfOffset(index));
    }

    final long[] slabOrNull(int slab) {
        return slab >= 0 && slab < slabs.length ? slabs[slab] : null;
    }

    /** Throws unless it has been made. */
    final long[] slab(int slab) {
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        return Objects.requireNonNull(slabs[slab]);
    }

    /** For reading only. */
    final long[] slabOrAbsent(int slab) {
        return slab < readable.length ? anySlab(slab) : ABSENT;
    }

    /** For reading ahead. */
    final long[] anySlab(int slab) {
        return Objects.requireNonNull(readable[slab & readable.length - 1]);
    }

    final long[] slabOrNew(int slab) {
        long[] found = slabOrNull(slab);
        return Objects.requireNonNull(found == null ? add(slab) : found);
    }

    /** Lets any table have this slab, which must hold only zeros. */
    final void release(int slab) {
        if (slabOrNull(slab) != null) {
            spares.takeBack(slabs[slab]);
            slabs[slab] = null;
            readable[slab] = ABSENT;
        }
    }

    private long[] add(int slab) {
        if (slab >= slabs.length) {
            int before = slabs.length;
            slabs = Arrays.copyOf(slabs, 2 * Integer.highestOneBit(slab));
            readable = Arrays.copyOf(readable, slabs.length);
            Arrays.fill(readable, before, slabs.length, ABSENT);
        }
        slabs[slab] = readable[slab] = spares.take();
        onAdded(slab);
        return slabs[slab];
    }

    void onAdded(int slab) {}

    static long halfOffset(int index) {
        return FIRST_OFFSET + ((long) index & 2 * WORDS - 1) * Integer.BYTES;
    }
}
