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

    /** For an append, or a vote that is given. A pre-vote is no such sign, or one that keeps asking and cannot win would keep this member from standing. */
    void onSign(long overLink) {
        link = overLink;
        hungUp = false;
        signs++;
        believedUntilNanos = state.nowNanos() + state.timing.shortestTimerNanos();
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

    /** Whether it counts on somebody else than the one on that link. While its own vote is being saved, an election is about to end. */
    boolean countsOnAnotherThan(long askingLink) {
        return state.leads()
                || !state.isVoteSaved()
                || (!hungUp && askingLink != link && state.nowNanos() < believedUntilNanos);
    }
}
