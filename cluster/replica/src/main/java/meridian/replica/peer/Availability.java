package meridian.replica.peer;

/** What a snapshotter tells another that would like to stop for a snapshot. */
public enum Availability {
    /** It is loading, catching up or out of reach. */
    ABSENT,
    /** Its core has stopped at a marker, or may be about to. */
    SAVING,
    /** It is current, and past the last marker. */
    SERVING
}
