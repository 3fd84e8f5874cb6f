package meridian.client;

import java.util.concurrent.CompletionException;
import meridian.protocol.sbe.RejectReason;

/** The venue rejected a request, or the library refused to send it. It has not executed and never will. */
public final class RejectedException extends RuntimeException {
    private final transient Response.Rejected rejection;

    RejectedException(Response.Rejected rejection) {
        super(
                (rejection.clientOrderId() == 0
                                ? "a request was not sent: "
                                : "request " + rejection.clientOrderId() + " was rejected: ")
                        + RejectionText.IN_UNITS.of(rejection),
                null,
                false,
                false);
        this.rejection = rejection;
    }

    /** For an order or a price beyond its session's window. It has no ID, so its header is all zeros. */
    static RejectedException forRefusal() {
        return new RejectedException(
                new Response.Rejected(new Response.Header(0, 0, 0, 0), RejectReason.Overloaded, 0, 0, 0));
    }

    /**
     * Whether a future failed because the library did not send it. The listener then hears nothing of it.
     *
     * @param failure as a future hands it to its dependents; may be null
     */
    public static boolean isRefusal(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof RejectedException rejected && rejected.rejection.clientOrderId() == 0;
    }

    public Response.Rejected rejection() {
        return rejection;
    }
}
