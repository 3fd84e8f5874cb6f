package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that is not served, and what its sender is told. A future would wrap any other kind of exception, and take a stack trace for that. */
final class Refusal extends CompletionException {
    /** Without one the answer is plain text, which ccxt takes for an error that is worth a retry. */
    static final int NO_CODE = 0;

    static final int TOO_MANY = 10_006;

    static final int UNKNOWN_KEY = 10_003;

    private static final int OUTSIDE_WINDOW = 10_002;
    private static final int UNKNOWN_OUTCOME = 170_007;
    private static final Logger LOG = LoggerFactory.getLogger(Refusal.class);
    private static final long serialVersionUID = 1;

    final int httpStatus;
    final int retCode;
    final transient JsonObject result = new JsonObject();

    private Refusal(int httpStatus, int retCode, String reason) {
        super(reason);
        this.httpStatus = httpStatus;
        this.retCode = retCode;
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }

    static Refusal badParameter(String reason) {
        return new Refusal(200, 10_001, reason);
    }

    static Refusal tooMany(String reason) {
        return new Refusal(429, TOO_MANY, reason);
    }

    static Refusal unknownPath() {
        return new Refusal(404, 10_017, "this venue does not serve that part of the API");
    }

    static Refusal notHttp(String reason) {
        return new Refusal(400, NO_CODE, reason);
    }

    static Refusal tooLarge(int mostBytes) {
        return new Refusal(413, 10_001, "a body may have " + mostBytes + " bytes");
    }

    static Refusal outsideWindow(String reason) {
        return new Refusal(401, OUTSIDE_WINDOW, reason);
    }

    static Refusal unknownKey(String reason) {
        return new Refusal(401, UNKNOWN_KEY, reason);
    }

    static Refusal revokedKey() {
        return unknownKey("the venue does not know this key, or it has been revoked");
    }

    static Refusal wrongSignature() {
        return new Refusal(401, 10_004, "the key or the signature is wrong");
    }

    /** With this code, ccxt signs afresh at its next call. */
    static Refusal copiedAuth() {
        return new Refusal(401, 10_004, "another address has used this auth; sign a new one");
    }

    static Refusal rejected(int retCode, String reason) {
        return new Refusal(200, retCode, reason);
    }

    /** ccxt gives this code as a plain {@code ExchangeError}, and repeats the request by itself only while it is paging. */
    static Refusal historyLost(String reason) {
        return new Refusal(200, 10_016, reason);
    }

    static Refusal restarted() {
        return unavailable("the venue has just restarted");
    }

    static Refusal notCarriedOut() {
        return unavailable("the venue could not take this request in time, and has not carried it out; send it again");
    }

    static Refusal unknownOutcome() {
        return unknownOutcome("the outcome is not known; send the request again, with the same orderLinkId");
    }

    static Refusal unknownOutcome(String reason) {
        return new Refusal(504, UNKNOWN_OUTCOME, reason);
    }

    /** Any other failure is this server's own fault, after which nothing can be said of the request. */
    static Refusal of(Throwable failure) {
        if (failure instanceof Refusal refusal) {
            return refusal;
        }
        LOG.error("a request has failed", failure);
        return new Refusal(500, UNKNOWN_OUTCOME, "the server has failed, and the outcome is not known");
    }

    /** Returns the answer, and fails it if it has not come by then. */
    static <T> CompletableFuture<T> after(long nanos, CompletableFuture<T> answer, Supplier<Refusal> refusal) {
        CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> answer.completeExceptionally(refusal.get()));
        return answer;
    }

    Refusal about(String field) {
        return new Refusal(httpStatus, retCode, field + ": " + getMessage());
    }

    Refusal with(JsonObject details) {
        result.mergeIn(details);
        return this;
    }

    /** Where there can be no status 503, only this code has ccxt treat an error as one that passes. */
    int codeWithoutStatus() {
        return retCode == NO_CODE ? TOO_MANY : retCode;
    }

    boolean isUnavailable() {
        return httpStatus == 503;
    }

    /** Whether it leaves open what has become of any other copy of the request. */
    boolean isOnlyOfThisCopy() {
        return retCode == NO_CODE || retCode == TOO_MANY || retCode == OUTSIDE_WINDOW;
    }

    boolean leavesOutcomeUnknown() {
        return retCode == UNKNOWN_OUTCOME;
    }

    static Refusal unavailable(String reason) {
        return new Refusal(503, NO_CODE, reason);
    }
}
