package meridian.protocol;

/** The kinds of output stream. Each key of a channel has its own stream, numbered from 1 without gaps. */
public enum Channel {
    /** Keyed by session ID. */
    RESPONSE,
    /** Keyed by instrument ID. */
    FEED,
    /** Keyed by the ID of a clearing session. */
    CLEARING;

    /**
     * No instrument or session has this ID. Under it, and with no number, a replica puts {@code AccessChanging} among the
     * output of {@link #FEED} and {@link #CLEARING}, for its front ends, and {@code LoginMadeBy} among that of {@link #RESPONSE}.
     * {@code TimelineEnded} goes among all three.
     */
    public static final int ACCESS_KEY = 0;
}
