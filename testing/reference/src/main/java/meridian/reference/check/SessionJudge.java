package meridian.reference.check;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Holds a session's requests against the sequence, its responses against the model, and its waits against the clock. */
final class SessionJudge implements Judge {
    private final Trial trial;
    private final Stamp stamp;
    private final int sessionId;
    private final String name;
    private final Spill.Cursor requests;
    private final Spill.Cursor deadlines;
    private final Spill.Cursor responses;
    private final BitSet sent = new BitSet();
    private final BitSet received = new BitSet();
    private final Long2ObjectHashMap<Pending> pending = new Long2ObjectHashMap<>();
    private final OwnOrders orders;
    private long nextNumber;
    private long readingSinceNanos = Long.MIN_VALUE;
    private long rateLimitedNanos = Long.MIN_VALUE;

    private record Pending(long sentNanos, boolean invalid, boolean cancel) {}

    SessionJudge(Trial trial, Stamp stamp, int sessionId) {
        this.trial = trial;
        this.stamp = stamp;
        this.sessionId = sessionId;
        name = "session " + sessionId;
        requests = trial.expected.cursor(Stream.REQUESTS, sessionId);
        deadlines = trial.expected.cursor(Stream.DEADLINES, sessionId);
        responses = trial.expected.cursor(Stream.RESPONSES, sessionId);
        orders = new OwnOrders(trial.rules);
    }

    @Override
    public void onEvent(Event event) {
        switch (event.kind()) {
            case LOGIN_ACCEPTED -> onLogin(event.first(), event.second());
            case REQUEST_SENT -> onSent(event.message(), event.timeNanos(), false);
            case INVALID_REQUEST_SENT -> onSent(event.message(), event.timeNanos(), true);
            case RESPONSE_RECEIVED -> onResponse(event.message(), event.timeNanos());
            case READING_PAUSED -> readingSinceNanos = Long.MAX_VALUE;
            case READING_RESUMED -> readingSinceNanos = event.timeNanos();
            default -> {
                // Notices are advisory, and promise nothing.
            }
        }
    }

    @Override
    public void finish() {
        trial.unanswered.add(pending.size());
        trial.recorded(Stream.REQUESTS, sessionId, sent);
        trial.recorded(Stream.RESPONSES, sessionId, received);
    }

    private void onLogin(long requested, long granted) {
        if (requested != 0 && requested != granted) {
            trial.violations.add(
                    Kind.WRONG_RESUME, "%s asked for response %d and was granted %d", name, requested, granted);
        }
        if (granted > nextNumber) {
            orders.forgetAll();
        }
        nextNumber = granted;
    }

    private void onSent(DirectBuffer request, long timeNanos, boolean invalid) {
        long id = Messages.clientOrderId(request);
        if (id < 1 || id > requests.size()) {
            trial.violations.add(
                    Kind.REQUEST_LOST,
                    "the sequence has %d requests of %s, and not %s",
                    requests.size(),
                    name,
                    request);
        } else if (!wasMarkedAsExpired(id, request)) {
            holdAgainstSequence(id, request);
        }
        if (id >= 1 && id < Integer.MAX_VALUE && !sent.get((int) id)) {
            sent.set((int) id);
            trial.sent.increment();
            int template = Messages.template(request);
            boolean cancel = template == CancelOrderDecoder.TEMPLATE_ID
                    || template == MassCancelDecoder.TEMPLATE_ID
                    || template == CancelAccountOrderDecoder.TEMPLATE_ID;
            pending.put(id, new Pending(timeNanos, invalid, cancel));
        }
    }

    /** Only after a restart, and in a way that can only have the request rejected. */
    private boolean wasMarkedAsExpired(long id, DirectBuffer request) {
        return Stamp.sequence(requests.get(id)) >= trial.expected.firstRestart
                && (wasMarked(id, request, copy -> Envelope.expire(copy, 0, copy.capacity()))
                        || wasMarked(id, request, copy -> Envelope.doubt(copy, 0, copy.capacity())));
    }

