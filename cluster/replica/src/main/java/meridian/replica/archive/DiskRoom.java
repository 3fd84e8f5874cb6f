package meridian.replica.archive;

import java.util.List;
import java.util.function.LongSupplier;
import meridian.platform.Node;
import meridian.platform.Setting;

/**
 * Looks at the room on the archive's disk, and tells the store what follows from it. A replay can fill the disk between two rounds of
 * upkeep, so its writer looks too. Any thread may call, and is blocked on the disk.
 */
final class DiskRoom {
    private static final int WARNING_RESERVES = 4;

    private final ChunkStore store;
    private final LongSupplier freeBytes;
    private final long reserveBytes;
    /** It is below where upkeep makes room at once, and still takes a chunk and its thinned copy. */
    private final long floorBytes;

    private final boolean mayDropUncertified;

    DiskRoom(Node node, ChunkStore store, LongSupplier freeBytes, long batchBytes) {
        this.store = store;
        this.freeBytes = freeBytes;
        reserveBytes = node.cluster().bytes(Setting.OUTPUT_RESERVE_MB);
        floorBytes = Math.max(reserveBytes / 4, 2 * batchBytes);
        mayDropUncertified = node.cluster().get(Setting.DROP_UNARCHIVED_HISTORY) != 0;
    }

    long freeBytes() {
        return freeBytes.getAsLong();
    }

    boolean isShort(long free) {
        return free < WARNING_RESERVES * reserveBytes;
    }

    /** Says whether the core must wait, and returns the free bytes as far as they matter. */
    synchronized long measure() {
        List<Chunk> thinned = store.holdings().thinned;
        boolean anyOwed = thinned.stream().anyMatch(chunk -> !chunk.isEmpty())
                || store.owesUncertified()
                || store.isFillingAGap();
        long free = anyOwed ? freeBytes() : Long.MAX_VALUE;
        store.shortOfRoom(isShort(free));
        // The stream still has the records of uncertified output, so waiting loses nothing.
        store.awaitsRoom((free < reserveBytes && thinned.isEmpty() && !mayDropUncertified)
                || (free < floorBytes && store.hasWholeUncertified()));
        return free;
    }
}
