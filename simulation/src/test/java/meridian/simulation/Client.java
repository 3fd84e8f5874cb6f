package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** A session of the client library, with everything that passes held against the oracle at once. */
final class Client implements SessionListener {
    private final Oracle oracle;
    private final Trace trace;
    private final int sessionId;
    private final Session session;
    private final LongArrayList orderRefs = new LongArrayList();
    private long lastRequestId;
    private long lastResponse;
    private byte[] lastRequest;

    Client(Oracle oracle, Trace trace, Network network, Clock clock, List<InetSocketAddress> gateways, int sessionId) {
        this.oracle = oracle;
        this.trace = trace;
        this.sessionId = sessionId;
        session = new Session(
                network, clock, new SessionConfig(gateways, sessionId, Messages.PASSWORD).resumingFrom(1), this);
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
        long owed = oracle.responses(sessionId).size() - lastResponse;
        return session.canSend() && session.unanswered() == 0 && owed == 0
                ? Optional.empty()
                : Optional.of("session " + sessionId + " awaits " + session.unanswered() + " outcomes and " + owed
                        + " responses");
    }

    @Override
    public void onRequest(DirectBuffer request, int offset, int length) {
        if (Envelope.requestId(request, offset) > lastRequestId) {
            lastRequestId++;
            lastRequest = Messages.copy(request, offset, length);
            oracle.onRequestMade(sessionId, lastRequest);
        }
    }

    @Override
    public void onLoginAccepted(long requestedNumber, long grantedNumber) {
        Violation.unless(
                grantedNumber == lastResponse + 1,
                () -> "session " + sessionId + " has " + lastResponse + " responses, and resumes at " + grantedNumber);
    }

    @Override
    public void onReceived(DirectBuffer message, int offset, int length) {
        oracle.checkResponse(sessionId, ++lastResponse, Messages.copy(message, offset, length));
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        int template = Envelope.templateId(message, offset);
        if (template == OrderAcceptedDecoder.TEMPLATE_ID) {
            orderRefs.addLong(Envelope.outcomeId(message, offset));
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            trace.count("fill");
        }
    }

    @Override
    public void onReady(InetSocketAddress gateway) {
        trace.note("session " + sessionId, "login", "at port " + gateway.getPort());
    }

    @Override
    public void onFailed(String reason) {
        throw new Violation("session " + sessionId + " gave up: " + reason);
    }
}
