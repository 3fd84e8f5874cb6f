package meridian.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import meridian.client.Response;
import meridian.platform.Clock;
import meridian.protocol.sbe.RejectReason;
import meridian.simulator.Trace;

/** How long all clients' requests wait for their outcomes, which must be neither too long nor, for a shed order, too short. */
final class Waits {
    private static final long LONGEST_MILLIS = 2_000;
    private static final long SHED_AFTER_MILLIS = 500;

    private record Request(int sessionId, long clientOrderId) {}

    private record Made(long nanos, boolean mustBePrompt) {}

    private final Oracle oracle;
    private final Trace trace;
    private final Clock clock;
    private final Map<Request, Made> unanswered = new LinkedHashMap<>();
    private final Map<InetSocketAddress, FrontEnd> frontEnds = new LinkedHashMap<>();
    private final Map<Integer, FrontEnd> homes = new HashMap<>();
    private boolean prompt;

    Waits(Oracle oracle, Trace trace, Clock clock) {
        this.oracle = oracle;
        this.trace = trace;
        this.clock = clock;
    }

    /** From now on, a trader's outcome, be it a rejection, must come within two seconds. */
    void demandPromptOutcomes() {
        prompt = true;
    }

    /** What has no outcome yet is sent there too, and may still be waiting where it was before. */
    void onLogin(int sessionId, InetSocketAddress address) {
        FrontEnd frontEnd = frontEnds.computeIfAbsent(address, absent -> new FrontEnd());
        homes.put(sessionId, frontEnd);
        unanswered.forEach((request, made) -> {
            if (request.sessionId() == sessionId) {
                frontEnd.waiting.putIfAbsent(request, clock.nanoTime());
            }
        });
    }

    void onRequest(int sessionId, long clientOrderId) {
        Request request = new Request(sessionId, clientOrderId);
        unanswered.put(request, new Made(clock.nanoTime(), prompt && sessionId != Listings.OPERATOR));
        homes.get(sessionId).waiting.put(request, clock.nanoTime());
    }

    void onResponse(int sessionId, Response response) {
        Request request = new Request(sessionId, response.clientOrderId());
        Made made = unanswered.remove(request);
        if (made == null) {
            return;
        }
        boolean mayBeShed = false;
        for (FrontEnd frontEnd : frontEnds.values()) {
            Long sentNanos = frontEnd.waiting.remove(request);
            mayBeShed |= sentNanos != null && millisSince(sentNanos) >= SHED_AFTER_MILLIS;
        }
        long waitMillis = millisSince(made.nanos());
        Supplier<String> story = () -> "session " + sessionId + " waited " + waitMillis + " ms for " + response;
        oracle.demand(waitMillis <= LONGEST_MILLIS || !made.mustBePrompt(), story);
        if (response instanceof Response.Rejected rejected && rejected.reason() == RejectReason.Overloaded) {
            trace.saw("shed");
            oracle.demand(mayBeShed, story);
        }
    }

    private long millisSince(long nanos) {
        return NANOSECONDS.toMillis(clock.nanoTime() - nanos);
    }

    /** Only a wait at this front end lets it shed, and only from when the request was sent here. */
    private final class FrontEnd {
        private final Map<Request, Long> waiting = new LinkedHashMap<>();
    }
}
