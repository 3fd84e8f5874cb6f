package meridian.core.store;

import static meridian.core.store.Invariant.invariant;

/**
 * Leads from hashes to numbers of 30 bits, for tens of millions of entries at about 14 bytes each. A search reads one cache line, or a
 * few adjacent ones. Several entries may share a hash, so the caller checks what it is led to.
 *
 * <p>An entry lies at its <i>home</i> or in the first free slot after it, and homes rise with the hash. So the index changes its size
 * without a pause: each change moves the next few slots to a second array, whose slabs are taken as those of the first are released.
 */
public final class HashIndex {
    /** No entry. */
    public static final int NONE = 0;

    private static final int VALUE_BITS = 30;
    private static final int HASH_BITS = Long.SIZE - VALUE_BITS;
    private static final int LEAST_SLOTS = 1_024;
    private static final int SLOTS_MOVED_PER_CHANGE = 32;

    private SummedSlabs slots;
    private SummedSlabs nextSlots;
    private int size = LEAST_SLOTS;

    /** Is 0 unless entries are being moved. */
    private int nextSize;

    /** The entries whose homes are below this slot have been moved. */
    private int movedBelow;

    private int entries;

    public HashIndex(Store store) {
        slots = new SummedSlabs(store);
        nextSlots = new SummedSlabs(store);
    }

    public static long hash(long key) {
        return HashSalt.mix(key) >>> VALUE_BITS;
    }

    /** The value of the entry with this hash that comes after so many others with it, or {@link #NONE}. */
    public int find(long hash, int others) {
        boolean isMoved = isMoved(hash);
        SummedSlabs array = isMoved ? nextSlots : slots;
        int toPass = others;
        for (int slot = home(hash, isMoved ? nextSize : size); ; slot++) {
            long entry = array.getLong(slot);
            if (entry == 0 || (entry >>> VALUE_BITS == hash && toPass-- == 0)) {
                return (int) entry & ((1 << VALUE_BITS) - 1);
            }
        }
    }

    /** See {@link Slabs#wantWord}. */
    public void want(long hash) {
        boolean isMoved = isMoved(hash);
        SummedSlabs array = isMoved ? nextSlots : slots;
        int home = home(hash, isMoved ? nextSize : size);
        array.wantWord(home);
        array.wantWord(home + Words.PER_LINE - 1);
    }

    /** @param value is positive */
    public void add(long hash, int value) {
        boolean isMoved = isMoved(hash);
        put(isMoved ? nextSlots : slots, isMoved ? nextSize : size, (hash << VALUE_BITS) | value);
        entries++;
        adapt();
    }

    public void remove(long hash, int value) {
        boolean isMoved = isMoved(hash);
        takeOut(isMoved ? nextSlots : slots, isMoved ? nextSize : size, (hash << VALUE_BITS) | value);
        entries--;
        adapt();
    }

    private boolean isMoved(long hash) {
        return home(hash, size) < movedBelow;
    }

    private static int home(long hash, int arraySize) {
        return (int) ((hash * arraySize) >>> HASH_BITS);
    }

    /** Slabs go on beyond any size, so a search need not wrap round. */
    private static void put(SummedSlabs array, int arraySize, long entry) {
        int slot = home(entry >>> VALUE_BITS, arraySize);
        while (array.getLong(slot) != 0) {
            slot++;
        }
        array.setLong(slot, entry);
    }

    /** Closes the gap with later entries, so that none is cut off from its home. */
    private static void takeOut(SummedSlabs array, int arraySize, long entry) {
        int gap = home(entry >>> VALUE_BITS, arraySize);
        for (; array.getLong(gap) != entry; gap++) {
            invariant(array.getLong(gap) != 0, "an index loses no entry");
        }
        for (int slot = gap + 1; array.getLong(slot) != 0; slot++) {
            long later = array.getLong(slot);
            if (home(later >>> VALUE_BITS, arraySize) <= gap) {
                array.setLong(gap, later);
                gap = slot;
            }
        }
        array.setLong(gap, 0);
    }

    /** Keeps from a half to seven tenths of the slots in use. */
    private void adapt() {
        if (nextSize != 0) {
            moveSome();
        } else if (10L * entries > 7L * size || (2L * entries < size && size > LEAST_SLOTS)) {
            nextSize = (int) Math.max(LEAST_SLOTS, 7L * entries / 4);
        }
    }

    /** It stops only at a free slot, since no entry lies beyond one that follows its home. */
    private void moveSome() {
        int end = movedBelow + SLOTS_MOVED_PER_CHANGE;
        int slot = movedBelow;
        for (long entry = slots.getLong(slot); slot < end || entry != 0; entry = slots.getLong(++slot)) {
            if (entry != 0) {
                put(nextSlots, nextSize, entry);
                slots.setLong(slot, 0);
            }
        }
        for (int slab = movedBelow >>> Slabs.BITS; slab < slot >>> Slabs.BITS; slab++) {
            slots.release(slab);
        }
        movedBelow = slot;
        if (slot >= size) {
            slots.release(slot >>> Slabs.BITS);
            SummedSlabs emptied = slots;
            slots = nextSlots;
            nextSlots = emptied;
            size = nextSize;
            nextSize = movedBelow = 0;
        }
    }
}
