package meridian.stream.net;

/** How a relay knows that its timelines are those of a majority of the sequencers. On the wire by ordinal. */
public enum Confirmation {
    /** It knows only what its disk says, which may be an old one. */
    NONE,
    /** They have said so since its start, but may have given up its last records since. */
    EARLIER,
    /** They say so now, to it or to the relay that has just sent it a block. */
    CURRENT;

    private static final Confirmation[] ALL = values();

    public static Confirmation of(int ordinal) {
        return ordinal >= 0 && ordinal < ALL.length ? ALL[ordinal] : NONE;
    }
}
