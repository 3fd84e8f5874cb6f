package meridian.client;

/** The venue rejected a request, which therefore has not executed and never will. */
public final class RejectedException extends RuntimeException {
    private final transient Response.Rejected rejection;

    RejectedException(Response.Rejected rejection) {
        super(
                "request " + rejection.clientOrderId() + " was rejected: " + rejection.reason()
                        + (rejection.detail() == 0 ? "" : " (" + rejection.detail() + ")"),
                null,
                false,
                false);
        this.rejection = rejection;
    }

    public Response.Rejected rejection() {
        return rejection;
    }
}
