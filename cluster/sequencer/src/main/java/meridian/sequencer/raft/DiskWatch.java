package meridian.sequencer.raft;

/** Whether the log has entries for the disk and gets none written. The consensus thread reviews; any thread may ask. */
final class DiskWatch {
    private static final long STUCK_NANOS = 1_000_000_000;

    /** Time for which the whole process stood still says nothing about the disk. */
    private static final long LONGEST_STEP_NANOS = 100_000_000;

    private long flushedIndex;
    private long reviewedNanos;
    private volatile long waitedNanos;

    void review(long lastIndex, long newFlushedIndex, long nowNanos) {
        boolean waits = newFlushedIndex == flushedIndex && newFlushedIndex < lastIndex;
        waitedNanos = waits ? waitedNanos + Math.min(Math.abs(nowNanos - reviewedNanos), LONGEST_STEP_NANOS) : 0;
        flushedIndex = newFlushedIndex;
        reviewedNanos = nowNanos;
    }

    boolean isStuck() {
        return waitedNanos >= STUCK_NANOS;
    }
}
