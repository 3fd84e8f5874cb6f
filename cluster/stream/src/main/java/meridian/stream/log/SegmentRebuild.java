package meridian.stream.log;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import meridian.stream.block.Block;

/** A copy of a segment of the log that is damaged, or older than the log's oldest. The log stays in service meanwhile. */
public final class SegmentRebuild extends Rebuild {
    private final StreamLog log;
    private final boolean isOlder;

    private SegmentRebuild(StreamLog log, long firstSequence, Segment successor, boolean isOlder) {
        super(log.directory(), firstSequence, successor, Long.MAX_VALUE);
        this.isOlder = isOlder;
        this.log = log;
    }

    /** Empty if the number can be read after all, or is not one that the files should hold. */
    public static Optional<SegmentRebuild> around(StreamLog log, long sequence) throws IOException {
        log.force();
        try (SegmentReader reader = new SegmentReader(log.directory())) {
            if (sequence < log.oldestSequence()
                    || sequence > log.lastSequence()
                    || reader.read(sequence, new Block()) == SegmentReader.Result.FOUND) {
                return Optional.empty();
            }
        }
        NavigableSet<Long> firsts = new TreeSet<>();
        log.withFiles(() -> {
            log.files().roll();
            firsts.addAll(log.files().firsts());
        });
        // If the successor cannot say where this segment ends, it goes first, and this one is reported again.
        Long first = firsts.floor(sequence);
        for (long next : firsts.tailSet(sequence, false)) {
            Optional<Segment> successor = headerOf(log.directory(), next);
            if (first != null && successor.isPresent()) {
                return Optional.of(new SegmentRebuild(log, first, successor.get(), false));
            }
            first = next;
        }
        return Optional.empty();
    }

    /** About this many records before the log's oldest. Empty if that segment cannot say what it follows. */
    public static Optional<SegmentRebuild> before(StreamLog log, long records) throws IOException {
        return headerOf(log.directory(), log.oldestSequence())
                .filter(oldest -> oldest.firstSequence() > 1)
                .map(oldest -> new SegmentRebuild(log, Math.max(1, oldest.firstSequence() - records), oldest, true));
    }

    @Override
    public boolean isOlder() {
        return isOlder;
    }

    private static Optional<Segment> headerOf(Path directory, long firstSequence) throws IOException {
        try {
            return Segment.read(directory, firstSequence);
        } catch (NoSuchFileException lost) {
            return Optional.empty();
        }
    }

    @Override
    void replaceOldFile() throws IOException {
        log.withFiles(() -> {
            if (isStillWanted(log.files().firsts())) {
                moveIntoPlace();
                log.files().firsts().add(firstSequence());
                log.ring().oldestSequence(log.files().firsts().first());
            }
        });
    }

    /** Retention or a truncation may have overtaken us. */
    private boolean isStillWanted(NavigableSet<Long> firsts) throws IOException {
        Long before = firsts.lower(successor.firstSequence());
        return (isOlder ? before == null : Long.valueOf(firstSequence()).equals(before))
                && headerOf(log.directory(), successor.firstSequence()).equals(Optional.of(successor));
    }
}
