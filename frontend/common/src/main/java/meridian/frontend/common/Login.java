package meridian.frontend.common;

import java.util.function.Consumer;
import java.util.regex.Pattern;
import meridian.delivery.Asker;
import meridian.delivery.Guesses;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import org.agrona.DirectBuffer;

/** One connection's claim to a session, and what the replicas make of it. It is not sequenced, so it never disturbs trading. */
final class Login {
    private static final Pattern SESSION_ID = Pattern.compile("[0-9]{1,6}");

    private enum State {
        /** It waits out a wrong password, or for all that was sequenced before it, which may have changed the password. */
        HELD,
        QUEUED,
        ASKED,
        DECIDED
    }

    final LoginClaim claim;

    private final ClientConnection connection;
    private final FrontEnd frontEnd;
    private final Guesses.Attempt attempt;
    private final Consumer<LoginVerdict> onVerdict;
    private final long sinceNanos;
    private State state = State.HELD;
    /** For a client that may read only what is public. Only a state that is newer than the login can refuse it. */
    private boolean takesAnyState;

    private Check check;

    /** Whether it has one of its session's places for checks. */
    private boolean checking;

    /** The first verdict. Null until then. */
    private LoginVerdict verdict;

    Login(
            ClientConnection connection,
            FrontEnd frontEnd,
            String username,
            String password,
            boolean takesAnyState,
            Consumer<LoginVerdict> onVerdict) {
        this.onVerdict = onVerdict;
        this.takesAnyState = takesAnyState;
        this.connection = connection;
        this.frontEnd = frontEnd;
        claim = new LoginClaim(SESSION_ID.matcher(username).matches() ? Integer.parseInt(username) : 0, password);
        attempt = new Guesses.Attempt(connection.source, claim.sessionId());
        sinceNanos = frontEnd.clock().nanoTime();
    }

    LoginVerdict verdict() {
        return verdict;
    }

    /** Whether the session had its access up to the last record whose output this front end has. */
    boolean holds() {
        return state == State.DECIDED && verdict.admits();
    }

    boolean awaitsOutput() {
        return connection.link.isOpen() && !takesAnyState && !frontEnd.isUpToDateAsOf(sinceNanos);
    }

    /** Another front end may do better. And a client that is kept waiting for longer may have given up, unheard. */
    boolean hasAwaitedOutputInVain(long nowNanos) {
        return state == State.HELD && awaitsOutput() && nowNanos - sinceNanos > FrontEnd.MAX_LAG_NANOS;
    }

    void poll() {
        if (state == State.HELD && !awaitsOutput() && !mustWait()) {
            state = State.QUEUED;
            frontEnd.logins.add(connection.source, this);
        }
    }

    /** Returns whether it put a question. */
    boolean takeTurn() {
        checking = connection.link.isOpen()
                && !mustWait()
                && frontEnd.port.guesses.beginCheck(attempt, frontEnd.clock().nanoTime());
        if (checking) {
            ask();
        } else {
            state = State.HELD;
        }
        return checking;
    }

    void endFirstCheck() {
        if (checking) {
            checking = false;
            frontEnd.port.guesses.endCheck(attempt);
        }
    }

    /** An answer that is on its way may be from before the change, so it no longer counts. */
    void checkAgain() {
        if (state == State.ASKED || state == State.DECIDED) {
            ask();
        }
    }

    private boolean mustWait() {
        return frontEnd.port.guesses.mustWait(
                attempt, sinceNanos, frontEnd.clock().nanoTime());
    }

    private void ask() {
        state = State.ASKED;
        check = new Check();
        frontEnd.replicas().ask(Question.LOGIN, claim.encode(), check);
    }

    private void decide(LoginVerdict answer) {
        endFirstCheck();
        if (verdict != null) {
            if (answer.admits()) {
                state = State.DECIDED;
                connection.onAccessConfirmed();
                connection.serveSoon();
            } else {
                connection.onAccessLost();
            }
        } else if (!frontEnd.port.guesses.takeVerdict(
                attempt, answer, sinceNanos, frontEnd.clock().nanoTime())) {
            state = State.HELD;
        } else if (takesAnyState && !answer.admits()) {
            takesAnyState = false;
            state = State.HELD;
        } else {
            accept(answer);
        }
    }

    private void accept(LoginVerdict answer) {
        state = State.DECIDED;
        verdict = answer;
        if (answer.admits()) {
            frontEnd.port.homes.onAdmitted(attempt);
        }
        onVerdict.accept(answer);
        connection.serveSoon();
    }

    private final class Check implements Asker {

        @Override
        public boolean isWanted() {
            return check == this && connection.link.isOpen();
        }

        @Override
        public void onAnswer(DirectBuffer answer, int offset, int length) {
            if (isWanted()) {
                decide(LoginVerdict.decode(answer, offset));
            }
        }
    }
}
