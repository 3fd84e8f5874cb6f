package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How many of a desk's answered requests no risk replica has applied yet. No outcome waits for one, so a round trip does not show that. */
final class RiskProgress {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(25);

    /** Three seconds. Trading does not wait for a replica that is further behind. */
    private static final int SAMPLES = 120;

    private static final int SAMPLES_PER_SECOND = 40;
    private static final long STOPPED_NANOS = MILLISECONDS.toNanos(250);

    private final long[] sequences = new long[SAMPLES];
    private final long[] answeredBy = new long[SAMPLES];
    private final long[] lagsNanos = new long[SAMPLES];

    private long taken;
    /** The newest sample that has been applied, or else the oldest that is kept. */
    private long reached;

    private long sampledNanos;
    private long applied;
    private long movedNanos;
    private boolean counts;

    RiskProgress(long nowNanos) {
        sampledNanos = movedNanos = nowNanos - STOPPED_NANOS;
    }

    /** @param sequence the record up to which the desk has had its answers */
    void review(long nowNanos, long appliedByRisk, long sequence, long answered) {
        if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
            sampledNanos = nowNanos;
            lagsNanos[slot(taken)] = lagNanos();
            sequences[slot(taken)] = sequence;
            answeredBy[slot(taken++)] = answered;
        }
        movedNanos = appliedByRisk > applied ? nowNanos : movedNanos;
        applied = Math.max(applied, appliedByRisk);
        reached = Math.max(reached, taken - SAMPLES);
        while (reached + 1 < taken && sequences[slot(reached + 1)] <= applied) {
            reached++;
        }
        counts = nowNanos - movedNanos < STOPPED_NANOS && sequences[slot(reached)] <= applied;
    }

    /** 0 if the risk replicas have stopped, or are too far behind to be waited for. */
    int unapplied(long answered) {
        return counts ? (int) (answered - answeredBy[slot(reached)]) : 0;
    }

    /** Likewise. */
    long lagNanos() {
        return counts ? (taken - 1 - reached) * SAMPLE_NANOS : 0;
    }

    /** What that will be in two seconds, if it grows as it has in the last. */
    long comingLagNanos() {
        return lagNanos() + 2 * Math.max(0, lagNanos() - lagsNanos[slot(taken + SAMPLES - SAMPLES_PER_SECOND)]);
    }

    private static int slot(long sample) {
        return (int) (sample % SAMPLES);
    }
}
