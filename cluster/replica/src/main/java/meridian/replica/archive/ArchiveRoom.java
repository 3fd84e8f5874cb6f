package meridian.replica.archive;

import java.util.function.LongSupplier;
import meridian.platform.Node;
import meridian.platform.disk.Ballast;
import meridian.platform.disk.DiskMarks;

/**
 * Says when the archive must wait for room on its disk. The stream still has the records of all that is unwritten, so waiting loses
 * nothing. Any thread may call.
 */
final class ArchiveRoom {
    private final LongSupplier freeBytes;
    private final long floorBytes;
    private final DiskMarks marks;
    private final Ballast ballast;
    private volatile long measuredBytes = Long.MAX_VALUE;

    /** The floor is below the mark at which a sequencer on the same disk halts the venue, so that the cancels of a halt are archived. */
    ArchiveRoom(Node node, LongSupplier freeBytes, long batchBytes) {
        this.freeBytes = freeBytes;
        marks = DiskMarks.of(node);
        ballast = new Ballast(node, marks);
        floorBytes = Math.max(marks.fullBytes() / 2, 2 * batchBytes);
    }

    /** Blocks on the disk, and returns whether there is room. */
    synchronized boolean measure() {
        measuredBytes = freeBytes.getAsLong();
        return !isLacking();
    }

    /** Blocks on the disk. */
    void adjustBallast() {
        ballast.adjust(freeBytes.getAsLong());
    }

    /** As last measured. */
    boolean isLacking() {
        return measuredBytes < floorBytes;
    }

    /** Whether what need not be kept should go. */
    boolean isLow() {
        return isLacking() || marks.isNearlyLow(measuredBytes);
    }
}
