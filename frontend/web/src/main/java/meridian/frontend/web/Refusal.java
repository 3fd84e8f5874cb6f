package meridian.frontend.web;

/** A request that is not served, and what its sender is told. */
final class Refusal extends RuntimeException {
    /** Without one the answer is plain text, which ccxt takes for an error that is worth a retry. */
    static final int NO_CODE = 0;

    private static final long serialVersionUID = 1;

    final int httpStatus;
    final int retCode;

    private Refusal(int httpStatus, int retCode, String reason) {
        super(reason, null, false, false);
        this.httpStatus = httpStatus;
        this.retCode = retCode;
    }

    static Refusal badParameter(String reason) {
        return new Refusal(200, 10_001, reason);
    }

    static Refusal tooMany(String reason) {
        return new Refusal(429, 10_006, reason);
    }

    static Refusal unknownPath() {
        return new Refusal(404, 10_017, "this venue serves only the public market data of the API");
    }

    static Refusal unavailable(String reason) {
        return new Refusal(503, NO_CODE, reason);
    }
}
