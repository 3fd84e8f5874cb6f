package meridian.stream.net;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.stream.log.SegmentReader;

/** Scrubs the stream's archive, and has whatever is damaged or missing there fetched again. */
final class ArchiveScrub extends Scrub {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long END = Long.MAX_VALUE;

    private final Path directory;
    private final ArchiveRepair repair;
    private long next = END;
    /** The start of the damaged file that ends at {@code next}, or 0. */
    private long toMend;

    private long damagedInThisPass;
    private volatile long damaged;

    ArchiveScrub(Node node, Path directory, ArchiveRepair repair) {
        super(node, repair, INTERVAL_NANOS);
        this.directory = directory;
        this.repair = repair;
        node.admin()
                .gauge(
                        "stream_archive_damage",
                        "Places where stream-archive could not be read, at the last look",
                        () -> damaged);
    }

    @Override
    boolean reportDamage() {
        if (toMend == 0) {
            return false;
        }
        repair.mend(toMend, next);
        toMend = 0;
        return true;
    }

    @Override
    boolean isInPass() {
        return next != END;
    }

    @Override
    void beginPass() {
        next = 0;
        damagedInThisPass = 0;
    }

    /** A segment at a time, so that no file stays open in a directory that the operator may move. */
    @Override
    void read() {
        try (SegmentReader files = new SegmentReader(directory)) {
            next = next == 0 ? files.segmentAfter(0) : next;
            while (next != END && toMend == 0 && budget.hasAny(node.clock().nanoTime())) {
                next = check(files, next);
            }
        }
        damaged = next == END ? damagedInThisPass : Math.max(damaged, damagedInThisPass);
    }

    /** Returns where the next segment begins. */
    private long check(SegmentReader files, long first) {
        long following = files.segmentAfter(first);
        long sequence = first;
        SegmentReader.Result result = SegmentReader.Result.FOUND;
        while (sequence < following && (result = files.read(sequence, block)) == SegmentReader.Result.FOUND) {
            sequence = block.lastSequence() + 1;
            budget.spend(block.length());
        }
        if (result == SegmentReader.Result.DAMAGED) {
            damagedInThisPass++;
            toMend = following == END ? 0 : first; // Only a later file can vouch for a copy.
            node.admin()
                    .event(
                            "stream_archive_damaged",
                            sequence,
                            directory + " cannot be read from here to its next file");
        }
        return following;
    }

    @Override
    public void close() {
        repair.close();
    }
}
