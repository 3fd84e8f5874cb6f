package meridian.frontend.orders;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.delivery.Asker;
import meridian.delivery.Guesses;
import meridian.delivery.LoginClaim;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.Standing;
import meridian.protocol.TimelineName;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;

/**
 * A login on its way to a verdict.
 *
 * @param timelineName that of the client's last response, or blank
 * @param firstResponse the first that it wants, or 0 to start at this login
 */
record LoginAttempt(
        Client connection,
        int sessionId,
        String password,
        String timelineName,
        long firstResponse,
        long receivedNanos) {
    long timeline() {
        return TimelineName.parse(timelineName);
    }

    boolean onlyFollows() {
        return timelineName.equals(LoginRequest.FOLLOWING);
    }

    LoginClaim claim() {
        return new LoginClaim(sessionId, password, firstResponse);
    }

    void askStanding(ReplicaPair replicas, BooleanSupplier wanted, Consumer<Standing> then) {
        replicas.ask(Standing.TOPIC, claim().encode(), new Asker() {
            @Override
            public void onAnswer(DirectBuffer answer, int offset, int length) {
                then.accept(Standing.decode(answer, offset, length));
            }

            @Override
            public boolean isWanted() {
                return wanted.getAsBoolean();
            }
        });
    }

    void tryAgain(String reason) {
        connection.close(Code.TRY_AGAIN, 0, reason);
    }

    Guesses.Attempt guess() {
        return new Guesses.Attempt(source(), sessionId);
    }

    /** Leaves out the password. */
    @Override
    public String toString() {
        return "a login to session " + sessionId;
    }

    Object source() {
        return connection.source();
    }
}
