package meridian.replica.archive;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Knows which chunks cannot hold a stream, so that a search need not open the thousands that were written while a trader was
 * away. Neighbouring chunks share one set of streams, and old sets are merged, which bounds its memory. Any thread may call.
 */
final class StreamIndex {
    static final int MOST_SETS = 512;

    private static final int CHUNKS_PER_SET = 64;

    private record SharedSet(Span span, int chunks, BitSet streams) {}

    /** By where they begin. */
    private final NavigableMap<Long, SharedSet> sets = new TreeMap<>();

    synchronized void add(Chunk chunk, BitSet streams) {
        SharedSet added = new SharedSet(chunk.span(), 1, streams);
        Stream.of(sets.floorEntry(chunk.afterSequence()), sets.higherEntry(chunk.afterSequence()))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue)
                .filter(set ->
                        set.span.covers(added.span) || (set.span.touches(added.span) && set.chunks < CHUNKS_PER_SET))
                .findFirst()
                .ifPresentOrElse(neighbour -> merge(neighbour, added), () -> put(added));
        if (sets.size() > MOST_SETS) {
            mergeTheSmallestOldPair();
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
    private void mergeTheSmallestOldPair() {
        List<SharedSet> old = List.copyOf(sets.values()).subList(0, MOST_SETS * 3 / 4);
        IntStream.range(1, old.size())
                .filter(later -> old.get(later - 1).span.touches(old.get(later).span))
                .boxed()
                .min(Comparator.comparingInt(later -> old.get(later - 1).chunks + old.get(later).chunks))
                .ifPresent(later -> merge(
                        old.get(later - 1), sets.remove(old.get(later).span.afterSequence())));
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
