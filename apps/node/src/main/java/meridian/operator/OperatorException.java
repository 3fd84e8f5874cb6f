package meridian.operator;

/** Something that an operator asked for cannot be done. The message says why, and needs no stack trace. */
public final class OperatorException extends RuntimeException {
    public OperatorException(String message) {
        super(message);
    }

    public OperatorException(String message, Throwable cause) {
        super(message, cause);
    }
}
