package meridian.stream.net;

import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;

/** Scrubs the log. It goes block by block, since orders wait for this disk. */
final class SegmentScrub extends Scrub {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long NONE = 0;

    private final StreamLog log;
    private final SegmentRepair repair;
    private final SegmentReader files;
    private long passThrough;
    private long next = 1;
    private long suspected = NONE;
    private boolean reported = true;

    SegmentScrub(Node node, StreamLog log, SegmentRepair repair) {
        super(node, repair, INTERVAL_NANOS);
        this.log = log;
        this.repair = repair;
        files = new SegmentReader(log.directory());
    }

    @Override
    boolean reportDamage() {
        if (reported) {
            return false;
        }
        reported = true;
        repair.suspect(suspected);
        return true;
    }

    @Override
    boolean isInPass() {
        return next <= passThrough;
    }

    @Override
    void beginPass() {
        next = 1;
        suspected = NONE;
        passThrough = log.lastSequence();
    }

    /** A number that fails again after its repair has had its chance is left for the next pass, with the rest of its segment. */
    @Override
    synchronized void read() {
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
    }

    @Override
    public synchronized void close() {
        passThrough = 0;
        files.close();
        repair.close();
    }
}
