package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.venue.VenueFeed;
import meridian.platform.Admin;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The sessions that are logged in here, during one life of the replica's core, and where their responses go. */
final class Sessions implements VenueFeed.Responses {
    private static final long REPORT_INTERVAL_NANOS = SECONDS.toNanos(60);

    private final VenueFeed feed;
    private final Intake intake;
    private final Connections connections;
    private final Logins logins;
    private final Int2ObjectHashMap<LiveSession> live = new Int2ObjectHashMap<>(32_768, 0.55f);
    private final List<LiveSession> loggedOut = new ArrayList<>();
    private final ExpandableArrayBuffer packet = new ExpandableArrayBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final LoggedInDecoder loggedIn = new LoggedInDecoder();
    private final Admin admin;

    private VenueFeed.Standing standingAtLogin;
    private long reportedNanos;

    Sessions(Reception reception, VenueFeed feed, Intake intake, Connections connections, Logins.Freshness freshness) {
        this.feed = feed;
        this.intake = intake;
        this.connections = connections;
        logins = new Logins(reception, feed, intake, freshness);
        admin = reception.node().admin();
        reportedNanos = nowNanos() - REPORT_INTERVAL_NANOS;
    }

    VenueFeed feed() {
        return feed;
    }

    Intake intake() {
        return intake;
    }

    Logins logins() {
        return logins;
    }

    long nowNanos() {
        return connections.nowNanos();
    }

    int size() {
        return live.size();
    }

    int poll() {
        int work = feed.poll(this);
        for (int i = 0; i < loggedOut.size(); i++) {
            LiveSession session = loggedOut.get(i);
            session.connection().close(Code.LOGGED_OUT, session.epoch(), "the venue has ended this login");
        }
        loggedOut.clear();
        return work;
    }

    @Override
    public void onLive(int sessionId, long number, DirectBuffer message, int offset, int length) {
        LiveSession session = live.get(sessionId);
        if (Envelope.templateId(message, offset) == LoggedInDecoder.TEMPLATE_ID) {
            loggedIn.wrapAndApplyHeader(message, offset, header);
            if (session != null) {
                session.connection().close(Code.REPLACED, loggedIn.epoch(), "a newer login has taken this session");
            }
            LoginAttempt winner = logins.onLoggedIn(sessionId, loggedIn.epoch(), loggedIn.token(), nowNanos());
            if (winner != null) {
                start(winner, number, message, offset, length);
            }
        } else if (session != null) {
            session.onResponse(number, message, offset, length);
        }
    }

    @Override
    public void onStanding(int sessionId, VenueFeed.Standing standing) {
        logins.checkAgain(sessionId, standing);
        standingAtLogin = standing;
    }

    private void start(LoginAttempt attempt, long number, DirectBuffer message, int offset, int length) {
        int id = attempt.sessionId();
        Connection connection = attempt.connection();
        long first = attempt.firstResponse() == 0 ? number : attempt.firstResponse();
        ResponseCursor cursor = new ResponseCursor(this, connection, id, loggedIn.epoch(), first);
        LiveSession session =
                new LiveSession(this, connection, cursor, id, loggedIn.epoch(), loggedIn.nextClientOrderId());
        live.put(id, session);
        connection.onLoginSequenced(session);
        if (connection.isClosed()) {
            session.end();
        } else if (first > number) {
            // Judged only now, because until its own login a gateway cannot tell the future from its own lag.
            connection.close(Code.IN_THE_FUTURE, number, "response " + first + " does not exist yet");
        } else {
            session.inherit(standingAtLogin);
            cursor.onLive(number, message, offset, length);
            cursor.catchUp();
        }
    }

    @Override
    public void onReplayed(int sessionId, long number, DirectBuffer message, int offset, int length) {
        LiveSession session = live.get(sessionId);
        if (session != null) {
            session.cursor().offer(number, message, offset, length);
        }
    }

    void sendResponse(Connection connection, DirectBuffer message, int offset, int length) {
        connection.send(packet, Soup.data(packet, Soup.SEQUENCED_DATA, message, offset, length));
    }

    /** It is closed at the end of the cycle, unless the same record goes on to say that it was replaced. */
    void onLoggedOut(LiveSession session) {
        loggedOut.add(session);
    }

    /** So that an operator can tell whom to disable. It is rare, or the log would be another way to fill a disk. */
    void reportWaste(int sessionId) {
        if (nowNanos() - reportedNanos >= REPORT_INTERVAL_NANOS) {
            reportedNanos = nowNanos();
            admin.event(
                    "throttled", 0, "session " + sessionId + " is read slowly: it sends much that achieves nothing");
        }
    }

    void remove(int sessionId) {
        live.remove(sessionId);
        feed.unwatch(sessionId);
    }
}
