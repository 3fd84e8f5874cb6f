package meridian.stream;

/** What the stream says of a place that somebody claims in it. */
public enum Verdict {
    SAME_HISTORY,
    OTHER_HISTORY,
    /** The stream has been dropped beyond it. */
    TOO_OLD,
    /** No relay of this machine is known to follow the sequencers, or has come so far. */
    NOT_YET,
    /** The relay's files do not give the block. It has been told, and will try to mend them. */
    UNREADABLE
}
