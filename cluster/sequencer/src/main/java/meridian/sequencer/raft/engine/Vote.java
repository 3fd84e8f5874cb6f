package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/** {@code RaftVote}, with the voter's term and the end of its log. */
public record Vote(long call, boolean granted, long term, Position last) {}
