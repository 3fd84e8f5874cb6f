package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.gateway.venue.VenueFeed;

/**
 * Whether this gateway can give outcomes, and if not, whether that is its own trouble. If it is, clients are sent away.
 * If it is everybody's, as in an election or an overload, they are kept: moving would only add their logins to the load,
 * and cancel some of their orders.
 */
final class Health {
    /** The leader ticks every 100 ms. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(350);

    private static final long FAR_BEHIND_NANOS = MILLISECONDS.toNanos(700);
    /** Gateways do not all recover from an election in the same instant. */
    private static final long OWN_TROUBLE_NANOS = MILLISECONDS.toNanos(500);
    /** An election is over before clients are told of it. */
    private static final long UNAVAILABLE_NANOS = MILLISECONDS.toNanos(700);

    private final PeerGateways peers;
    private final Intake intake;

    private boolean works;
    private long nowNanos;
    private long workedNanos;
    private long blamelessNanos;
    private long abreastNanos;

    Health(PeerGateways peers, Intake intake, long nowNanos) {
        this.peers = peers;
        this.intake = intake;
        this.nowNanos = nowNanos;
        workedNanos = blamelessNanos = abreastNanos = nowNanos;
    }

    /** @param progress null while the replica has nothing to offer */
    void review(long reviewNanos, VenueFeed.Progress progress) {
        if (reviewNanos - nowNanos > STALLED_NANOS) {
            blamelessNanos = abreastNanos = reviewNanos; // What this thread knows is as old as its own absence.
        }
        nowNanos = reviewNanos;
        works = progress != null && nowNanos - progress.localNanos() < STALLED_NANOS && intake.flowing(nowNanos);
        if (works) {
            workedNanos = nowNanos;
        }
        if (works || !peers.othersMayWork(nowNanos)) {
            blamelessNanos = nowNanos;
        }
        if (!works || !peers.mostAreBeyond(progress.venueNanos() + FAR_BEHIND_NANOS, nowNanos)) {
            abreastNanos = nowNanos;
        }
        peers.poll(nowNanos, works, works ? progress.venueNanos() : 0);
    }

    boolean works() {
        return works;
    }

    boolean cutOff() {
        return nowNanos - blamelessNanos > OWN_TROUBLE_NANOS;
    }

    /** It works, but most other gateways are well ahead of it. */
    boolean farBehind() {
        return nowNanos - abreastNanos > OWN_TROUBLE_NANOS;
    }

    boolean venueUnavailable() {
        return nowNanos - workedNanos > UNAVAILABLE_NANOS;
    }
}
