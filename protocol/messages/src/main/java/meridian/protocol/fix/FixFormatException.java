package meridian.protocol.fix;

/** The peer sent something that is not FIX 4.4, or left out a field. */
public final class FixFormatException extends RuntimeException {
    public static final int NO_TAG = 0;

    private final SessionRejectReason reason;
    private final int tag;

    public FixFormatException(String message) {
        this(SessionRejectReason.OTHER, NO_TAG, message);
    }

    public FixFormatException(SessionRejectReason reason, int tag, String message) {
        super(message, null, false, false);
        this.reason = reason;
        this.tag = tag;
    }

    public static FixFormatException incorrect(int tag, String message) {
        return new FixFormatException(SessionRejectReason.INCORRECT_VALUE, tag, message);
    }

    public SessionRejectReason reason() {
        return reason;
    }

    public int tag() {
        return tag;
    }
}
