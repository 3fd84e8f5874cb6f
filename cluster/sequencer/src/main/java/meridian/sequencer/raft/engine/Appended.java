package meridian.sequencer.raft.engine;

/** {@code RaftAppended}. One object is used again for every message. */
public final class Appended {
    public enum Result {
        SUCCESS,
        NOT_LEADER,
        INCONSISTENCY
    }

    public long call;
    public long callId;
    public long term;
    public Result result;
    public boolean heartbeat;

    /** How far the disk has the leader's log. A heartbeat's answer names an index only while the disk has nothing left to write. */
    public long matchedIndex;

    /** After an inconsistency, the entry from which the leader is to try again. */
    public long nextIndex;

    /** With it, the term of the entry before that one in the follower's log. Release 0.5.0 says {@link LogStore#NO_TERM}. */
    public long termBeforeNext;
}
