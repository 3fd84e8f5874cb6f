package meridian.replica.archive;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows which chunks cannot hold a stream, so that a search need not open the thousands that were written while a trader was
 * away. Neighbouring chunks share one set of streams, which keeps it small. Any thread may call.
 */
final class StreamIndex {
    private static final int CHUNKS_PER_SET = 64;

    private static final class SharedSet {
        BitSet streams = new BitSet();
        int chunks;
    }

    private final Map<Chunk, BitSet> streamsOf = new HashMap<>();
    private final SharedSet newestWhole = new SharedSet();
    private final SharedSet newestThinned = new SharedSet();

    synchronized void add(Chunk chunk, BitSet streams) {
        SharedSet set = chunk.isWhole() ? newestWhole : newestThinned;
        if (set.chunks++ == CHUNKS_PER_SET) {
            set.streams = new BitSet();
            set.chunks = 1;
        }
        set.streams.or(streams);
        streamsOf.put(chunk, set.streams);
    }

    synchronized void remove(Chunk chunk) {
        streamsOf.remove(chunk);
    }

    /** A chunk that has not been added may hold anything. */
    synchronized boolean mayHold(Chunk chunk, long stream) {
        BitSet streams = streamsOf.get(chunk);
        return streams == null || streams.get(StreamId.bit(stream));
    }
}
