package meridian.stream.log;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import meridian.platform.Miniature;
import meridian.stream.block.Block;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The newest blocks of a log, in memory that other threads or processes may read. There is one writer, and it does not
 * know of its readers: it raises {@code OLDEST_SLOT} before it overwrites anything, and a reader looks at that after
 * copying, as with a sequence lock. Slots and positions count up for ever and are masked when used.
 */
public final class BlockRing {
    private static final int LAST_SEQUENCE = 0;
    private static final int NEXT_SLOT = 8;
    private static final int OLDEST_SLOT = 16;
    private static final int LOG_OLDEST_SEQUENCE = 24;
    private static final int INDEX = 128;

    private static final int SLOT_LAST_SEQUENCE = 0;
    private static final int SLOT_POSITION = 8;
    private static final int SLOT_LENGTH = 16;
    private static final int SLOT_BYTES = 24;
    private static final int SLOTS = Miniature.size(1 << 15, 32);
    private static final int NEWEST_SLOTS = 8;
    private static final int DATA = INDEX + SLOTS * SLOT_BYTES;

    private final ByteBuffer memory;
    private final UnsafeBuffer buffer;
    private final int dataBytes;
    private long nextPosition;

    /** The memory must be direct and of {@link #bytesFor} bytes; for a writer, zeroed. */
    public BlockRing(ByteBuffer memory) {
        this.memory = memory;
        this.buffer = new UnsafeBuffer(memory);
        this.dataBytes = memory.capacity() - DATA;
        if (!BitUtil.isPowerOfTwo(dataBytes) || dataBytes < 2 * Block.MAX_BYTES) {
            throw new IllegalArgumentException("not the size of a ring: " + memory.capacity());
        }
    }

    /** About half a segment, from 4 to 32 MB. The most rides out a disk that stalls for two seconds at peak. */
    public static int bytesFor(long segmentBytes) {
        return DATA + (int) Long.highestOneBit(Math.max(2 * Block.MAX_BYTES, Math.min(32 << 20, segmentBytes / 2)));
    }

    /** The log's newest number. */
    public long lastSequence() {
        return buffer.getLongVolatile(LAST_SEQUENCE);
    }

    /** The log's oldest number. What lies between it and the ring is in the segment files. */
    public long oldestSequence() {
        return buffer.getLongVolatile(LOG_OLDEST_SEQUENCE);
    }

    /** Copies out the block that holds the number. False if that is not in the ring, or not undamaged. */
    public boolean read(long sequence, Block into) {
        long endSlot = nextSlot();
        long slot = firstSlotReaching(sequence, endSlot);
        return slot < endSlot && read(slot, sequence, into);
    }

    /**
     * For a caller that keeps the slot from being overwritten, so that false means damage. A search can also fail by chance,
     * on passing through old slots just as they are reused.
     */
    boolean read(long slot, long sequence, Block into) {
        int length = lengthAt(slot);
        if (length < Block.HEADER_BYTES || length > Block.MAX_BYTES) {
            return false;
        }
        if (lastSequenceAt(slot) - sequence >= length / Block.RECORD_HEADER_BYTES) {
            return false; // The reader is behind the ring, and asks this before every block that it takes from the
            // files.
        }
        int start = dataOffset(positionAt(slot));
        int beforeWrap = Math.min(length, dataBytes - start);
        byte[] bytes = into.reserve(length);
        buffer.getBytes(DATA + start, bytes, 0, beforeWrap);
        buffer.getBytes(DATA, bytes, beforeWrap, length - beforeWrap);
        return isStillKept(slot) && into.contains(sequence) && into.checksumMatches();
    }

    /** Whether what has just been read of the slot can be believed. */
    private boolean isStillKept(long slot) {
        VarHandle.acquireFence();
        return slot >= oldestSlot();
    }

    private long firstSlotReaching(long sequence, long endSlot) {
        long low = oldestSlot();
        long high = endSlot;
        // Nearly every reader wants one of the newest blocks, whose slots share a cache line or two.
        if (high - NEWEST_SLOTS >= low && lastSequenceAt(high - NEWEST_SLOTS) < sequence) {
            low = high - NEWEST_SLOTS + 1;
        } else if (low < high && lastSequenceAt(low) >= sequence && isStillKept(low)) {
            return low;
        }
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (lastSequenceAt(middle) < sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Whether a block can be added without overwriting the given slot or a later one. */
    boolean fits(int length, long keptSlot) {
        return nextSlot() - keptSlot < SLOTS && bytesFrom(keptSlot) + length <= dataBytes;
    }

    long bytesFrom(long slot) {
        return slot == nextSlot() ? 0 : nextPosition - positionAt(slot);
    }

    public void add(Block block) {
        int length = block.length();
        long oldest = oldestSlot();
        while (!fits(length, oldest)) {
            oldest++;
        }
        buffer.putLongRelease(OLDEST_SLOT, oldest);
        VarHandle.storeStoreFence();

        int start = dataOffset(nextPosition);
        int beforeWrap = Math.min(length, dataBytes - start);
        buffer.putBytes(DATA + start, block.buffer(), block.offset(), beforeWrap);
        buffer.putBytes(DATA, block.buffer(), block.offset() + beforeWrap, length - beforeWrap);
        long slot = nextSlot();
        buffer.putLong(indexOffset(slot) + SLOT_LAST_SEQUENCE, block.lastSequence());
        buffer.putLong(indexOffset(slot) + SLOT_POSITION, nextPosition);
        buffer.putInt(indexOffset(slot) + SLOT_LENGTH, length);
        nextPosition += length;
        buffer.putLongRelease(NEXT_SLOT, slot + 1);
        buffer.putLongRelease(LAST_SEQUENCE, block.lastSequence());
    }

    /** Forgets every block. */
    void clear(long lastSequence) {
        buffer.putLongVolatile(OLDEST_SLOT, nextSlot());
        buffer.putLongVolatile(LAST_SEQUENCE, lastSequence);
    }

    public void oldestSequence(long sequence) {
        buffer.putLongVolatile(LOG_OLDEST_SEQUENCE, sequence);
    }

    /** The bytes of a run of slots, which the caller keeps from being overwritten. */
    ByteBuffer[] bytesOf(long firstSlot, int length) {
        int start = dataOffset(positionAt(firstSlot));
        int beforeWrap = Math.min(length, dataBytes - start);
        return new ByteBuffer[] {memory.slice(DATA + start, beforeWrap), memory.slice(DATA, length - beforeWrap)};
    }

    long nextSlot() {
        return buffer.getLongVolatile(NEXT_SLOT);
    }

    long lastSequenceAt(long slot) {
        return buffer.getLong(indexOffset(slot) + SLOT_LAST_SEQUENCE);
    }

    int lengthAt(long slot) {
        return buffer.getInt(indexOffset(slot) + SLOT_LENGTH);
    }

    private long positionAt(long slot) {
        return buffer.getLong(indexOffset(slot) + SLOT_POSITION);
    }

    private long oldestSlot() {
        return buffer.getLongVolatile(OLDEST_SLOT);
    }

    private int dataOffset(long position) {
        return (int) (position & (dataBytes - 1));
    }

    private static int indexOffset(long slot) {
        return INDEX + (int) (slot & (SLOTS - 1)) * SLOT_BYTES;
    }
}
