package meridian.stream.ingress;

/**
 * Notices that a submitter's batches do not get to a leader that it hears. A leader that is not busy has committed all that has come, so
 * any other batch is still on its way. Statuses are counted, and not time, since either end may have been paused.
 */
final class Transit {
    private static final int TOO_MANY_STATUSES = 3;
    private static final long APART_NANOS = IngressFrames.STATUS_PERIOD_NANOS * 3 / 4;

    /** What a status has shown. */
    enum Verdict {
        NONE,
        ARRIVES,
        MISSES
    }

    private long awaitedBatch;
    private int statuses;
    private long countedNanos;

    void onNewReign(long nowNanos) {
        statuses = 0;
        countedNanos = nowNanos;
    }

    Verdict onStatus(Outbox outbox, boolean busy, long nowNanos) {
        if (busy || outbox.newestCommitted() >= awaitedBatch) {
            boolean wasLate = statuses >= TOO_MANY_STATUSES;
            awaitedBatch = outbox.newestSent();
            statuses = 0;
            countedNanos = nowNanos;
            return wasLate ? Verdict.NONE : Verdict.ARRIVES;
        }
        if (nowNanos - countedNanos >= APART_NANOS) {
            statuses++;
            countedNanos = nowNanos;
        }
        return statuses >= TOO_MANY_STATUSES ? Verdict.MISSES : Verdict.NONE;
    }
}
