package meridian.frontend.orders;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import meridian.delivery.Asker;
import meridian.delivery.Guesses;
import meridian.delivery.LoginClaim;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.Standing;
import meridian.protocol.TimelineName;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;

/** A Login Request on its way to a verdict. */
record LoginAttempt(Connection connection, LoginRequest request, int sessionId, long receivedNanos) {
    private static final Pattern SESSION_ID = Pattern.compile("[0-9]{1,6}");

    /** A username that is no number names session 0, which never exists. */
    LoginAttempt(Connection connection, LoginRequest request, long receivedNanos) {
        this(
                connection,
                request,
                SESSION_ID.matcher(request.username()).matches() ? Integer.parseInt(request.username()) : 0,
                receivedNanos);
    }

    long firstResponse() {
        return request.nextNumber();
    }

    long timeline() {
        return TimelineName.parse(request.session());
    }

    void askStanding(ReplicaPair replicas, BooleanSupplier wanted, Consumer<Standing> then) {
        replicas.ask(
                Standing.TOPIC, new LoginClaim(sessionId, request.password(), firstResponse()).encode(), new Asker() {
                    @Override
                    public void onAnswer(DirectBuffer answer, int offset, int length) {
                        then.accept(Standing.decode(answer, offset));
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

    Object source() {
        return connection.source();
    }
}
