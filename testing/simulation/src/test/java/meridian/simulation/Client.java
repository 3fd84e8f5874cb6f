package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.simulator.Scheduler;
import meridian.simulator.SimulatedNetwork;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** A session of the client library, with everything that passes held against the oracle at once. */
final class Client implements SessionListener {

    private final Oracle oracle;
    private final Trace trace;
    private final int sessionId;
    private final Waits waits;
    private final LongFunction<Session> sessionResumingFrom;
    private final LongArrayList orderRefs = new LongArrayList();
    private final Route route;
    private Session session;
    /** Null unless it is logged in. */
    private InetSocketAddress frontEnd;

    private boolean hasQuit;
    private long responseAtLogin;
    private long lastRequestId;
    private long lastResponse;
    private byte[] lastRequest;

    Client(
            Oracle oracle,
            Waits waits,
            Trace trace,
            SimulatedNetwork network,
            Clock clock,
            List<InetSocketAddress> gateways,
            int sessionId) {
        this.oracle = oracle;
        this.trace = trace;
        this.sessionId = sessionId;
        this.waits = waits;
        SessionConfig config = new SessionConfig(gateways, sessionId, Messages.PASSWORD);
        route = new Route(network);
        sessionResumingFrom = number -> new Session(route, clock, config.resumingFrom(number), this);
        session = sessionResumingFrom.apply(1);
    }

    /** A program that stops with requests outstanding has nobody to resend them, so this one does not. */
    void restart(Scheduler scheduler) {
        if (session.unanswered() == 0) {
            session.close();
            frontEnd = null;
            lastResponse = scheduler.upTo(lastResponse);
            session = sessionResumingFrom.apply(lastResponse + 1);
        }
    }

    /**
     * Gives up a connection on which requests are still on their way, and logs in again at the same front end. That goes on
     * reading them while the login is being sequenced, and only their epoch tells them from the copies that follow.
     */
    void overtake(Runnable requests, long frameSpacingNanos) {
        if (frontEnd != null && !hasQuit) {
            route.clog(frontEnd, frameSpacingNanos);
            requests.run();
            session.changeGateway();
        }
    }

    void quit() {
        hasQuit = true;
        session.close();
    }

    boolean hasQuit() {
        return hasQuit;
    }

    int sessionId() {
        return sessionId;
    }

    Session session() {
        return session;
    }

    /** Of orders that were accepted, and may have ended since. */
    List<Long> orderRefs() {
        return orderRefs;
    }

    void send(DirectBuffer request) {
        session.send(request, 0, request.capacity());
    }

    void repeatLastRequest() {
        if (lastRequest != null) {
            session.sendAgain(new UnsafeBuffer(lastRequest), 0, lastRequest.length);
        }
    }

    Optional<String> whatItAwaits() {
        if (hasQuit) {
            return Optional.of("session " + sessionId + " has quit, and is logged in")
                    .filter(why -> oracle.isLoggedIn(sessionId));
        }
        long owed = oracle.output(Channel.RESPONSE, sessionId).size() - lastResponse;
        return session.canSend() && session.unanswered() == 0 && owed == 0
                ? Optional.empty()
                : Optional.of("session " + sessionId + " awaits " + session.unanswered() + " outcomes and " + owed
                        + " responses");
    }

    @Override
    public void onRequest(DirectBuffer request, int offset, int length, long nowNanos) {
        if (Envelope.requestId(request, offset) > lastRequestId) {
            lastRequestId++;
            waits.onRequest(sessionId, lastRequestId);
            lastRequest = Messages.copy(request, offset, length);
            oracle.onRequestMade(sessionId, lastRequest, responseAtLogin);
        }
    }

    @Override
    public void onLoginAccepted(long requestedNumber, long grantedNumber) {
        oracle.demand(
                grantedNumber == lastResponse + 1,
                () -> "session " + sessionId + " has " + lastResponse + " responses, and resumes at " + grantedNumber);
    }

    @Override
    public void onReceived(DirectBuffer message, int offset, int length, long nowNanos) {
        oracle.checkOutput(Channel.RESPONSE, sessionId, ++lastResponse, Messages.copy(message, offset, length));
        oracle.demand(
                Envelope.sequence(message, offset) <= oracle.accessLostAt(sessionId),
                () -> "session " + sessionId + " has lost its access, and hears "
                        + MessageText.describe(message, offset, length));
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        int template = Envelope.templateId(message, offset);
        waits.onResponse(sessionId, Responses.decode(number, message, offset));
        if (template == OrderAcceptedDecoder.TEMPLATE_ID) {
            orderRefs.addLong(Envelope.outcomeId(message, offset));
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            trace.saw("fill");
        }
    }

    @Override
    public void onReady(InetSocketAddress gateway) {
        frontEnd = gateway;
        responseAtLogin = lastResponse;
        trace.note("session " + sessionId, "login", "at port " + gateway.getPort());
    }

    @Override
    public void onDisconnected(InetSocketAddress gateway, String reason) {
        frontEnd = null;
    }

    @Override
    public void onFailed(String reason) {
        boolean needsWhatIsLost = reason.equals("response " + (lastResponse + 1) + " is no longer retained")
                && oracle.isLost(Channel.RESPONSE, sessionId, lastResponse + 1);
        oracle.demand(
                oracle.accessLostAt(sessionId) != Long.MAX_VALUE || needsWhatIsLost,
                () -> "session " + sessionId + " gave up: " + reason);
        trace.saw("access_lost");
        hasQuit = true;
    }
}
