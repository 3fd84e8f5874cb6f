package meridian.client;

/**
 * The session could not start, or has ended. A request that fails with this was not rejected and may have executed: to
 * find out, log in again and resume from the last response handled.
 */
public final class SessionException extends RuntimeException {
    public SessionException(String message) {
        super(message);
    }

    public SessionException(String message, Throwable cause) {
        super(message, cause);
    }
}
