package meridian.sequencer.consensus;

import java.util.List;
import meridian.sequencer.rejoin.Report;

/**
 * Notices a leader that has lost a voter which another member still reaches. That leader goes on committing, but a relay or a front end
 * that needs the lost voter gets nothing. The consensus thread reviews; any thread may ask.
 */
final class PartialCut {
    /** Longer than a leader takes to dial a voter that has just come back. */
    private static final long STEADY_NANOS = 3_000_000_000L;

    /** By then the others have missed a voter that has died, too. */
    private static final long MISSED_NANOS = 500_000_000;

    /** A member that has been asleep has missed everybody, and needs a few surveys to find them. */
    private static final int MISSED_SURVEYS = 8;

    private final int self;
    private long changedNanos;
    private long surveys;
    private boolean complete;
    private volatile boolean hearsAll;
    private volatile boolean missesOne;

    PartialCut(int self, long nowNanos) {
        this.self = self;
        changedNanos = nowNanos;
    }

    /** Once for each survey. */
    void review(List<Integer> voters, List<Report> inTouch, long nowNanos) {
        boolean all =
                voters.stream().allMatch(id -> id == self || inTouch.stream().anyMatch(peer -> peer.id() == id));
        if (all != complete) {
            complete = all;
            changedNanos = nowNanos;
            surveys = 0;
        }
        surveys++;
        hearsAll = all && nowNanos - changedNanos >= STEADY_NANOS;
        missesOne = !all && nowNanos - changedNanos >= MISSED_NANOS && surveys >= MISSED_SURVEYS;
    }

    boolean hearsAll() {
        return hearsAll;
    }

    boolean missesOne() {
        return missesOne;
    }
}
