package meridian.protocol.fix;

/** The peer sent something that is not FIX 4.4, or left out a field. Its connection cannot go on. */
public final class FixFormatException extends RuntimeException {
    public FixFormatException(String message) {
        super(message, null, false, false);
    }
}
