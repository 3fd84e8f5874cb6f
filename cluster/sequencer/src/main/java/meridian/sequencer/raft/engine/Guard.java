package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/** What the engine needs of the {@link meridian.sequencer.rejoin.RejoinGuard}, which keeps promises that the disk may have forgotten. */
public interface Guard {
    /** Until then the member answers no leader. */
    boolean isSurveyed();

    /** Whether its log has reached the floor, and its disk is not stuck. */
    boolean mayStand();

    /** The member behaves as if it had voted in this term. */
    long floorTerm();

    boolean mayVote(long term, Position candidateLast);

    /** Where a vote is to say that the log ends. An operator's override may have declared another end than the real one. */
    Position declaredEnd(Position last);

    /** Called before anything is done or said in a term. */
    void onTerm(long term);

    /** The leader has another entry than this member under the same term and index. */
    void onForeignLog();
}
