package meridian.risk.liquidation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Memory outside the heap, so that no collection copies it, in blocks of a power of two of slots. A block is its first slot's number. */
final class Blocks {
    /** The largest block fills a chunk. */
    private static final int CHUNK_BITS = 13;

    private final int slotBytes;
    private final List<UnsafeBuffer> chunks = new ArrayList<>();
    private final List<IntArrayList> freeByBits =
            Stream.generate(IntArrayList::new).limit(CHUNK_BITS + 1).toList();

    Blocks(int slotBytes) {
        this.slotBytes = slotBytes;
    }

    int take(int bits) {
        IntArrayList free = freeByBits.get(bits);
        if (!free.isEmpty()) {
            return free.removeAt(free.size() - 1);
        }
        if (bits == CHUNK_BITS) {
            chunks.add(new UnsafeBuffer(ByteBuffer.allocateDirect(slotBytes << CHUNK_BITS)));
            return (chunks.size() - 1) << CHUNK_BITS;
        }
        int halves = take(bits + 1);
        free.addInt(halves + (1 << bits));
        return halves;
    }

    void give(int block, int bits) {
        freeByBits.get(bits).addInt(block);
    }

    UnsafeBuffer chunk(int block) {
        return chunks.get(block >>> CHUNK_BITS);
    }

    /** In its chunk. */
    int offset(int block) {
        return (block & ((1 << CHUNK_BITS) - 1)) * slotBytes;
    }
}
