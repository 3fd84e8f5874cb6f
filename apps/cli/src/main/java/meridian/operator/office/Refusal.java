package meridian.operator.office;

/** Why the back office does not do what it was asked. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final int httpStatus;

    /** One word for programs: the venue's reason for a rejection, or one of the back office's own. */
    public final String code;

    public Refusal(int httpStatus, String code, String message) {
        super(message, null, false, false);
        this.httpStatus = httpStatus;
        this.code = code;
    }

    public boolean saysNothingWasDone() {
        return httpStatus >= 400 && httpStatus <= 404;
    }

    public static Refusal invalid(String message) {
        return new Refusal(400, "InvalidRequest", message);
    }

    public static Refusal notFound(String message) {
        return new Refusal(404, "NotFound", message);
    }

    /** The request may have been carried out. */
    public static Refusal unavailable(String message) {
        return new Refusal(503, "Unavailable", message);
    }
}
