package meridian.core.store;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** Cache lines of any tables that are about to be needed. */
public final class WantedLines {
    /** What is wanted beyond so many is forgotten. */
    private static final int CAPACITY = 8_192;

    private static final long FIRST = UnsafeApi.arrayBaseOffset(long[].class);

    private final long[][] slabs = new long[Slabs.FLAT ? 0 : CAPACITY][];
    private final long[] offsets = new long[CAPACITY];
    private long size;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    void addIf(int wanted, long[] slab, long offset) {
        long place = size & (CAPACITY - 1);
        if (!Slabs.FLAT) {
            slabs[(int) place] = slab;
        }
        UnsafeApi.putLong(Objects.requireNonNull(offsets), FIRST + place * Long.BYTES, offset);
        size = place + wanted;
    }

    /** Starts bringing them all into the cache, and forgets them. */
    public void fetch() {
        // The shorter this loop, the more of its loads the processor has under way at once.
        int count = (int) size;
        long sum = 0;
        for (int place = 0; place < count; place++) {
            sum += Words.load(Slabs.FLAT ? null : Objects.requireNonNull(slabs[place]), offsets[place], 0);
        }
        touched = sum;
        size = 0;
    }
}
