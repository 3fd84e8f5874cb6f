package meridian.core.stages;

import java.util.Arrays;
import meridian.core.store.Numbers;

/** Maps the few session or account IDs that occur in one run to numbers. It is never read in its own order. */
final class RunMap {
    static final long ABSENT = Long.MIN_VALUE;

    private static final int SLOT_BITS = Integer.numberOfTrailingZeros(2 * Run.CAPACITY);

    private static final int FILTER_BITS = 512;

    private final int[] ids = new int[1 << SLOT_BITS];
    private final long[] values = new long[ids.length];
    /** A bit for each ID's low bits. It settles most searches of a small map without a look at the slots. */
    private final long[] filter = new long[FILTER_BITS / Long.SIZE];

    private final Numbers used = new Numbers(Run.CAPACITY);

    boolean isEmpty() {
        return used.size == 0;
    }

    boolean has(int id) {
        return (filter[filterWord(id)] & 1L << id) != 0 && ids[slot(id)] != 0;
    }

    long get(int id) {
        return has(id) ? values[slot(id)] : ABSENT;
    }

    /** Returns the value that it replaces. */
    long put(int id, long value) {
        int slot = slot(id);
        if (ids[slot] == 0) {
            ids[slot] = id;
            values[slot] = ABSENT;
            used.add(slot);
            filter[filterWord(id)] |= 1L << id;
        }
        long before = values[slot];
        values[slot] = value;
        return before;
    }

    void clear() {
        for (int index = 0; index < used.size; index++) {
            ids[used.values[index]] = 0;
        }
        used.clear();
        Arrays.fill(filter, 0);
    }

    private static int filterWord(int id) {
        return (id & FILTER_BITS - 1) / Long.SIZE;
    }

    private int slot(int id) {
        int slot = id * 0x85EBCA6B >>> -SLOT_BITS;
        while (ids[slot] != 0 && ids[slot] != id) {
            slot = slot + 1 & ids.length - 1;
        }
        return slot;
    }
}
