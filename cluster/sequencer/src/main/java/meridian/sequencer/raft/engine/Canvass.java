package meridian.sequencer.raft.engine;

import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * One round of votes or pre-votes.
 *
 * <p>Among five or more, a voter could vote, lose its disk and finish its survey before the next voter has heard of the term. So
 * votes of several peers count only if each is still in the same life after all were given. They are asked twice. The first reports
 * bring what each knows of the others' lives, since one that has been replaced may still answer. The second show that no link has
 * closed on that news.
 */
final class Canvass {
    private static final int CONFIRMATIONS = 2;

    private final RaftState state;
    private final Quorum quorum;
    private final LongSupplier calls;
    private final VoteWanted request;
    private final BitSet granted = new BitSet();
    private final BitSet possible = new BitSet();

    /** The majority that is being confirmed. It is empty until there is one. */
    private final BitSet chosen = new BitSet();

    private final BitSet awaited = new BitSet();
    private long reportCall;
    private int confirmationsLeft;
    private long reminderDueNanos;

    Canvass(RaftState state, boolean binding, LongSupplier calls) {
        this.state = state;
        this.calls = calls;
        quorum = state.quorum();
        request = new VoteWanted(calls.getAsLong(), binding, state.term(), state.log.last());
        granted.set(state.self);
        for (int member : quorum.members().everybody()) {
            possible.set(member);
            if (member != state.self) {
                state.outbox.voteWanted(member, request);
            }
        }
        choose();
    }

    boolean isBinding() {
        return request.binding();
    }

    boolean isAnsweredBy(Vote vote) {
        return vote.call() == request.call();
    }

    void onVote(int voter, Vote vote) {
        if (counts(vote) && possible.get(voter)) {
            granted.set(voter);
            choose();
        } else if (!granted.get(voter)) {
            possible.clear(voter);
        }
    }

    /** A voter whose log is empty is taken to have lost it, if anything is known to be committed. */
    private boolean counts(Vote vote) {
        boolean emptyLog = vote.last().index() == LogStore.NO_INDEX;
        return vote.granted() && (!emptyLog || state.committedIndex() == LogStore.NO_INDEX);
    }

    /** An earlier request has gone with the link before. */
    void onLinkOpened(int voter) {
        if (quorum.isMember(voter)) {
            possible.set(voter);
            state.outbox.voteWanted(voter, request);
        }
    }

    /** The voter may have forgotten its vote. */
    void onLinkClosed(int voter) {
        granted.clear(voter);
        possible.clear(voter);
        if (chosen.get(voter)) {
            chosen.clear();
            awaited.clear();
            choose();
        }
    }

    private void choose() {
        if (chosen.isEmpty() && quorum.isMajority(granted)) {
            chosen.or(granted);
            reminderDueNanos = state.nowNanos() + state.timing.heartbeatNanos();
            confirmationsLeft = isBinding() && chosen.cardinality() > 2 ? CONFIRMATIONS : 0;
            askForReports();
        }
    }

    private void askForReports() {
        if (confirmationsLeft > 0) {
            reportCall = calls.getAsLong();
            awaited.or(chosen);
            awaited.clear(state.self);
            awaited.stream().forEach(voter -> state.outbox.reportWanted(voter, reportCall));
        }
    }

    /** On slow machines the confirmations outlast the voters' timers, which a repeated request starts again. */
    void remindChosen() {
        if (!chosen.isEmpty() && state.nowNanos() >= reminderDueNanos) {
            reminderDueNanos = state.nowNanos() + state.timing.timeoutNanos() / 4;
            chosen.stream()
                    .filter(voter -> voter != state.self)
                    .forEach(voter -> state.outbox.voteWanted(voter, request));
        }
    }

    void onReport(int voter, long call) {
        if (call == reportCall && awaited.get(voter)) {
            awaited.clear(voter);
            if (awaited.isEmpty()) {
                confirmationsLeft--;
                askForReports();
            }
        }
    }

    boolean isWon() {
        return !chosen.isEmpty() && confirmationsLeft == 0;
    }

    boolean isLost() {
        return !quorum.isMajority(possible);
    }
}