    private boolean wasMarked(long id, DirectBuffer request, Consumer<UnsafeBuffer> mark) {
        UnsafeBuffer expired = new UnsafeBuffer(new byte[request.capacity()]);
        expired.putBytes(0, request, 0, request.capacity());
        mark.accept(expired);
        return Stamp.detail(requests.get(id)) == stamp.digestOfRequest(expired)
                && deadlines.get(id) == Messages.deadline(expired);
    }

    /** A front end may also fill in a deadline, or shed a request that can have one, and change nothing else. */
    private void holdAgainstSequence(long id, DirectBuffer request) {
        int digest = stamp.digestOfRequest(request);
        int sequenced = Stamp.detail(requests.get(id));
        // Among millions, some order has the digest of its Shed. But a sequenced order has a deadline, and a Shed has
        // none.
        boolean isNotTheRequest = sequenced != digest || (Messages.hasDeadline(request) && deadlines.get(id) == 0);
        if (isNotTheRequest && isShed(sequenced, id, request)) {
            if (!Messages.hasDeadline(request)) {
                trial.violations.add(Kind.REQUEST_ALTERED, "only orders may be shed, and %s sent %s", name, request);
            }
        } else if (trial.matches(requests, id, digest, Kind.REQUEST_ALTERED, name, request)) {
            long deadline = Messages.deadline(request);
            if (deadline != 0 && deadline != deadlines.get(id)) {
                trial.violations.add(
                        Kind.REQUEST_ALTERED,
                        "the sequence has deadline %d for %s: %s",
                        deadlines.get(id),
                        name,
                        request);
            }
        }
    }

    private void onResponse(DirectBuffer response, long timeNanos) {
        long number = nextNumber++;
        if (trial.matches(responses, number, stamp.digest(response), Kind.WRONG_RESPONSE, name, response)
                && received.get((int) number)) {
            return;
        }
        if (number >= 1 && number <= responses.size()) {
            received.set((int) number);
        }
        orders.onResponse(response);
        trial.expected.executions.onReceived(response, trial.violations);
        if (isLiquidation(response)) {
            trial.liquidations.increment();
        }
        Pending request = pending.remove(Messages.outcomeOf(response));
        if (request == null) {
            return;
        }
        if (Messages.template(response) == RejectedDecoder.TEMPLATE_ID) {
            onRejected(request, Messages.read(new RejectedDecoder(), response).reason(), timeNanos);
        } else if (request.invalid) {
            trial.violations.add(Kind.INVALID_ACCEPTED, "an invalid request of %s got %s", name, response);
        }
        if (isLate(request, timeNanos)) {
            long waitMillis = TimeUnit.NANOSECONDS.toMillis(timeNanos - request.sentNanos);
            trial.violations.add(Kind.LATE_OUTCOME, "%s waited %d ms for %s", name, waitMillis, response);
        }
    }

    /** The same message also tells of a shortfall that any fill has left. */
    private static boolean isLiquidation(DirectBuffer response) {
        if (!Messages.isOriginalLiquidated(response, 0)) {
            return false;
        }
        LiquidatedDecoder liquidated = Messages.read(new LiquidatedDecoder(), response);
        return liquidated.quantity() > 0 || liquidated.insurancePaid() == 0;
    }

    private void onRejected(Pending request, RejectReason reason, long timeNanos) {
        (ShedReasons.contains(reason) && !request.invalid ? trial.shed : trial.rejected).increment();
        if (reason == RejectReason.RateLimit) {
            rateLimitedNanos = timeNanos;
        }
    }

    private boolean isShed(int sequenced, long id, DirectBuffer request) {
        return sequenced == stamp.digestOfShed(id)
                || (Envelope.isTagged(request, 0, request.capacity())
                        && sequenced == stamp.digestOfShedTagged(id, request));
    }

    /** The two seconds start afresh when the client resumes reading. */
    private boolean isLate(Pending request, long timeNanos) {
        long startNanos = Math.max(request.sentNanos, readingSinceNanos);
        boolean flooding = request.cancel && rateLimitedNanos >= request.sentNanos - TwoSeconds.NANOS;
        return !flooding && timeNanos > TwoSeconds.end(startNanos, trial.evidence.outages());
    }
}
