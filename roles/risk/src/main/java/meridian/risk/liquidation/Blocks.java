package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Memory in blocks of a power of two of slots. A block is its first slot's number. */
final class Blocks {
    /** After an array's header, these bring rows of four words into line with the cache. */
    static final int PADDING_WORDS = 2;

    /** A chunk is too large ever to be young, so no collection copies it. On the heap it has huge pages, which it would not outside. */
    private static final int CHUNK_BITS = 13;

    private final int slotWords;
    private final List<IntArrayList> freeByBits =
            Stream.generate(IntArrayList::new).limit(CHUNK_BITS + 1).toList();
    private long[][] chunks = new long[1][];
    private int chunksInUse;

    Blocks(int slotWords) {
        this.slotWords = slotWords;
    }

    int take(int bits) {
        IntArrayList free = freeByBits.get(bits);
        if (!free.isEmpty()) {
            return free.removeAt(free.size() - 1);
        }
        if (bits == CHUNK_BITS) {
            chunks = chunksInUse < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunksInUse);
            chunks[chunksInUse] = new long[PADDING_WORDS + (slotWords << CHUNK_BITS)];
            return chunksInUse++ << CHUNK_BITS;
        }
        int halves = take(bits + 1);
        free.addInt(halves + (1 << bits));
        return halves;
    }

    void give(int block, int bits) {
        freeByBits.get(bits).addInt(block);
    }

    long[] chunk(int block) {
        return chunks[block >>> CHUNK_BITS];
    }

    /** In its chunk. */
    int firstWord(int block) {
        return PADDING_WORDS + (block & ((1 << CHUNK_BITS) - 1)) * slotWords;
    }
}
