package meridian.sequencer.raft;

/** What a member knows of its leader, and its way to replace it. For the consensus thread. */
public interface Candidacy {
    boolean leads();

    long term();

    /** Grows with each sign of a leader, or of an election that is about to make one. */
    long leaderMessages();

    boolean leaderHungUp();

    /** Starts an election, unless a later term has begun or the member may not stand. */
    void stand(long afterTerm);
}
