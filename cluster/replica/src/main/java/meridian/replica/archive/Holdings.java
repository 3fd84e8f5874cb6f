package meridian.replica.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The chunks of one store. Days of heavy trading make hundreds of thousands, so adding the newest, removing the oldest and finding one
 * take no longer for that. Any thread may call, and none is blocked on the disk.
 */
final class Holdings {
    /** By last record. Snapshotters cut chunks in different places, so copies overlap, but none lies within another. */
    private final NavigableMap<Long, Chunk> sound = new TreeMap<>();

    /** Their sound pages are served until sound copies have taken their place. */
    private final List<Chunk> damaged = new ArrayList<>();

    /** The runs of records that sound chunks cover or that have expired, by where they begin. No two touch. */
    private final NavigableMap<Long, Span> covered = new TreeMap<>();

    private long expiredThrough;
    private long bytes;
    private long rearrangements;

    Holdings() {
        cover(new Span(0, 0));
    }

    /** Returns the chunks that are needless now, which may include this one. */
    synchronized List<Chunk> add(Chunk chunk) {
        if (covers(chunk)) {
            return List.of(chunk);
        }
        rearrangements += chunk.afterSequence() < throughSequence() ? 1 : 0;
        List<Chunk> needless = new ArrayList<>(sound.subMap(chunk.afterSequence(), false, chunk.throughSequence(), true)
                .values());
        needless.removeIf(held -> !chunk.span().covers(held.span()));
        needless.forEach(this::take);
        sound.put(chunk.throughSequence(), chunk);
        bytes += chunk.bytes();
        cover(chunk.span());
        damaged.remove(chunk); // Its name is now the copy's.
        needless.addAll(takeNeedlessDamaged());
        return needless;
    }

    /** Gives up all output through this record, and returns the chunks that have no other. */
    synchronized List<Chunk> expireThrough(long sequence) {
        List<Chunk> expired = new ArrayList<>(sound.headMap(sequence, true).values());
        expired.forEach(this::take);
        expiredThrough = Math.max(expiredThrough, sequence);
        cover(new Span(0, sequence));
        expired.addAll(takeNeedlessDamaged());
        return expired;
    }

    /** False if it has gone meanwhile. */
    synchronized boolean markDamaged(Chunk chunk) {
        if (!take(chunk)) {
            return false;
        }
        damaged.add(chunk);
        damaged.sort(Comparator.comparingLong(Chunk::afterSequence));
        coverAfresh();
        return true;
    }

    /** For chunks of another history, in which the expiry may have been too. */
    synchronized void disown(List<Chunk> foreign) {
        foreign.forEach(this::take);
        damaged.removeAll(foreign);
        expiredThrough = 0;
        coverAfresh();
    }

    synchronized boolean covers(Chunk chunk) {
        Chunk next = after(chunk.throughSequence() - 1);
        return next != null && next.span().covers(chunk.span());
    }

    /** The oldest sound chunk that ends after this record, or null. */
    synchronized Chunk after(long sequence) {
        return valueOf(sound.higherEntry(sequence));
    }

    /** The newest sound chunk that ends before this record, or null. */
    synchronized Chunk before(long sequence) {
        return valueOf(sound.lowerEntry(sequence));
    }

    /** The newest sound chunk with any of these records, or null. */
    synchronized Chunk newestIn(Span span) {
        Chunk newest = before(span.throughSequence());
        for (Chunk later : sound.tailMap(span.throughSequence(), true).values()) {
            if (later.afterSequence() >= span.throughSequence()) {
                break;
            }
            newest = later;
        }
        return newest != null && newest.throughSequence() > span.afterSequence() ? newest : null;
    }

    synchronized List<Chunk> all() {
        return Stream.concat(sound.values().stream(), damaged.stream()).toList();
    }

    synchronized List<Chunk> damaged() {
        return List.copyOf(damaged);
    }

    synchronized long bytes() {
        return bytes;
    }

    /** The last record whose output is here, or 0. */
    synchronized long throughSequence() {
        long through = sound.isEmpty() ? 0 : sound.lastKey();
        for (Chunk chunk : damaged) {
            through = Math.max(through, chunk.throughSequence());
        }
        return through;
    }

    synchronized long expiredThrough() {
        return expiredThrough;
    }

    /** The last record that is known to have been made before this second. Later records have no earlier second. */
    synchronized long madeBefore(long second) {
        long low = expiredThrough;
        long high = throughSequence();
        while (low < high) {
            long middle = (low + high) >>> 1;
            Chunk chunk = after(middle);
            if (chunk != null && chunk.second() < second) {
                low = chunk.throughSequence();
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Counts the changes that can make a search miss something: all but adding at the end, and expiry. */
    synchronized long rearrangements() {
        return rearrangements;
    }

    /** The runs of records between these two whose output is missing and has not expired. Oldest first. */
    synchronized List<Span> gaps(long after, long through) {
        List<Span> gaps = new ArrayList<>();
        for (Span run : covered.values()) {
            Long next = covered.higherKey(run.afterSequence());
            Span gap =
                    new Span(Math.max(after, run.throughSequence()), next == null ? through : Math.min(through, next));
            if (gap.afterSequence() < gap.throughSequence()) {
                gaps.add(gap);
            }
        }
        return gaps;
    }

    /** The newest of those up to this record, or null. */
    Span newestGap(long through) {
        List<Span> gaps = gaps(0, through);
        return gaps.isEmpty() ? null : gaps.get(gaps.size() - 1);
    }

    /** The output of every record after this one is here, or is the core's to make. */
    synchronized long gaplessAfter(long coreStart) {
        Span gap = newestGap(Math.max(coreStart, throughSequence()));
        return gap == null ? expiredThrough : gap.throughSequence();
    }

    private boolean take(Chunk chunk) {
        boolean held = sound.remove(chunk.throughSequence(), chunk);
        bytes -= held ? chunk.bytes() : 0;
        return held;
    }

    private List<Chunk> takeNeedlessDamaged() {
        List<Chunk> needless = damaged.stream()
                .filter(chunk ->
                        covered.floorEntry(chunk.afterSequence()).getValue().covers(chunk.span()))
                .toList();
        damaged.removeAll(needless);
        return needless;
    }

    private void cover(Span span) {
        Span joined = span;
        for (Span run = valueOf(covered.floorEntry(span.throughSequence()));
                run != null && run.touches(span);
                run = valueOf(covered.floorEntry(span.throughSequence()))) {
            covered.remove(run.afterSequence());
            joined = joined.joinedWith(run);
        }
        covered.put(joined.afterSequence(), joined);
    }

    private void coverAfresh() {
        rearrangements++;
        covered.clear();
        cover(new Span(0, expiredThrough));
        sound.values().forEach(chunk -> cover(chunk.span()));
    }

    private static <T> T valueOf(Map.Entry<Long, T> orNull) {
        return orNull == null ? null : orNull.getValue();
    }
}
