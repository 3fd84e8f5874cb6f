package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.OrderEntry;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The desk's way into the sequence, and the rule for who may use it. A request is <em>in flight</em> until its outcome
 * has come back through this gateway's own replica, so limiting those bounds every queue on the way, ours included.
 */
final class Intake {
    private static final int MAX_IN_FLIGHT_PER_SESSION = 4_096;
    /** Every session may have this many, so one that waits for its outcomes is never held back by the others. */
    private static final int ALLOWANCE = 2;
    /** What all sessions together may have beyond their allowances, before those that want more must share. */
    private static final int POOL = 8_192;

    /** A write for every request would cost the leader more than the requests do. */
    private static final long SEND_INTERVAL_NANOS = MICROSECONDS.toNanos(200);

    private static final long UPKEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long STUCK_NANOS = MILLISECONDS.toNanos(400);

    private final Ingress ingress;
    private final OutcomeTimer timer;
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final LoginEncoder login = new LoginEncoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    private long venueNanos;
    private long requests;
    private int inFlight;
    private int borrowed;
    private int borrowers;
    private double activity;
    private long sampledRequest;
    private long sampledNanos;
    private boolean answered;
    private boolean unsent;
    private long sentNanos;
    private long polledNanos;
    private long movedNanos;

    Intake(Ingress ingress, OutcomeTimer timer, long nowNanos) {
        this.timer = timer;
        this.ingress = ingress;
        sentNanos = polledNanos = movedNanos = sampledNanos = nowNanos;
    }

    OutcomeTimer timer() {
        return timer;
    }

    long venueNanos() {
        return venueNanos;
    }

    void setVenueNanos(long estimate) {
        venueNanos = estimate;
    }

    void request(int sessionId, int epoch, DirectBuffer request, int offset, int length) {
        long clientOrderId = Envelope.requestId(request, offset);
        if (Envelope.lacksDeadline(request, offset, length)) {
            scratch.putBytes(0, request, offset, length);
            Envelope.setDeadline(scratch, 0, venueNanos + OrderEntry.ORDER_LIFETIME_NANOS);
            ingress.request(sessionId, epoch, clientOrderId, scratch, 0, length);
        } else {
            ingress.request(sessionId, epoch, clientOrderId, request, offset, length);
        }
        unsent = true;
        requests++;
    }

    void onOutcome() {
        answered = true;
    }

    /** One session's count of requests in flight has changed. */
    void recount(int before, int after) {
        inFlight += after - before;
        borrowed += Math.max(after, ALLOWANCE) - Math.max(before, ALLOWANCE);
        borrowers += (after > ALLOWANCE ? 1 : 0) - (before > ALLOWANCE ? 1 : 0);
    }

    void login(int sessionId, int replacedEpoch, int gatewayId, int incarnation, long token) {
        login.wrapAndApplyHeader(scratch, 0, header)
                .gatewayId((short) gatewayId)
                .gatewayIncarnation(incarnation)
                .token(token);
        ingress.login(sessionId, replacedEpoch, scratch, 0, Envelope.HEADER_BYTES + login.encodedLength());
        unsent = true;
    }

    void logout(int sessionId, int epoch) {
        ingress.logout(sessionId, epoch);
        unsent = true;
    }

    /** One session's count of recent requests has changed. */
    void addActivity(double change) {
        activity += change;
    }

    /**
     * How many requests one session may have in flight just now. Equal shares alone would all but stop a market maker
     * whenever thousands of small sessions are each a few requests behind.
     */
    int share(double sessionActivity) {
        if (borrowed < POOL) {
            return MAX_IN_FLIGHT_PER_SESSION;
        }
        int proportional = (int) (POOL * sessionActivity / Math.max(1, activity));
        return Math.min(MAX_IN_FLIGHT_PER_SESSION, ALLOWANCE + Math.max(POOL / borrowers, proportional));
    }

    void poll(long nowNanos) {
        if (requests - inFlight >= sampledRequest) {
            sampledRequest = requests;
            sampledNanos = nowNanos;
        }
        if (answered || inFlight == 0 || allCommitted()) {
            answered = false;
            movedNanos = nowNanos;
        }
        if (unsent ? nanosUntilSend(nowNanos) <= 0 : nowNanos - polledNanos >= UPKEEP_INTERVAL_NANOS) {
            sentNanos = unsent ? nowNanos : sentNanos;
            polledNanos = nowNanos;
            unsent = false;
            ingress.poll(nowNanos);
        }
    }

    long nanosUntilSend(long nowNanos) {
        return unsent ? sentNanos + SEND_INTERVAL_NANOS - nowNanos : Long.MAX_VALUE;
    }

    /** How long one request, picked whenever the last was answered, has waited so far. */
    long sampledWaitNanos(long nowNanos) {
        return nowNanos - sampledNanos;
    }

    boolean hearsLeader() {
        return ingress.available();
    }

    /** Whether what goes in is being sequenced, however long its outcome then takes. */
    boolean flowing(long nowNanos) {
        return nowNanos - movedNanos < STUCK_NANOS && hearsLeader();
    }

    boolean allCommitted() {
        return ingress.pendingBytes() == 0;
    }

    int inFlight() {
        return inFlight;
    }

    long requests() {
        return requests;
    }

    void close() {
        ingress.close();
    }
}
