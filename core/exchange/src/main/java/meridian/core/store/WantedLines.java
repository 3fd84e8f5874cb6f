package meridian.core.store;

import java.util.Objects;

/** Cache lines of any tables that are about to be needed. */
public final class WantedLines {
    /** What is wanted beyond so many is forgotten. */
    private static final int CAPACITY = Slabs.WORDS / 2;

    /** Linking it takes a while, which must not fall on the first record. */
    private static final boolean BY_INSTRUCTION = PrefetchInstruction.IN_USE;

    private final long[][] slabs = new long[Slabs.FLAT ? 0 : CAPACITY][];

    // The offsets lie in a slab of their own, so that in flat memory they have an address.
    private final long[] offsets = Slabs.newSlab();
    private final long start;
    private long size;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    WantedLines(FlatMemory memory) {
        start = Slabs.FLAT ? memory.newRegion() : 0;
    }

    void addIf(int wanted, long[] slab, long offset) {
        long place = size & (CAPACITY - 1);
        if (!Slabs.FLAT) {
            slabs[(int) place] = slab;
        }
        Words.store(offsets(), start + place * Long.BYTES, 0, offset);
        size = place + wanted;
    }

    /** Starts bringing them all into the cache, and forgets them. */
    public void fetch() {
        if (BY_INSTRUCTION) {
            PrefetchInstruction.issue(start, size);
        } else {
            load((int) size);
        }
        size = 0;
    }

    /** The shorter this loop, the more of its loads the processor has under way at once. */
    private void load(int count) {
        long sum = 0;
        for (int place = 0; place < count; place++) {
            sum += Words.load(
                    Slabs.FLAT ? null : Objects.requireNonNull(slabs[place]), Words.load(offsets(), start, place), 0);
        }
        touched = sum;
    }

    private long[] offsets() {
        return Slabs.FLAT ? null : Objects.requireNonNull(offsets);
    }
}
