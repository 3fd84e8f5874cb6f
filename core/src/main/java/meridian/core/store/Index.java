package meridian.core.store;

/**
 * A hash map in many shards, so that growing rehashes a small part of it at a time. Keys are never 0, and an absent key
 * has the value 0. It cannot be iterated, since hash order must never reach an output.
 */
public final class Index {
    private static final int SHARD_BITS = 8;
    private static final int ENTRY_WORDS = 2;

    /** Keys and values in turn, probed linearly, and never more than half full. */
    private final long[][] shards = new long[1 << SHARD_BITS][4 * ENTRY_WORDS];

    private final int[] sizes = new int[1 << SHARD_BITS];
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    public long get(long key) {
        long[] entries = shards[shard(key)];
        return entries[find(entries, key) + 1];
    }

    public void put(long key, long value) {
        int shard = shard(key);
        long[] entries = shards[shard];
        int slot = find(entries, key);
        boolean present = entries[slot] != 0;
        if (value != 0) {
            entries[slot] = key;
            entries[slot + 1] = value;
            if (!present && ++sizes[shard] * 2 * ENTRY_WORDS > entries.length) {
                shards[shard] = doubled(entries);
            }
        } else if (present) {
            sizes[shard]--;
            closeGap(entries, slot);
        }
    }

    /** Starts bringing the keys' places into the cache. */
    public void touch(long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            long[] entries = shards[shard(keys[index])];
            int home = home(entries, keys[index]);
            sum += entries[home] + entries[next(entries, next(entries, home))];
        }
        touched = sum;
    }

    /** The key's slot, or the empty one where it would go. */
    private static int find(long[] entries, long key) {
        int slot = home(entries, key);
        while (entries[slot] != key && entries[slot] != 0) {
            slot = next(entries, slot);
        }
        return slot;
    }

    /** Moves back each later entry that could no longer be found across the gap. */
    private static void closeGap(long[] entries, int removed) {
        int mask = entries.length - 1;
        int gap = removed;
        for (int slot = next(entries, gap); entries[slot] != 0; slot = next(entries, slot)) {
            if ((slot - home(entries, entries[slot]) & mask) >= (slot - gap & mask)) {
                entries[gap] = entries[slot];
                entries[gap + 1] = entries[slot + 1];
                gap = slot;
            }
        }
        entries[gap] = 0;
        entries[gap + 1] = 0;
    }

    private static long[] doubled(long[] entries) {
        long[] larger = new long[2 * entries.length];
        for (int slot = 0; slot < entries.length; slot += ENTRY_WORDS) {
            if (entries[slot] != 0) {
                System.arraycopy(entries, slot, larger, find(larger, entries[slot]), ENTRY_WORDS);
            }
        }
        return larger;
    }

    private static int shard(long key) {
        return (int) (mix(key) >>> (Long.SIZE - SHARD_BITS));
    }

    private static int home(long[] entries, long key) {
        return (int) (mix(key) >>> 24) & (entries.length - ENTRY_WORDS);
    }

    private static int next(long[] entries, int slot) {
        return slot + ENTRY_WORDS & entries.length - 1;
    }

    private static long mix(long key) {
        long mixed = key * 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    }
}
