package meridian.sequencer.consensus;

import java.util.List;
import java.util.function.LongFunction;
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

    /** Surveys at which no majority was prompt, less those at which one was. A pause counts as only one. */
    private static final int SLOW_SCORE = 8;

    /** So that followers which have just woken from a pause do not blame the leader for it. */
    private static final long STEADY_NANOS = 500_000_000;

    /** Long enough for a successor to find out whether its own link does better. */
    private static final long TRIAL_NANOS = 3_000_000_000L;

    /** Slow spells that are closer together than this are taken to have the same cause. */
    private static final long SAME_CAUSE_NANOS = 10_000_000_000L;

    private final int self;
    private final LongFunction<List<Report>> askedSince;

    private int score;
    private volatile long slowNanos;
    private volatile long unsteadyNanos;
    private volatile boolean handedOver;
    private boolean predecessorWasSlow;

    /** @param askedSince each peer's newest answer to a question put at or after a time */
    LinkWatch(int self, LongFunction<List<Report>> askedSince, long nowNanos) {
        this.self = self;
        this.askedSince = askedSince;
        slowNanos = nowNanos - SAME_CAUSE_NANOS;
        unsteadyNanos = nowNanos;
    }

    /** Once for each survey. */
    void review(boolean leads, Membership membership, long nowNanos) {
        boolean prompt = followersArePrompt(membership, nowNanos);
        if (!prompt) {
            unsteadyNanos = nowNanos;
        }
        score = leads ? Math.max(0, Math.min(SLOW_SCORE, score + (prompt ? -1 : 1))) : 0;
        if (score == SLOW_SCORE) {
            if (nowNanos - slowNanos >= SAME_CAUSE_NANOS) {
                handedOver = false;
                predecessorWasSlow =
                        askedSince.apply(nowNanos - TRIAL_NANOS).stream().anyMatch(peer -> peer.is(Flag.LED_SLOWLY));
            }
            slowNanos = nowNanos;
        }
    }

    /** If the last leader has just had the same trouble, the load is too much for any of them, and this one stays. */
    boolean blamesOwnLink() {
        return score == SLOW_SCORE && !predecessorWasSlow;
    }

    /** For a handover because of the link. A leader that was merely cut off has shown nothing about the load. */
    void onHandover() {
        handedOver = true;
    }

    boolean ledSlowly(long nowNanos) {
        return handedOver && nowNanos - slowNanos < TRIAL_NANOS;
    }

    boolean isWellLinked(Membership membership, long nowNanos) {
        return nowNanos - unsteadyNanos >= STEADY_NANOS && followersArePrompt(membership, nowNanos);
    }

    /** Whether this member makes a majority with the peers that answer promptly and do not lead. */
    private boolean followersArePrompt(Membership membership, long nowNanos) {
        Stream<Integer> prompt = askedSince.apply(nowNanos - PROMPT_NANOS).stream()
                .filter(peer -> !peer.is(Flag.LEADS))
                .map(Report::id);
        return membership.isMajority(Stream.concat(prompt, Stream.of(self)).toList());
    }
}
