package meridian.stream;

/** What the stream says of a place that somebody claims in it. */
public enum Verdict {
    SAME_HISTORY,
    OTHER_HISTORY
}
