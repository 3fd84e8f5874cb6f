package meridian.replica.archive;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Knows which chunks cannot hold a stream, so that a search need not open the thousands that were written while a trader was
 * away. Neighbouring chunks come to share one set of streams as the archive grows, which bounds its memory. Any thread may call.
 */
final class StreamIndex {
    static final int MOST_SETS = 512;

    private static final int CHUNKS_PER_NEW_SET = 64;

    private record SharedSet(Span span, int chunks, BitSet streams) {}

    /** By where they begin. */
    private final NavigableMap<Long, SharedSet> sets = new TreeMap<>();

    synchronized void add(Chunk chunk, BitSet streams) {
        SharedSet added = new SharedSet(chunk.span(), 1, streams);
        Stream.of(sets.floorEntry(chunk.afterSequence()), sets.higherEntry(chunk.afterSequence()))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue)
                .filter(set -> set.span.covers(added.span))
                .findFirst()
                .ifPresentOrElse(neighbour -> merge(neighbour, added), () -> put(added));
        if (sets.size() > MOST_SETS) {
            mergeAPair();
        }
    }

    synchronized void clear() {
        sets.clear();
    }

    /** No chunk from this one on that ends by the returned record has the stream. 0 if this one may have it, as any may until it is added. */
    synchronized long absentThrough(Chunk chunk, long stream) {
        Map.Entry<Long, SharedSet> entry = sets.floorEntry(chunk.afterSequence());
        SharedSet set = entry == null ? null : entry.getValue();
        return set != null && set.span.covers(chunk.span()) && !set.streams.get(StreamId.bit(stream))
                ? set.span.throughSequence()
                : 0;
    }

    synchronized int size() {
        return sets.size();
    }

    /** Most searches are for recent output, so the newest quarter stays fine. */
    private void mergeAPair() {
        List<SharedSet> all = List.copyOf(sets.values());
        IntUnaryOperator together = later -> all.get(later - 1).chunks + all.get(later).chunks;
        IntStream.range(1, all.size())
                .filter(later -> all.get(later - 1).span.touches(all.get(later).span))
                .filter(later -> later < MOST_SETS * 3 / 4 || together.applyAsInt(later) <= CHUNKS_PER_NEW_SET)
                .boxed()
                .min(Comparator.comparingInt(together::applyAsInt))
                .ifPresent(later -> merge(
                        all.get(later - 1), sets.remove(all.get(later).span.afterSequence())));
    }

    private void merge(SharedSet held, SharedSet other) {
        sets.remove(held.span.afterSequence());
        held.streams.or(other.streams);
        put(new SharedSet(held.span.joinedWith(other.span), held.chunks + other.chunks, held.streams));
    }

    private void put(SharedSet set) {
        SharedSet sameStart = sets.putIfAbsent(set.span.afterSequence(), set);
        if (sameStart != null) {
            merge(sameStart, set);
        }
    }
}
