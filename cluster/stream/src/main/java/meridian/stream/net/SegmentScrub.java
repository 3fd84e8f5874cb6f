package meridian.stream.net;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.disk.ScrubBudget;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;

/**
 * Reads the whole log over and over, slowly, so that damage is mended while some peer still has a sound copy. For the server's
 * thread; files are read in the background.
 */
final class SegmentScrub {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long NONE = 0;

    private final Node node;
    private final StreamLog log;
    private final SegmentRepair repair;
    private final ScrubBudget budget;
    private final SegmentReader files;
    private final Block block = new Block();
    private long startedNanos;
    private long passThrough;
    private long next = 1;
    private long suspected = NONE;
    private boolean reported = true;

    /** While set, the fields belong to the background. */
    private volatile boolean reading;

    SegmentScrub(Node node, StreamLog log, SegmentRepair repair) {
        this.node = node;
        this.log = log;
        this.repair = repair;
        budget = new ScrubBudget(node);
        files = new SegmentReader(log.directory());
        startedNanos = node.clock().nanoTime();
    }

    void poll(long nowNanos) {
        if (reading || nowNanos - startedNanos < INTERVAL_NANOS || repair.isBusy()) {
            return;
        }
        startedNanos = nowNanos;
        if (!reported) {
            reported = true;
            repair.suspect(suspected);
        } else if (next <= passThrough) {
            reading = true;
            node.background().execute(this::read);
        } else if (budget.beginPass(nowNanos)) {
            next = 1;
            suspected = NONE;
            passThrough = log.lastSequence();
        }
    }

    /** A number that fails again after its repair has had its chance is left for the next pass, with the rest of its segment. */
    private synchronized void read() {
        next = Math.max(next, log.oldestSequence());
        passThrough = Math.min(passThrough, log.lastSequence());
        long nowNanos = node.clock().nanoTime();
        while (next <= passThrough && reported && budget.hasAny(nowNanos)) {
            if (files.read(next, block) == SegmentReader.Result.FOUND) {
                next = block.lastSequence() + 1;
                budget.spend(block.length());
            } else if (next == suspected) {
                next = files.segmentAfter(next);
            } else {
                suspected = next;
                reported = false;
            }
        }
        if (next > passThrough) {
            files.close();
        }
        reading = false;
    }

    synchronized void close() {
        passThrough = 0;
        files.close();
    }
}
