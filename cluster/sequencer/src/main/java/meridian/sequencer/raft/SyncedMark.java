package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.platform.disk.SharedDisk;

/**
 * How far the Raft log has been fsynced, in a file of its own. It is made durable after each fsync of the log and before the
 * acknowledgement, since nothing else tells a write that was torn from one that was acknowledged and then damaged. A log that ends
 * short of it has lost entries. Every method blocks on the disk.
 */
final class SyncedMark implements AutoCloseable {
    private static final int CHECK_BITS = 16;

    /** Follows the mark, so that one which claims no entry is not all zeros. */
    private static final long WRITTEN = -1;

    private final FileChannel file;
    private final ByteBuffer block =
            SegmentFile.alignedBuffer(SegmentFile.BLOCK_BYTES).order(ByteOrder.nativeOrder());
    private long index;

    /** @param besideALog whether there are segments, which are only ever written after a mark */
    SyncedMark(Path path, boolean besideALog) throws IOException {
        block.put(0, Arrays.copyOf(Files.exists(path) ? Files.readAllBytes(path) : new byte[0], 2 * Long.BYTES));
        long stored = block.getLong(0);
        boolean erased = besideALog && stored == 0 && block.getLong(Long.BYTES) != WRITTEN;
        long claimed = (stored >>> CHECK_BITS) - 1;
        index = stored == encode(claimed) && !erased ? claimed : Long.MAX_VALUE;
        file = SegmentFile.openUncached(path);
        SharedDisk.forceDirectory(path.getParent());
    }

    /** If the mark itself is damaged or gone, nothing shows that the log is whole, and it claims every index. */
    synchronized long index() {
        return index;
    }

    synchronized void set(long syncedIndex) throws IOException {
        block.clear().putLong(0, encode(syncedIndex)).putLong(Long.BYTES, WRITTEN);
        while (block.hasRemaining()) {
            file.write(block, block.position());
        }
        file.force(false);
        index = syncedIndex;
    }

    /** A count of entries, and a check on that. */
    private static long encode(long index) {
        long entries = index + 1;
        return entries << CHECK_BITS | entries * 0x9E37_79B9_7F4A_7C15L >>> Long.SIZE - CHECK_BITS;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
