package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/**
 * {@code RaftVoteWanted}.
 *
 * @param binding false for a pre-vote, which changes nobody's term
 * @param term the candidate's present term, also in a pre-vote
 */
public record VoteWanted(long call, boolean binding, long term, Position last) {}
