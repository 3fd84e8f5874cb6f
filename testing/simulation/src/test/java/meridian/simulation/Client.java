package meridian.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.simulator.Scheduler;
import meridian.simulator.Trace;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** A session of the client library, with everything that passes held against the oracle at once. */
final class Client implements SessionListener {
    private static final long LONGEST_WAIT_MILLIS = 2_000;
    private static final long SHED_AFTER_MILLIS = 1_000;

    private final Oracle oracle;
    private final Trace trace;
    private final int sessionId;
    private final Clock clock;
    private final LongFunction<Session> sessionResumingFrom;
    private final Map<Long, Long> madeNanos = new HashMap<>();
    private final LongArrayList orderRefs = new LongArrayList();
    private Session session;
    private long impatientFromId = Long.MAX_VALUE;
    private boolean hasQuit;
    private long lastRequestId;
    private long lastResponse;
    private byte[] lastRequest;

    Client(Oracle oracle, Trace trace, Network network, Clock clock, List<InetSocketAddress> gateways, int sessionId) {
        this.oracle = oracle;
        this.trace = trace;
        this.sessionId = sessionId;
        this.clock = clock;
        SessionConfig config = new SessionConfig(gateways, sessionId, Messages.PASSWORD);
        sessionResumingFrom = number -> new Session(network, clock, config.resumingFrom(number), this);
        session = sessionResumingFrom.apply(1);
    }

    /** A program that stops with requests outstanding has nobody to resend them, so this one does not. */
    void restart(Scheduler scheduler) {
        if (session.unanswered() == 0) {
            session.close();
            lastResponse = scheduler.upTo(lastResponse);
            session = sessionResumingFrom.apply(lastResponse + 1);
        }
    }

    void quit() {
        hasQuit = true;
        session.close();
    }

    void demandPromptOutcomes() {
        impatientFromId = lastRequestId + 1;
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
            madeNanos.put(lastRequestId, clock.nanoTime());
            lastRequest = Messages.copy(request, offset, length);
            oracle.onRequestMade(sessionId, lastRequest);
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
        Long sinceNanos = madeNanos.remove(Envelope.outcomeId(message, offset));
        if (sinceNanos != null) {
            judgeWait(Responses.decode(number, message, offset), NANOSECONDS.toMillis(clock.nanoTime() - sinceNanos));
        }
        if (template == OrderAcceptedDecoder.TEMPLATE_ID) {
            orderRefs.addLong(Envelope.outcomeId(message, offset));
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            trace.saw("fill");
        }
    }

    private void judgeWait(Response outcome, long waitMillis) {
        Supplier<String> story = () -> "session " + sessionId + " waited " + waitMillis + " ms for " + outcome;
        if (!(outcome instanceof Response.Rejected rejected)) {
            oracle.demand(waitMillis <= LONGEST_WAIT_MILLIS || outcome.clientOrderId() < impatientFromId, story);
        } else if (rejected.reason() == RejectReason.Overloaded) {
            trace.saw("shed");
            oracle.demand(waitMillis >= SHED_AFTER_MILLIS, story);
        }
    }

    @Override
    public void onReady(InetSocketAddress gateway) {
        trace.note("session " + sessionId, "login", "at port " + gateway.getPort());
    }

    @Override
    public void onFailed(String reason) {
        oracle.demand(
                oracle.accessLostAt(sessionId) != Long.MAX_VALUE, () -> "session " + sessionId + " gave up: " + reason);
        trace.saw("access_lost");
        hasQuit = true;
    }
}
