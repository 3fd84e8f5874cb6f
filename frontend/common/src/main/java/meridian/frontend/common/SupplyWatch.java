package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.delivery.Asker;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import org.agrona.DirectBuffer;

/** Tells whether a thread's replicas keep it up to date, or its clients would do better at another front end. */
final class SupplyWatch implements Asker {
    /** Longer than an election, after which every front end is current again and moving would have gained nothing. */
    private static final long MAX_STALLED_NANOS = MILLISECONDS.toNanos(1500);

    /** On a slow link output still trickles in, ever later. This leaves a client a second to catch up elsewhere. */
    private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(750);

    /** Much longer: a rush puts all replicas behind at once, and clients that move then only add replays to it. */
    private static final long MAX_BEHIND_NANOS = SECONDS.toNanos(10);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Even the refusal of a login says whether the replica is close behind the sequence. */
    private static final DirectBuffer PROBE = new LoginClaim(0, "").encode();

    private final ReplicaPair replicas;
    private boolean probing;
    private long probedAtNanos;
    private long currentAtNanos;
    private long cycleAtNanos;
    private long heldUpAtNanos;

    SupplyWatch(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        probedAtNanos = nowNanos - PROBE_INTERVAL_NANOS;
        currentAtNanos = heldUpAtNanos = nowNanos - MAX_BEHIND_NANOS;
        cycleAtNanos = nowNanos;
    }

    /** Why clients should go elsewhere, or null if they should not. */
    String trouble(long nowNanos) {
        if (!probing && replicas.hasStarted() && nowNanos - probedAtNanos >= PROBE_INTERVAL_NANOS) {
            probing = true;
            probedAtNanos = nowNanos;
            replicas.ask(Question.LOGIN, PROBE, this);
        }
        heldUpAtNanos = nowNanos - cycleAtNanos > MAX_ROUND_TRIP_NANOS / 3 ? nowNanos : heldUpAtNanos;
        cycleAtNanos = nowNanos;
        if (replicas.stalledNanos(nowNanos) > MAX_STALLED_NANOS) {
            return "no output is coming";
        }
        if (hasSlowLinks(nowNanos)) {
            return "the links to its replicas are slow";
        }
        return nowNanos - currentAtNanos < MAX_BEHIND_NANOS ? null : "its replicas are behind";
    }

    /** A round trip during which this thread was itself held up says nothing about a link. With no link at all, output soon stalls. */
    private boolean hasSlowLinks(long nowNanos) {
        long roundTripNanos = replicas.roundTripNanos(nowNanos);
        return roundTripNanos != Long.MAX_VALUE
                && Math.min(roundTripNanos, nowNanos - heldUpAtNanos) > MAX_ROUND_TRIP_NANOS;
    }

    @Override
    public void onAnswer(DirectBuffer answer, int offset, int length) {
        probing = false;
        if (LoginVerdict.decode(answer, offset).current()) {
            currentAtNanos = probedAtNanos;
        }
    }
}
