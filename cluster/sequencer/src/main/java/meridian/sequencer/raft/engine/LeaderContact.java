package meridian.sequencer.raft.engine;

/** What a member has heard of a leader, or of a candidate that has its vote. */
final class LeaderContact {
    private final RaftState state;
    private long link;
    private boolean hungUp = true;
    private long signs;
    private long believedUntilNanos;

    LeaderContact(RaftState state) {
        this.state = state;
    }

    void onAppend(long overLink) {
        onVoteGiven(overLink);
        believedUntilNanos = state.nowNanos() + state.timing.shortestTimerNanos();
    }

    /** A pre-vote is no such sign, or one that keeps asking and cannot win would keep this member from standing. */
    void onVoteGiven(long overLink) {
        link = overLink;
        hungUp = false;
        signs++;
        state.restartTimer(1);
    }

    void onHungUp(long closedLink) {
        hungUp |= closedLink == link;
    }

    long signs() {
        return signs;
    }

    boolean hasHungUp() {
        return hungUp;
    }

    /** While its own vote is being saved, an election is about to make one. */
    boolean hearsALeader() {
        return state.leads() || !state.isVoteSaved() || (!hungUp && state.nowNanos() < believedUntilNanos);
    }
}
