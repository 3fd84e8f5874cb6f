package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/**
 * The messages that the engine sends. No method blocks or calls back, and each copies what it is given. Any message may be lost.
 *
 * <p>A request goes to a node ID, over the link that this member dialled. An answer goes back over the link on which its request came,
 * which the engine knows only by the number that it was given.
 */
public interface Outbox {
    void append(int follower, Append append);

    void appended(long link, Appended appended);

    void voteWanted(int voter, VoteWanted request);

    void vote(long link, Vote vote);

    void takeOver(int successor, Position leaderLast);

    void oneShort(int follower, long term, long index);

    void behind(int follower, long neededIndex);

    /** Asks for a survey's report. The lives in it are learnt first, and then {@link Raft#onReport} is called if the link is still open. */
    void reportWanted(int voter, long call);
}
