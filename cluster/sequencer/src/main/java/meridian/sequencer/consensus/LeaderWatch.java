package meridian.sequencer.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import meridian.sequencer.raft.Candidacy;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to stand. The engine's own timer is a slow fallback, which fires at random.
 * Here a member stands the moment that a majority has lost the leader and its log is the best among them, so there is
 * one candidate and no random wait. Safety does not depend on any of this.
 */
final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
    private static final int OVERDUE_TIMEOUTS = 8;
    private static final long FRESH_NANOS = 100_000_000;
    /** An attempt that has not raised the term by then was declined. */
    private static final long RETRY_NANOS = 50_000_000;

    /** For this long, a leader that was silent but alive is taken as a sign of a busy machine. */
    private static final long WARY_NANOS = 10_000_000_000L;

    private static final Comparator<Report> FITNESS = Comparator.comparing(Report::last)
            .thenComparing(report -> report.is(Flag.TRUSTED))
            .thenComparing(report -> !report.is(Flag.AWAY_FROM_VENUE))
            .thenComparing(Report::id, Comparator.reverseOrder());

    private final Candidacy raft;
    private final long timeoutNanos;

    private long leaderMessages;
    private long heardNanos;
    private long heardTerm;
    private long longestSilenceNanos;
    private long longestSilenceEndedNanos;
    private long watchedNanos;
    private long lostNanos;
    private long stoodAfterTerm = -1;
    private long stoodNanos;
    private boolean logged;

    /** Whether the leader's link has closed since it was last heard. */
    private boolean hungUp = true;

    private volatile boolean leaderless;

    LeaderWatch(Candidacy raft, long timeoutNanos, long nowNanos) {
        this.raft = raft;
        this.timeoutNanos = timeoutNanos;
        heardNanos = nowNanos;
        watchedNanos = nowNanos;
    }

    void watch(long nowNanos) {
        // A member that was itself asleep cannot say that the leader was silent.
        boolean slept = !leaderless && nowNanos - watchedNanos > timeoutNanos / 2;
        watchedNanos = nowNanos;
        boolean leads = raft.leads();
        boolean heard = raft.leaderMessages() != leaderMessages;
        if (heard && !slept && !hungUp && raft.term() == heardTerm) {
            onSilenceEnded(nowNanos - heardNanos, nowNanos);
        }
        if (leads || slept || heard) {
            heardTerm = raft.term();
            hungUp = false;
            leaderMessages = raft.leaderMessages();
            heardNanos = nowNanos;
        }
        hungUp |= raft.leaderHungUp();
        boolean lost = !leads && (raft.leaderHungUp() || nowNanos - heardNanos >= patienceNanos(nowNanos));
        if (lost != leaderless) {
            leaderless = lost;
            lostNanos = nowNanos;
            logged = false;
        }
    }

    /** One that is longer than any patience was a fault, and says nothing of the machine. */
    private void onSilenceEnded(long silenceNanos, long nowNanos) {
        if (silenceNanos < 2 * timeoutNanos && 2 * silenceNanos > patienceNanos(nowNanos)) {
            longestSilenceNanos = silenceNanos;
            longestSilenceEndedNanos = nowNanos;
        }
    }

    /** Twice the longest silence that a living leader has lately kept, but from one timeout to two. The engine's timer takes over there. */
    private long patienceNanos(long nowNanos) {
        return nowNanos - longestSilenceEndedNanos < WARY_NANOS
                ? Math.max(timeoutNanos, 2 * Math.min(timeoutNanos, longestSilenceNanos))
                : timeoutNanos;
    }

    /** How soon it has to look again, if it hears nothing meanwhile. */
    long idleNanos(long nowNanos) {
        long leftNanos = leaderless ? Long.MAX_VALUE : heardNanos + patienceNanos(nowNanos) - nowNanos;
        return Math.max(0, Math.min(leftNanos, timeoutNanos / 8));
    }

    /** From any thread. */
    boolean isLeaderless() {
        return leaderless;
    }

    /** Whether the loss is so recent that it pays to survey more often. */
    boolean isUrgent(long nowNanos) {
        return leaderless && nowNanos - lostNanos < 2 * timeoutNanos;
    }

    /** Once for each loss: how everybody stands is all that can explain an election that does not come. */
    void logIfOverdue(Report own, LongFunction<List<Report>> reportsSince, long nowNanos) {
        if (leaderless && !logged && nowNanos - lostNanos > OVERDUE_TIMEOUTS * timeoutNanos) {
            logged = true;
            LOG.info(
                    "still no leader. {}; its peers: {}",
                    own.standing(),
                    reportsSince.apply(lostNanos).stream().map(Report::standing).toList());
        }
    }

    /** @param reportsSince each peer's newest answer to a question put at or after a time */
    void standIfFittest(Report own, LongFunction<List<Report>> reportsSince, long nowNanos) {
        boolean justStood = own.term() == stoodAfterTerm && nowNanos - stoodNanos < RETRY_NANOS;
        // The other site and the arbiter are a majority, and may have heard each other before the venue's site.
        boolean givesWay = own.is(Flag.AWAY_FROM_VENUE) && nowNanos - lostNanos < timeoutNanos / 2;
        if (!leaderless || !own.is(Flag.TRUSTED) || justStood || givesWay) {
            return;
        }
        List<Report> orphans = new ArrayList<>(reportsSince.apply(Math.max(lostNanos, nowNanos - FRESH_NANOS)));
        orphans.removeIf(peer -> !peer.is(Flag.LEADERLESS)
                || !peer.is(Flag.SURVEYED)
                || peer.term() > own.term()
                || !own.membership().contains(peer.id()));
        orphans.add(own);
        if (own.couldLead()
                && own.membership().isMajority(orphans.stream().map(Report::id).toList())
                && orphans.stream().filter(Report::couldLead).max(FITNESS).orElseThrow() == own) {
            stoodAfterTerm = own.term();
            stoodNanos = nowNanos;
            raft.stand(own.term());
        }
    }
}
