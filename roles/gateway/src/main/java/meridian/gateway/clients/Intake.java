package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.gateway.venue.VenueFeed;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.OrderEntry;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The desk's way into the sequence, and how long the way there and back is taking. */
final class Intake {
    /** A write for every request would cost the leader more than the requests do. */
    private static final long SEND_INTERVAL_NANOS = MICROSECONDS.toNanos(300);

    private static final long UPKEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long STUCK_NANOS = MILLISECONDS.toNanos(400);

    private final Ingress ingress;
    private final OutcomeTimer timer;
    private final Pool pool;
    private final Admission admission;
    private final Outrun outrun = new Outrun();
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final LoginEncoder login = new LoginEncoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    private long venueNanos;
    private long requests;
    private long answeredBefore;
    private long certifiedBefore;
    private long sampledRequest;
    private long sampledNanos;
    private long roundTripNanos;
    private boolean answered;
    private boolean unsent;
    private long sentNanos;
    private long polledNanos;
    private long movedNanos;

    Intake(Ingress ingress, OutcomeTimer timer, long nowNanos) {
        this.timer = timer;
        this.ingress = ingress;
        pool = new Pool(nowNanos);
        admission = new Admission(pool);
        sentNanos = polledNanos = movedNanos = sampledNanos = nowNanos;
    }

    OutcomeTimer timer() {
        return timer;
    }

    Admission admission() {
        return admission;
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

    void poll(long nowNanos) {
        int inFlight = admission.inFlight();
        if (requests - inFlight >= sampledRequest) {
            roundTripNanos = nowNanos - sampledNanos;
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

    /** Fits what may be in flight to the pace of this gateway, or of a slower one that it is waiting for. */
    void keepPace(long nowNanos, VenueFeed.Progress progress, Health health, int sessions) {
        long answeredSoFar = admission.answered();
        long rearNanos = health.convoy().rearNanos(nowNanos);
        admission.setOutageEnd(health.outageEndNanos());
        admission.setOutrun(outrun.count(progress.venueNanos(), answeredSoFar, rearNanos));
        if (rearNanos == Convoy.NOBODY) {
            pool.reviewAlone(nowNanos, answeredSoFar - answeredBefore, roundTripNanos(nowNanos), health.lagNanos());
        } else {
            double fairPart =
                    (progress.certified() - certifiedBefore) * health.convoy().share(sessions, nowNanos);
            pool.reviewInConvoy(nowNanos, fairPart, roundTripNanos(nowNanos), rearNanos - progress.venueNanos());
        }
        answeredBefore = answeredSoFar;
        certifiedBefore = progress.certified();
    }

    long nanosUntilSend(long nowNanos) {
        return unsent ? sentNanos + SEND_INTERVAL_NANOS - nowNanos : Long.MAX_VALUE;
    }

    /** What the last sampled request took, or what the next has waited so far if that is longer. */
    long roundTripNanos(long nowNanos) {
        return Math.max(roundTripNanos, nowNanos - sampledNanos);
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

    long requests() {
        return requests;
    }

    void close() {
        ingress.close();
    }
}
