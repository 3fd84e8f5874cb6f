package meridian.core.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A large, sparse array of zeros, in slabs of 128 KB that never move. All of the core's state lies in such slabs. A place is named by its
 * slab and an {@link #offset}.
 *
 * <p>In {@link FlatMemory} the slabs lie side by side. The offset is then an address, and a slab is only a token that says it has been made.
 * Otherwise each is an array. With the nodes' JVM options that is never copied in a young pause, lies in huge pages, and begins on a cache line.
 * Only speed depends on any of that.
 *
 * <p>Access is unchecked. That is safe because an offset cannot lie beyond the region, or beyond the length that all the arrays have.
 */
public class Slabs {
    static final boolean FLAT = FlatMemory.IN_USE;
    static final int BITS = 14;
    static final int WORDS = 1 << BITS;
    static final long BYTES = (long) WORDS * Long.BYTES;
    /** With the array's header, this fills the two cache lines that a processor fetches as a pair. */
    private static final int PADDING_WORDS = 14;

    static final long FIRST_OFFSET = UnsafeApi.arrayBaseOffset(long[].class) + PADDING_WORDS * Long.BYTES;

    /** Stands in for every slab that has not been made, and is never written to. */
    private static final long[] ABSENT = new long[PADDING_WORDS + WORDS];
    /** To give a slab's pages back breaks up a huge one, so a region keeps as many for its own use. */
    private static final int MOST_IDLE_SLABS = 128;

    private static final long LARGEST_SMALL_PAGE_BYTES = 1 << 16;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    protected long touched;

    private final long region;
    private final WantedLines wanted;
    private final SpareSlabs spares;
    private final BitSet idle = new BitSet();
    private long[][] slabs = new long[1][];
    /** The same with {@link #ABSENT} for null, so that reading takes no branch. Its length is a power of two. */
    private long[][] readable = {ABSENT};

    public Slabs(Store store) {
        this.spares = store.spares;
        this.wanted = store.wanted;
        this.region = spares.memory.newRegion();
    }

    static long[] newSlab() {
        return FLAT ? ABSENT : new long[ABSENT.length];
    }

    /** Where a word lies in its slab. It takes any index at all. */
    final long offset(int word) {
        return FLAT ? region + (word & (long) Integer.MAX_VALUE) * Long.BYTES : ((long) word & WORDS - 1) * Long.BYTES;
    }

    /** Takes any index that is not negative. */
    public final long getLong(int index) {
        return Words.load(slabOrAbsent(index >>> BITS), offset(index), 0);
    }

    /** For reading ahead: as {@link #getLong}, but an index beyond the last slab may give some other word. */
    public final long peekLong(int index) {
        return Words.load(anySlab(index >>> BITS), offset(index), 0);
    }

    /** Counts in halves of words, and takes any index at all. */
    public final int getInt(int index) {
        return (int) (getLong(index >>> 1) >>> index * Integer.SIZE);
    }

    /** Has the next {@link WantedLines#fetch} bring in a word's line, which need not exist. */
    public final void wantWord(int index) {
        wantWordIf(1, index);
    }

    /** Only if {@code isWanted} is 1 and not if it is 0, without a branch, since that is often a coin toss. */
    public final void wantWordIf(int isWanted, int index) {
        wanted.addIf(isWanted, anySlab(index >>> BITS), offset(index));
    }

    /** Starts bringing into the cache one word, which need not exist. */
    public final void touchWord(int index) {
        touched = Loads.keep(0, peekLong(index));
    }

    /** Starts bringing into the cache the word at each of these numbers times a stride. They need not exist. */
    public final void touchWords(Numbers numbers, int stride) {
        int[] values = numbers.values;
        long sum = 0;
        for (int index = 0; index < numbers.size; index++) {
            sum = Loads.keep(sum, peekLong(values[index] * stride));
        }
        touched = sum;
    }

    final long[] slabOrNull(int slab) {
        long[][] all = slabs;
        return slab >= 0 && slab < all.length ? all[slab] : null;
    }

    /** It must have been made, or this may throw. */
    final long[] slab(int slab) {
        // Unless the compiler knows that it is no null, it fences every unchecked access.
        return FLAT ? ABSENT : Objects.requireNonNull(slabs[slab]);
    }

    /** For reading only. */
    final long[] slabOrAbsent(int slab) {
        return !FLAT && slab < readable.length ? anySlab(slab) : ABSENT;
    }

    /** For reading ahead. */
    final long[] anySlab(int slab) {
        return FLAT ? ABSENT : Objects.requireNonNull(readable[slab & readable.length - 1]);
    }

    final long[] slabOrNew(int slab) {
        long[] found = slabOrNull(slab);
        return Objects.requireNonNull(found == null ? add(slab) : found);
    }

    /** For any thread. It copies the start of a slab to an address. */
    final void copy(long[] slab, int index, long to, long bytes) {
        UnsafeApi.copyMemory(FLAT ? null : slab, offset(index * WORDS) + (FLAT ? 0 : FIRST_OFFSET), null, to, bytes);
    }

    /** Lets any table have this slab, which must hold only zeros. */
    final void release(int slab) {
        if (slabOrNull(slab) == null) {
            return;
        }
        spares.takeBack(slabs[slab]);
        slabs[slab] = null;
        readable[slab] = ABSENT;
        idle.set(slab, FLAT);
        if (idle.cardinality() > MOST_IDLE_SLABS) {
            discardIdle();
        }
    }

    private void discardIdle() {
        for (int first = idle.nextSetBit(0); first >= 0; first = idle.nextSetBit(idle.nextClearBit(first))) {
            long from = (region + first * BYTES + LARGEST_SMALL_PAGE_BYTES - 1) & -LARGEST_SMALL_PAGE_BYTES;
            long to = (region + idle.nextClearBit(first) * BYTES) & -LARGEST_SMALL_PAGE_BYTES;
            Kernel.advise(from, to - from, Kernel.DISCARD);
        }
        idle.clear();
    }

    private long[] add(int slab) {
        if (slab >= slabs.length) {
            int before = slabs.length;
            slabs = Arrays.copyOf(slabs, 2 * Integer.highestOneBit(slab));
            readable = Arrays.copyOf(readable, slabs.length);
            Arrays.fill(readable, before, slabs.length, ABSENT);
        }
        slabs[slab] = readable[slab] = spares.take();
        if (FLAT) {
            idle.clear(slab);
            spares.onGrowth(region + slab * BYTES, slab);
        }
        onAdded(slab);
        return slabs[slab];
    }

    void onAdded(int slab) {}
}
