package meridian.frontend.orders;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.delivery.MessageHandler;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.Standing;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The sessions that are logged in at this desk, and where their responses go. */
final class Sessions implements MessageHandler {
    /** @param before as it was before the login */
    private record Started(
            LoginAttempt attempt, Standing before, LiveSession session, long loggedInNumber, EarlyReplay missed) {}

    private final ReplicaPair replicas;
    private final Intake intake;
    private final Logins logins;
    private final Replays replays;
    private final Int2ObjectHashMap<LiveSession> live = new Int2ObjectHashMap<>(1_024, 0.4f);
    private final List<LiveSession> loggedOut = new ArrayList<>();
    private final Queue<Started> started = new ArrayDeque<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final LoggedInDecoder loggedIn = new LoggedInDecoder();

    Sessions(ReplicaPair replicas, Intake intake, Logins logins) {
        this.replicas = replicas;
        this.intake = intake;
        this.logins = logins;
        replays = new Replays(replicas, nowNanos());
    }

    Replays replays() {
        return replays;
    }

    ReplicaPair replicas() {
        return replicas;
    }

    Intake intake() {
        return intake;
    }

    Logins logins() {
        return logins;
    }

    long nowNanos() {
        return intake.nowNanos();
    }

    int size() {
        return live.size();
    }

    void poll(long nowNanos) {
        for (int i = 0; i < loggedOut.size(); i++) {
            LiveSession session = loggedOut.get(i);
            if (session.connection().accepted()) {
                session.connection().close(Code.LOGGED_OUT, session.epoch(), "the venue has ended this login");
            } else {
                session.connection().close(Code.TRY_AGAIN, 0, "the venue has ended this login");
            }
        }
        loggedOut.clear();
        while (!started.isEmpty()) {
            confirm(started.remove());
        }
        replays.poll(nowNanos);
    }

    @Override
    public void onMessage(int sessionId, long number, DirectBuffer message, int offset, int length) {
        LiveSession session = live.get(sessionId);
        if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
            loggedIn.wrapAndApplyHeader(message, offset, header);
            if (session != null) {
                session.connection().close(Code.REPLACED, loggedIn.epoch(), "a newer login has taken this session");
            }
            SequencedLogins.Offered winner =
                    logins.sequenced().onLoggedIn(sessionId, loggedIn.epoch(), loggedIn.token());
            if (winner != null) {
                start(winner, number, message, offset, length);
            }
        } else if (session != null) {
            session.onResponse(number, message, offset, length);
        }
    }

    private void start(SequencedLogins.Offered login, long number, DirectBuffer message, int offset, int length) {
        LoginAttempt attempt = login.attempt();
        int id = attempt.sessionId();
        Client connection = attempt.connection();
        long first = attempt.firstResponse() == 0 ? number : attempt.firstResponse();
        ResponseCursor cursor = new ResponseCursor(this, connection, id, loggedIn.epoch(), first);
        LiveSession session =
                new LiveSession(this, connection, cursor, id, loggedIn.epoch(), loggedIn.nextClientOrderId());
        live.put(id, session);
        connection.onLoginSequenced(session);
        if (connection.isClosed()) {
            session.end();
        } else {
            if (connection.resumesAnEarlierTimeline()) {
                session.expectResendsOfAnEarlierTimeline(loggedIn.time(), attempt.receivedNanos());
            } else if (attempt.firstResponse() != 0 && loggedIn.afterCut() == Flag.Yes) {
                session.expectResendsSince(login.standing().lastOrderNanos());
            }
            cursor.onLive(number, message, offset, length);
            started.add(new Started(attempt, login.standing(), session, number, login.missed()));
        }
    }

    /**
     * The password was checked by a replica that may have lagged, so the core has compared its mark again. A login that failed that was
     * ended in the same record, and has been closed by now. Until here the client has heard nothing.
     */
    private void confirm(Started login) {
        Client connection = login.attempt().connection();
        if (connection.isClosed()) {
            return;
        }
        if (isRoutine(login)) {
            open(login, login.before());
        } else {
            login.attempt().askStanding(replicas, () -> !connection.isClosed(), standing -> open(login, standing));
        }
    }

    /** Whether its session has no debts to bring up to date, and cannot have lost many orders by moving. */
    private static boolean isRoutine(Started login) {
        Standing before = login.before();
        long first = login.attempt().firstResponse();
        long sinceLeaving = before.verdict().holder() != 0 ? before.verdict().lastResponse() : first;
        return before.waste() == 0
                && before.recentLogins() == 0
                && before.ordersLost() == 0
                && (first == 0 || login.loggedInNumber() - sinceLeaving <= Replays.SHORT);
    }

    private static void open(Started login, Standing standing) {
        LoginAttempt attempt = login.attempt();
        if (!standing.verdict().admits()) {
            attempt.tryAgain("the password has been changed, or the session disabled");
        } else if (attempt.firstResponse() > login.loggedInNumber()) {
            // Judged only now, because until its own login a desk cannot tell the future from its own lag.
            attempt.connection()
                    .close(
                            Code.IN_THE_FUTURE,
                            login.loggedInNumber(),
                            "response " + attempt.firstResponse() + " does not exist yet");
        } else if (!attempt.connection().isClosed()) {
            login.session().flow().inherit(standing);
            login.session().cursor().open(login.loggedInNumber(), standing);
            login.missed().passTo(login.session().cursor());
        }
    }

    /** It is closed at the end of the cycle, unless the same record goes on to say that it was replaced. */
    void onLoggedOut(LiveSession session) {
        loggedOut.add(session);
    }

    void closeAll(Code code, String reason) {
        new ArrayList<>(live.values()).forEach(session -> session.connection().close(code, 0, reason));
    }

    void remove(int sessionId) {
        live.remove(sessionId);
    }
}
