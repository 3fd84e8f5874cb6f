package meridian.sequencer.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.sequencer.rejoin.Report;

/**
 * Notices a leader that has lost a voter which another member still reaches. That leader goes on committing, but a relay or a front end
 * that needs the lost voter gets nothing. For the consensus thread.
 */
final class PartialCut {
    /** Longer than a leader takes to dial a voter that has just come back. */
    private static final long STEADY_NANOS = 3_000_000_000L;

    /** By then the others have missed a voter that has died, too. */
    private static final long MISSED_NANOS = 500_000_000;

    /** A member that has been asleep has missed everybody, and needs a few surveys to find them. */
    private static final int MISSED_SURVEYS = 8;

    private final int self;
    private final Map<Integer, Spell> spells = new HashMap<>();
    private long surveys;
    private int voters;
    private volatile List<Integer> missed = List.of();
    private volatile int heard;

    /** For how long a voter has been in touch, or out of it. */
    private record Spell(boolean inTouch, long sinceNanos, long sinceSurvey) {}

    PartialCut(int self) {
        this.self = self;
    }

    /** Once for each survey. */
    void review(List<Integer> voterIds, List<Report> inTouch, long nowNanos) {
        surveys++;
        spells.keySet().retainAll(voterIds);
        voters = voterIds.size();
        List<Integer> absent = new ArrayList<>();
        int steady = 0;
        for (int id : voterIds) {
            boolean answers = id == self || inTouch.stream().anyMatch(peer -> peer.id() == id);
            Spell spell = spells.compute(
                    id,
                    (same, last) ->
                            last != null && last.inTouch() == answers ? last : new Spell(answers, nowNanos, surveys));
            long nanos = nowNanos - spell.sinceNanos();
            if (answers && nanos >= STEADY_NANOS) {
                steady++;
            } else if (!answers && nanos >= MISSED_NANOS && surveys - spell.sinceSurvey() >= MISSED_SURVEYS) {
                absent.add(id);
            }
        }
        heard = steady;
        missed = absent;
    }

    /** For any thread. */
    int votersHeard() {
        return heard;
    }

    /** For any thread. */
    List<Integer> votersMissed() {
        return missed;
    }

    /** The lead moves only to a member that reaches more voters, so it cannot pass back and forth. */
    boolean isBridgedBy(Report peer) {
        return !missed.isEmpty() && peer.votersHeard() > voters - missed.size();
    }
}
