package meridian.replica.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The chunks of a store at one moment. Each list is oldest first. */
final class Holdings {
    private static final Comparator<Chunk> OLDEST_THEN_LONGEST =
            Comparator.comparingLong(Chunk::afterSequence).thenComparingLong(chunk -> -chunk.throughSequence());

    final List<Chunk> whole;
    final List<Chunk> thinned;
    /** Their sound pages are served until sound copies have taken their place. */
    final List<Chunk> damaged;

    /** The output of this record and all before it has been given up. */
    final long expiredThrough;

    final long wholeBytes;
    final long thinnedBytes;
    final long throughSequence;

    /** The runs of records that sound chunks cover, or that have been given up. */
    private final List<Chunk> covered;

    /** Leaves out each chunk that others make needless. */
    Holdings(List<Chunk> sound, List<Chunk> damaged, long expiredThrough) {
        List<Chunk> sorted = sound.stream().sorted(OLDEST_THEN_LONGEST).toList();
        this.whole = outermost(sorted.stream().filter(Chunk::isWhole));
        this.thinned = outermost(sorted.stream().filter(chunk -> !chunk.isWhole()));
        this.expiredThrough = expiredThrough;
        this.covered = runsOf(sorted);
        this.damaged = damaged.stream()
                .filter(chunk -> covered.stream().noneMatch(run -> run.covers(chunk)))
                .sorted(OLDEST_THEN_LONGEST)
                .toList();
        wholeBytes = whole.stream().mapToLong(Chunk::bytes).sum();
        thinnedBytes = thinned.stream().mapToLong(Chunk::bytes).sum();
        throughSequence = all().mapToLong(Chunk::throughSequence).max().orElse(0);
    }

    Stream<Chunk> sound() {
        return Stream.concat(thinned.stream(), whole.stream());
    }

    Stream<Chunk> all() {
        return Stream.concat(sound(), damaged.stream());
    }

    /** The newest run of records, up to this one, whose output is missing and has not been given up; or null. */
    Chunk newestGap(long through) {
        long gapEnd = through;
        for (int index = covered.size() - 1; index >= 0; index--) {
            Chunk run = covered.get(index);
            if (run.throughSequence() < gapEnd) {
                return new Chunk(run.throughSequence(), gapEnd, 0);
            }
            gapEnd = Math.min(gapEnd, run.afterSequence());
        }
        return null;
    }

    /** The same for all such runs between two records, oldest first. */
    List<Chunk> gaps(long after, long through) {
        List<Chunk> gaps = new ArrayList<>();
        for (Chunk gap = newestGap(through);
                gap != null && gap.throughSequence() > after;
                gap = newestGap(gap.afterSequence())) {
            gaps.add(0, new Chunk(Math.max(after, gap.afterSequence()), gap.throughSequence(), 0));
        }
        return gaps;
    }

    /** The output of every record after this one is here, or has been delivered or given up, or is the core's to make. */
    long gaplessAfter(long coreStart) {
        Chunk gap = newestGap(Math.max(coreStart, throughSequence));
        return gap == null ? expiredThrough : gap.throughSequence();
    }

    /** Snapshotters cut chunks in different places, so copies overlap. A search needs only that none lies within another. */
    private static List<Chunk> outermost(Stream<Chunk> sorted) {
        List<Chunk> kept = new ArrayList<>();
        sorted.forEachOrdered(chunk -> {
            if (kept.isEmpty() || !kept.get(kept.size() - 1).covers(chunk)) {
                kept.add(chunk);
            }
        });
        return List.copyOf(kept);
    }

    private List<Chunk> runsOf(List<Chunk> sorted) {
        List<Chunk> runs = new ArrayList<>();
        long after = 0;
        long through = expiredThrough;
        for (Chunk chunk : sorted) {
            if (chunk.afterSequence() > through) {
                runs.add(new Chunk(after, through, 0));
                after = chunk.afterSequence();
            }
            through = Math.max(through, chunk.throughSequence());
        }
        runs.add(new Chunk(after, through, 0));
        return runs;
    }
}
