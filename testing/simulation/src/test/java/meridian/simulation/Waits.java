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
    private static final long SHED_AFTER_MILLIS = 500;
    /** An overload starts when some request has waited half a second, and lasts while they keep waiting this long. */
    private static final long SHED_IN_OVERLOAD_AFTER_MILLIS = 100;

    private static final long OVERLOAD_ENDS_MILLIS = 500;

    private record Request(int sessionId, long clientOrderId) {}

    private record Made(long nanos, boolean mustBePrompt) {}

    private final Oracle oracle;
    private final Trace trace;
    private final Clock clock;
    private final Map<Request, Made> unanswered = new LinkedHashMap<>();
    private boolean prompt;
    private boolean overloaded;
    private long slowNanos;

    Waits(Oracle oracle, Trace trace, Clock clock) {
        this.oracle = oracle;
        this.trace = trace;
        this.clock = clock;
    }

    /** From now on, a trader's outcome, be it a rejection, must come within two seconds. */
    void demandPromptOutcomes() {
        prompt = true;
    }

    void onRequest(int sessionId, long clientOrderId) {
        review();
        unanswered.put(
                new Request(sessionId, clientOrderId),
                new Made(clock.nanoTime(), prompt && sessionId != Listings.OPERATOR));
    }

    void onResponse(int sessionId, Response response) {
        Request request = new Request(sessionId, response.clientOrderId());
        if (!unanswered.containsKey(request)) {
            return;
        }
        review();
        Made made = unanswered.remove(request);
        long waitMillis = millisSince(made);
        Supplier<String> story = () -> "session " + sessionId + " waited " + waitMillis + " ms for " + response;
        oracle.demand(waitMillis <= LONGEST_MILLIS || !made.mustBePrompt(), story);
        if (response instanceof Response.Rejected rejected && rejected.reason() == RejectReason.Overloaded) {
            trace.saw("shed");
            oracle.demand(waitMillis >= SHED_IN_OVERLOAD_AFTER_MILLIS && overloaded, story);
        }
    }

    private void review() {
        long longestMillis = unanswered.isEmpty()
                ? 0
                : millisSince(unanswered.values().iterator().next());
        slowNanos = longestMillis >= SHED_IN_OVERLOAD_AFTER_MILLIS ? clock.nanoTime() : slowNanos;
        overloaded |= longestMillis >= SHED_AFTER_MILLIS;
        overloaded &= NANOSECONDS.toMillis(clock.nanoTime() - slowNanos) <= OVERLOAD_ENDS_MILLIS;
    }

    private long millisSince(Made made) {
        return NANOSECONDS.toMillis(clock.nanoTime() - made.nanos());
    }
}
