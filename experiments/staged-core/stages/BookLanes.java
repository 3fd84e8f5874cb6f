package meridian.core.stages;

import java.util.Arrays;
import meridian.core.store.Shards;

/** Which lane has which shard of the books. It follows the traffic, and changes no result. */
final class BookLanes {
    private final int[] laneOfShard = new int[Shards.COUNT];
    private final int[] proposed = new int[Shards.COUNT];
    private final long[] shardWork = new long[Shards.COUNT];
    private final long[] laneWork;

    BookLanes(int lanes) {
        laneWork = new long[lanes];
        Arrays.setAll(laneOfShard, shard -> shard % lanes);
    }

    int of(int instrument) {
        return laneOfShard[Shards.of(instrument)];
    }

    /** Takes a lane's count of the work on each shard, and clears it. */
    void collect(long[] work) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            shardWork[shard] += work[shard];
            work[shard] = 0;
        }
    }

    /** Deals the busiest shard first, each to the idlest lane. A move costs cache misses, so it must gain a twentieth. */
    void rebalance() {
        long busiestNow = busiest(laneOfShard);
        Arrays.fill(laneWork, 0);
        Arrays.fill(proposed, -1);
        for (int dealt = 0; dealt < Shards.COUNT; dealt++) {
            int shard = busiestUndealt();
            proposed[shard] = idlest();
            laneWork[proposed[shard]] += shardWork[shard];
        }
        if (20 * busiest(proposed) < 19 * busiestNow) {
            System.arraycopy(proposed, 0, laneOfShard, 0, Shards.COUNT);
        }
        Arrays.fill(shardWork, 0);
    }

    private long busiest(int[] lanes) {
        long most = 0;
        Arrays.fill(laneWork, 0);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            laneWork[lanes[shard]] += shardWork[shard];
            most = Math.max(most, laneWork[lanes[shard]]);
        }
        return most;
    }

    private int busiestUndealt() {
        int busiest = -1;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            if (proposed[shard] < 0 && (busiest < 0 || shardWork[shard] > shardWork[busiest])) {
                busiest = shard;
            }
        }
        return busiest;
    }

    private int idlest() {
        int idlest = 0;
        for (int lane = 1; lane < laneWork.length; lane++) {
            idlest = laneWork[lane] < laneWork[idlest] ? lane : idlest;
        }
        return idlest;
    }
}
