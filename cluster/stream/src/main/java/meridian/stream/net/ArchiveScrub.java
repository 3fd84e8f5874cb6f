package meridian.stream.net;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;
import meridian.platform.net.Network;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;

/**
 * Reads the stream's archive over and over, slowly, and has whatever is damaged or missing fetched again. For the server's thread;
 * files are read in the background.
 */
final class ArchiveScrub implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long END = Long.MAX_VALUE;

    private final Node node;
    private final Path directory;
    private final ScrubBudget budget;
    private final ArchiveRepair repair;
    private final Block block = new Block();
    private long startedNanos;
    private long next = END;
    /** The start of the damaged file that ends at {@code next}, or 0. */
    private long toMend;

    private long damagedInThisPass;
    private volatile long damaged;

    /** While set, the fields belong to the background. */
    private volatile boolean reading;

    ArchiveScrub(Node node, Network network, Path directory) {
        this.node = node;
        this.directory = directory;
        budget = new ScrubBudget(node);
        repair = new ArchiveRepair(node, network, directory);
        startedNanos = node.clock().nanoTime();
        node.admin()
                .gauge(
                        "stream_archive_damage",
                        "Places where stream-archive could not be read, at the last look",
                        () -> damaged);
    }

    void poll(long nowNanos) {
        repair.poll(nowNanos);
        if (reading || nowNanos - startedNanos < INTERVAL_NANOS || repair.isBusy()) {
            return;
        }
        if (toMend != 0) {
            repair.mend(toMend, next);
            toMend = 0;
            return;
        }
        startedNanos = nowNanos;
        if (next == END && budget.beginPass(nowNanos)) {
            next = 0;
            damagedInThisPass = 0;
        }
        if (next != END) {
            reading = true;
            node.background().execute(this::read);
        }
    }

    /** A segment at a time, so that no file stays open in a directory that the operator may move. */
    private void read() {
        try (SegmentReader files = new SegmentReader(directory)) {
            next = next == 0 ? files.segmentAfter(0) : next;
            while (next != END && toMend == 0 && budget.hasAny(node.clock().nanoTime())) {
                next = check(files, next);
            }
        }
        damaged = next == END ? damagedInThisPass : Math.max(damaged, damagedInThisPass);
        reading = false;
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
