package meridian.operator.venue;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionException;
import meridian.client.query.QueryException;
import meridian.operator.OperatorException;

/** Gives a session a password, and keeps the passwords file true even if the request's outcome is lost. */
public record NewPassword(Venue venue, int sessionId, String password) {
    /** Returns how it is known that the request was carried out. */
    public String request(Function<OperatorClient, CompletableFuture<Response.Done>> request) {
        recoverFromAnInterruption();
        try (OperatorClient operator = venue.operator()) {
            // Noted first: if this process died, an operator could be locked out for good.
            venue.passwords().notePending(sessionId, password);
            String proof;
            try {
                proof = "sequence " + Venue.outcome(request.apply(operator)).sequence();
            } catch (SessionException | OperatorException lost) {
                proof = tryIt(lost);
            } catch (RejectedException refusal) {
                venue.passwords().noteRefused(sessionId, password);
                throw refusal;
            }
            venue.passwords().put(sessionId, password); // Before another command can have the operator's session.
            return proof;
        }
    }

    /** A command that was killed after its request has left the session's password only as a comment. */
    public void recoverFromAnInterruption() {
        venue.passwords().pending(sessionId).stream()
                .filter(requested -> venue.isKnownToTake(sessionId, requested))
                .findFirst()
                .ifPresent(works -> venue.passwords().put(sessionId, works));
    }

    /** An operator who changes her own password cannot log in again to hear the outcome, except with the new one. */
    private String tryIt(RuntimeException lost) {
        try {
            venue.logInOnce(sessionId, password);
            return "the answer was lost, but the password works";
        } catch (SessionException | QueryException refusedOrSilent) {
            throw new OperatorException("the answer was lost (" + lost.getMessage() + "), so the request may have been"
                    + " carried out, or may still be. The password that it asked for is on the last line of "
                    + venue.passwords().file() + ". If session " + sessionId
                    + " is refused from now on, take '# requested: ' off that line");
        }
    }
}
