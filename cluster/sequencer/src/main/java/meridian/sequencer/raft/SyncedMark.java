package meridian.sequencer.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import meridian.platform.disk.SharedDisk;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * How far the Raft log has been fsynced, in a file of its own. It is set after each fsync and before the acknowledgement,
 * by a store to mapped memory, so it outlives the process and costs an order nothing. A power cut may leave it behind
 * the log but never ahead: a log that ends short of it has lost entries that it may have acknowledged.
 */
final class SyncedMark {
    private static final int CHECK_BITS = 16;

    private final MappedByteBuffer mapping;

    /** One word, so that neither a kill nor a writeback sees half of it: a count of entries, and a check on that. */
    private final UnsafeBuffer word;

    /** Blocks on the disk. A new file claims no entry. */
    SyncedMark(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
            if (file.size() < Long.BYTES) {
                file.write(ByteBuffer.allocate(Long.BYTES), 0); // So that a full disk fails here, and not at a store.
                file.force(true);
                SharedDisk.forceDirectory(path.getParent());
            }
            mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        }
        word = new UnsafeBuffer(mapping);
    }

    /** If the mark itself is damaged, nothing shows that the log is whole, and it claims every index. */
    long index() {
        long stored = word.getLongVolatile(0);
        long index = (stored >>> CHECK_BITS) - 1;
        return stored == encode(index) ? index : Long.MAX_VALUE;
    }

    /** Blocks on the disk only if the log has been cut back, when the old mark would raise a false alarm. */
    void set(long index) {
        boolean lower = index < index();
        word.putLongRelease(0, encode(index));
        if (lower) {
            force();
        }
    }

    /** Blocks on the disk. */
    void force() {
        mapping.force();
    }

    private static long encode(long index) {
        long entries = index + 1;
        return entries << CHECK_BITS | entries * 0x9E37_79B9_7F4A_7C15L >>> Long.SIZE - CHECK_BITS;
    }
}
