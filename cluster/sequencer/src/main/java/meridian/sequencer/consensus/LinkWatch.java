package meridian.sequencer.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/**
 * Tells a slow link from the time that surveys take. A leader's questions queue behind its entries, and are answered
 * without touching a disk. Entries in flight are bounded, so on a fast link that queue is short under any load
 * ({@code journal/142}). The consensus thread reviews; any thread may ask for the flags.
 */
final class LinkWatch {
    /** A peer is prompt if it has answered a question that was put within this time. */
    private static final long PROMPT_NANOS = 125_000_000;

    /** Surveys at which no majority was prompt, less those at which one was. */
    private static final int SLOW_SCORE = 8;

    /** A question also counts as prompt for this many surveys, however long they take. */
    private static final int PROMPT_SURVEYS = 4;

    /** So that followers which have just woken from a pause do not blame the leader for it. */
    private static final long STEADY_NANOS = 500_000_000;

    /** Long enough for a successor to find out whether its own link does better. */
    private static final long TRIAL_NANOS = 3_000_000_000L;

    /** Slow spells that are closer together than this are taken to have the same cause. */
    private static final long SAME_CAUSE_NANOS = 10_000_000_000L;

    private static final long RATE_NANOS = 1_000_000_000;

    private final int self;
    private final LongSupplier sequence;
    private final LongFunction<List<Report>> askedSince;

    private int score;
    private final long[] reviewedNanos = new long[PROMPT_SURVEYS];
    private int oldestReview;
    private volatile long slowNanos;
    private volatile long unsteadyNanos;
    private volatile boolean handedOver;
    private boolean predecessorWasSlow;
    private long predecessorsRate;
    private long countedFromSequence;
    private long countedFromNanos;
    private volatile long slowRate;

    /** @param askedSince each peer's newest answer to a question put at or after a time */
    LinkWatch(int self, LongFunction<List<Report>> askedSince, LongSupplier sequence, long nowNanos) {
        this.sequence = sequence;
        this.self = self;
        this.askedSince = askedSince;
        slowNanos = nowNanos - SAME_CAUSE_NANOS;
        unsteadyNanos = nowNanos;
        Arrays.fill(reviewedNanos, nowNanos);
        countFrom(nowNanos);
    }

    /** Once for each survey. */
    void review(boolean leads, Membership membership, long nowNanos) {
        if (!followersAnswered(membership, nowNanos - PROMPT_NANOS)) {
            unsteadyNanos = nowNanos;
        }
        // A member that is short of processor time surveys less often, and finds its answers late through no fault of
        // its link.
        boolean prompt = followersAnswered(membership, Math.min(nowNanos - PROMPT_NANOS, reviewedNanos[oldestReview]));
        reviewedNanos[oldestReview] = nowNanos;
        oldestReview = (oldestReview + 1) % PROMPT_SURVEYS;
        score = leads ? Math.max(0, Math.min(SLOW_SCORE, score + (prompt ? -1 : 1))) : 0;
        if (score == 0) {
            countFrom(nowNanos);
        } else if (score == SLOW_SCORE) {
            if (nowNanos - slowNanos >= SAME_CAUSE_NANOS) {
                handedOver = false;
                OptionalLong rate = askedSince.apply(nowNanos - TRIAL_NANOS).stream()
                        .filter(peer -> peer.is(Flag.LED_SLOWLY))
                        .mapToLong(Report::slowRate)
                        .max();
                predecessorWasSlow = rate.isPresent();
                predecessorsRate = rate.orElse(0);
            }
            slowNanos = nowNanos;
            compareWithPredecessor(nowNanos);
        }
    }

    /** Under a load that fills every link, each leader gets about as much through. */
    private void compareWithPredecessor(long nowNanos) {
        long nanos = Math.max(1, nowNanos - countedFromNanos);
        slowRate = (sequence.getAsLong() - countedFromSequence) * RATE_NANOS / nanos;
        if (nanos >= RATE_NANOS) {
            predecessorWasSlow &= 2 * slowRate >= predecessorsRate;
            countFrom(nowNanos);
        }
    }

    private void countFrom(long nowNanos) {
        countedFromSequence = sequence.getAsLong();
        countedFromNanos = nowNanos;
    }

    /** If the last leader has just had the same trouble and did little better, the load is too much for any of them, and this one stays. */
    boolean blamesOwnLink() {
        return score == SLOW_SCORE && !predecessorWasSlow;
    }

    /** For a handover because of the link. A leader that was merely cut off has shown nothing about the load. */
    void onHandover() {
        handedOver = true;
    }

    long slowRate() {
        return slowRate;
    }

    boolean ledSlowly(long nowNanos) {
        return handedOver && nowNanos - slowNanos < TRIAL_NANOS;
    }

    boolean isWellLinked(Membership membership, long nowNanos) {
        return nowNanos - unsteadyNanos >= STEADY_NANOS && followersAnswered(membership, nowNanos - PROMPT_NANOS);
    }

    /** Whether this member makes a majority with the peers that do not lead and have answered a question put since then. */
    private boolean followersAnswered(Membership membership, long askedNanos) {
        Stream<Integer> prompt = askedSince.apply(askedNanos).stream()
                .filter(peer -> !peer.is(Flag.LEADS))
                .map(Report::id);
        return membership.isMajority(Stream.concat(prompt, Stream.of(self)).toList());
    }
}
