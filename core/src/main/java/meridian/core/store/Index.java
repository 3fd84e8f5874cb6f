package meridian.core.store;

import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * A hash map in many shards, so that growing rehashes a small part of it at a time. An absent key has the value 0. It
 * cannot be iterated, since hash order must never reach an output.
 */
public final class Index {
    private static final int SHARD_BITS = 8;

    private final Long2LongHashMap[] shards = new Long2LongHashMap[1 << SHARD_BITS];

    public Index() {
        Arrays.setAll(shards, shard -> new Long2LongHashMap(8, 0.5f, 0));
    }

    public long get(long key) {
        return shard(key).get(key);
    }

    public void put(long key, long value) {
        if (value == 0) {
            shard(key).remove(key);
        } else {
            shard(key).put(key, value);
        }
    }

    private Long2LongHashMap shard(long key) {
        return shards[(int) (key * 0x9E3779B97F4A7C15L >>> (Long.SIZE - SHARD_BITS))];
    }
}
