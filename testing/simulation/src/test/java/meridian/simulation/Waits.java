package meridian.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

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

    private record Request(int sessionId, long clientOrderId) {}

    private record Made(long nanos, boolean mustBePrompt) {}

    private final Oracle oracle;
    private final Trace trace;
    private final Clock clock;
    private final Map<Request, Made> unanswered = new LinkedHashMap<>();
    private final RequestReads reads;
    private boolean prompt;

    Waits(Oracle oracle, Trace trace, Clock clock, RequestReads reads) {
        this.reads = reads;
        this.oracle = oracle;
        this.trace = trace;
        this.clock = clock;
    }

    /** From now on, a trader's outcome, be it a rejection, must come within two seconds. */
    void demandPromptOutcomes() {
        prompt = true;
    }

    void onRequest(int sessionId, long clientOrderId) {
        Request request = new Request(sessionId, clientOrderId);
        unanswered.put(request, new Made(clock.nanoTime(), prompt && sessionId != Listings.OPERATOR));
    }

    void onResponse(int sessionId, Response response) {
        Request request = new Request(sessionId, response.clientOrderId());
        Made made = unanswered.remove(request);
        if (made == null) {
            return;
        }
        long waitMillis = millisSince(made.nanos());
        Supplier<String> story = () -> "session " + sessionId + " waited " + waitMillis + " ms for " + response;
        oracle.demand(waitMillis <= LONGEST_MILLIS || !made.mustBePrompt(), story);
        if (response instanceof Response.Rejected rejected && rejected.reason() == RejectReason.Overloaded) {
            trace.saw("shed");
            oracle.demand(reads.allowShedding(sessionId, response.clientOrderId()), story);
        }
    }

    private long millisSince(long nanos) {
        return NANOSECONDS.toMillis(clock.nanoTime() - nanos);
    }
}
