package meridian.client.dropcopy;

/** Reports could not be fetched. The message says why. */
@SuppressWarnings("serial")
public final class ReportException extends RuntimeException {
    ReportException(String message) {
        super(message);
    }
}
