package meridian.sequencer.raft.engine;

/** {@code RaftAppend}. With no entries it is a heartbeat, which is also the probe. One object is used again for every message. */
public final class Append {
    /** How many bytes of entries, and heartbeats, the leader has sent this follower in its term. */
    public long call;

    /** The answer echoes it. A leader puts its term here, to know answers to an earlier term on the same link. */
    public long callId;

    public long term;
    public long previousTerm;
    public long previousIndex;

    /** In a probe, {@link LogStore#stampUpTo} the previous entry. Otherwise it is {@link LogStore#NO_STAMP}. */
    public long previousStamp;

    public long committedIndex;
    public Entries entries = Entries.NONE;
}
