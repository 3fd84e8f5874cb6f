package meridian.core.store;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

/**
 * Maps an account, by its {@link Places place}, and an asset or instrument ID to a row. A slab holds one ID's entries for a range of accounts, so the
 * busy instruments' share stays in the cache, and IDs that are not in use take no room. A bit set for each account lists
 * its entries, and is a second opinion on any that seem absent.
 */
final class Directory {
    private static final int RANGE_BITS = Slabs.BITS + 1;
    private static final int SET_WORDS = (1 << Layout.SHORT_ID_BITS) / Long.SIZE;

    private final SummedSlabs rows;
    private final SummedSlabs sets;
    private final long[] listed = new long[SET_WORDS];

    Directory(Store store) {
        rows = new SummedSlabs(store);
        sets = new SummedSlabs(store);
    }

    /** Without the second opinion. It takes any numbers at all. */
    int peek(int place, int id) {
        return rows.getInt(index(place, id));
    }

    /** Reads all that a change to the entry would, and returns nothing of use. */
    long touch(int place, int id) {
        return peek(place, id) + sets.getLong(setIndex(place, id));
    }

    int get(int place, int id) {
        int row = peek(place, id);
        invariant(row != NONE || (sets.getLong(setIndex(place, id)) & 1L << id) == 0, "a directory loses no entry");
        return row;
    }

    void put(int place, int id, int row) {
        long others = sets.getLong(setIndex(place, id)) & ~(1L << id);
        sets.setLong(setIndex(place, id), row == NONE ? others : others | 1L << id);
        rows.setInt(index(place, id), row);
    }

    /** The lowest ID above this one for which the account has an entry, or 0. */
    int nextId(int place, int id) {
        long wanted = -2L << id;
        for (int word = id / Long.SIZE; word < SET_WORDS; word++) {
            long found = sets.getLong(setIndex(place, word * Long.SIZE)) & wanted;
            if (found != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(found);
            }
            wanted = -1L;
        }
        return 0;
    }

    /** Lists all the IDs for which the account has an entry, in order. */
    void list(int place, Numbers ids) {
        // First without a branch, so that the cache misses overlap.
        for (int word = 0; word < SET_WORDS; word++) {
            listed[word] = sets.getLong(setIndex(place, word * Long.SIZE));
        }
        ids.clear();
        for (int word = 0; word < SET_WORDS; word++) {
            for (long left = listed[word]; left != 0; left &= left - 1) {
                ids.add(word * Long.SIZE + Long.numberOfTrailingZeros(left));
            }
        }
    }

    /** Whether the account has an entry for any ID in this bit set. */
    boolean hasAny(int place, long[] ids) {
        for (int word = 0; word < SET_WORDS; word++) {
            if (ids[word] != 0 && (sets.getLong(setIndex(place, word * Long.SIZE)) & ids[word]) != 0) {
                return true;
            }
        }
        return false;
    }

    private static int index(int place, int id) {
        return (place >>> RANGE_BITS << Layout.SHORT_ID_BITS | id) << RANGE_BITS | place & (1 << RANGE_BITS) - 1;
    }

    /** Grouped by ranges of IDs, for the same reasons. */
    private static int setIndex(int place, int id) {
        return (id & -Long.SIZE) << Layout.ID_BITS - Integer.numberOfTrailingZeros(Long.SIZE) | place;
    }
}
