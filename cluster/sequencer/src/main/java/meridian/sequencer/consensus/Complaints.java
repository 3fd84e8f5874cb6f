package meridian.sequencer.consensus;

/** Decides when a leader believes that its submitters cannot reach it. They also complain of its election, and of its pauses. */
final class Complaints {
    /** Complaints from before it could serve, which after a restart is well after its election, are about the outage. */
    private static final long SETTLING_NANOS = 500_000_000;

    /** From one survey to the next. A leader that is so short of processor time has kept its submitters waiting too. */
    private static final long HELD_UP_NANOS = 200_000_000;

    /** Between its pauses a leader sends statuses. Complaints that outlast so many of its surveys are not about the pauses. */
    private static final int LASTING_SURVEYS = 40;

    private long reviewedTerm;
    private long reviewedNanos;
    private long steadySinceNanos;
    private int surveysInARow;

    /** Once for each survey. */
    boolean areBelieved(long leadingTerm, boolean anyComplaint, long nowNanos) {
        surveysInARow = anyComplaint && leadingTerm == reviewedTerm ? surveysInARow + 1 : 0;
        if (leadingTerm != reviewedTerm || nowNanos - reviewedNanos > HELD_UP_NANOS) {
            reviewedTerm = leadingTerm;
            steadySinceNanos = nowNanos;
        }
        reviewedNanos = nowNanos;
        return anyComplaint && (nowNanos - steadySinceNanos > SETTLING_NANOS || surveysInARow >= LASTING_SURVEYS);
    }
}
