package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/** Takes a candidate through its rounds: a pre-vote if its own timer has run out, and then a binding one. */
final class Election {
    /** A link that stays silent for this many timeouts has been given up anyway. */
    private static final int MOST_PATIENCE = 8;

    private final RaftState state;
    private final Runnable onElected;

    /** Of use only while the member is a candidate. */
    private Canvass canvass;

    private long calls;

    /** How many timeouts a round lasts. It doubles with each that runs out, or slow members would never finish one. */
    private int patience = 1;

    Election(RaftState state, Runnable onElected) {
        this.state = state;
        this.onElected = onElected;
    }

    void onTimer() {
        patience = state.isCandidate() ? Math.min(2 * patience, MOST_PATIENCE) : 1;
        begin(false);
    }

    /** Skips the pre-vote, unless a later term has begun or the log lacks something of that leader's. Returns whether it stands. */
    boolean succeed(Position leaderLast) {
        if (state.leads()
                || leaderLast.term() != state.term()
                || state.log.last().isBefore(leaderLast)) {
            return false;
        }
        patience = 1;
        return begin(true);
    }

    /** Returns whether it stands. A round that is under way is left to end. */
    boolean beginEarly() {
        return !state.isCandidate() && state.isVoteSaved() && begin(false);
    }

    private boolean begin(boolean binding) {
        if (!mayStand()) {
            state.follow(state.term(), Raft.NOBODY);
            state.restartTimer(1);
            return false;
        }
        state.becomeCandidate();
        state.restartTimer(patience);
        if (binding) {
            state.save(state.term() + 1, state.self);
        }
        // The voters save their votes while this member saves its own.
        canvass = new Canvass(state, binding, () -> ++calls);
        review();
        return true;
    }

    /** A member that is joining or leaving votes, but does not stand. */
    private boolean mayStand() {
        return state.quorum().isVoter(state.self) && state.guard.mayStand() && state.term() >= state.guard.floorTerm();
    }

    void onVote(int voter, Vote vote) {
        if (!state.isCandidate() || !canvass.isAnsweredBy(vote)) {
            return;
        }
        if (vote.term() > state.term()) {
            state.follow(vote.term(), Raft.NOBODY);
        } else {
            canvass.onVote(voter, vote);
            review();
        }
    }

    void onReport(int voter, long call) {
        if (state.isCandidate()) {
            canvass.onReport(voter, call);
            review();
        }
    }

    /** Of two whose pre-votes cross, the lesser gives up, or they would split the vote. */
    void giveWay() {
        if (state.isCandidate() && !canvass.isBinding()) {
            state.follow(state.term(), Raft.NOBODY);
        }
    }

    void remindVoters() {
        if (state.isCandidate() && state.isVoteSaved()) {
            canvass.remindChosen();
        }
    }

    void onLinkOpened(int voter) {
        if (state.isCandidate()) {
            canvass.onLinkOpened(voter);
        }
    }

    void onLinkClosed(int voter) {
        if (state.isCandidate()) {
            canvass.onLinkClosed(voter);
            review();
        }
    }

    void review() {
        if (!state.isCandidate()) {
            return;
        }
        if (canvass.isLost() || !state.guard.mayStand()) {
            state.follow(state.term(), Raft.NOBODY);
        } else if (canvass.isWon() && !canvass.isBinding()) {
            begin(true);
        } else if (canvass.isWon() && state.isVoteSaved()) {
            onElected.run();
        }
    }
}
