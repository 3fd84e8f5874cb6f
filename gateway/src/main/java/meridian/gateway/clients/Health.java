package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.gateway.venue.VenueFeed;

/**
 * Whether this gateway can give outcomes, and if not, whether that is its own trouble. If it is, clients are sent away.
 * If it is everybody's, as in an election or an overload, they are kept: moving would only add their logins to the load,
 * and cancel some of their orders.
 */
final class Health {
    /** How a gateway is doing. The order is that of the wire. */
    enum Condition {
        STALLED,
        /** It gives outcomes, but has lately been slow to, so it has no room for another's clients. */
        SLOW,
        PROMPT
    }

    /** The leader ticks every 100 ms. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(350);

    private static final long FAR_BEHIND_NANOS = MILLISECONDS.toNanos(700);
    /** Gateways do not all recover from an election in the same instant. */
    private static final long OWN_TROUBLE_NANOS = MILLISECONDS.toNanos(500);
    /** After this long without an outcome, even a slow gateway is a better place. */
    private static final long HOPELESS_NANOS = MILLISECONDS.toNanos(1_000);
    /** An election is over before clients are told of it. */
    private static final long UNAVAILABLE_NANOS = MILLISECONDS.toNanos(700);

    private final PeerGateways peers;
    private final Intake intake;

    private boolean works;
    private boolean upToDate;
    private boolean cutOff;
    private long nowNanos;
    private long awakeSinceNanos;
    private long workedNanos;
    private long slowNanos;
    private long blamelessNanos;
    private long abreastNanos;

    Health(PeerGateways peers, Intake intake, long nowNanos) {
        this.peers = peers;
        this.intake = intake;
        this.nowNanos = nowNanos;
        awakeSinceNanos = workedNanos = slowNanos = blamelessNanos = abreastNanos = nowNanos;
    }

    /** @param progress null while the replica has nothing to offer */
    void review(long reviewNanos, VenueFeed.Progress progress) {
        if (reviewNanos - nowNanos > STALLED_NANOS) {
            // What this thread knows is as old as its own absence.
            awakeSinceNanos = slowNanos = blamelessNanos = abreastNanos = reviewNanos;
        }
        nowNanos = reviewNanos;
        works = progress != null && nowNanos - progress.localNanos() < STALLED_NANOS && intake.flowing(nowNanos);
        upToDate = works && !peers.anyIsBeyond(progress.venueNanos() + STALLED_NANOS);
        if (works) {
            workedNanos = nowNanos;
        }
        if (!works || intake.sampledWaitNanos(nowNanos) > STALLED_NANOS) {
            slowNanos = nowNanos;
        }
        int prompt = peers.count(Condition.PROMPT, nowNanos);
        int slow = peers.count(Condition.SLOW, nowNanos);
        if (works || prompt + slow == 0) {
            blamelessNanos = nowNanos;
        }
        if (!works || !peers.mostArePromptBeyond(progress.venueNanos() + FAR_BEHIND_NANOS, nowNanos)) {
            abreastNanos = nowNanos;
        }
        // Once sent away, clients stay away, however slow their arrival makes the others.
        cutOff =
                isAlone() || nowNanos - blamelessNanos > (cutOff || prompt > slow ? OWN_TROUBLE_NANOS : HOPELESS_NANOS);
        peers.poll(nowNanos, condition(), works ? progress.venueNanos() : 0);
    }

    /** Gateways that are merely busy fall silent too, so their silence counts only together with the leader's. */
    private boolean isAlone() {
        return !intake.hearsLeader()
                && peers.mostAreOutOfReach(nowNanos)
                && nowNanos - awakeSinceNanos > OWN_TROUBLE_NANOS;
    }

    Condition condition() {
        return !works
                ? Condition.STALLED
                : nowNanos - slowNanos > OWN_TROUBLE_NANOS ? Condition.PROMPT : Condition.SLOW;
    }

    boolean works() {
        return works;
    }

    /** It works, and no other gateway is known to have seen much more. */
    boolean upToDate() {
        return upToDate;
    }

    boolean cutOff() {
        return cutOff;
    }

    /** It works, but most other gateways are well ahead of it, and have room. */
    boolean farBehind() {
        return nowNanos - abreastNanos > OWN_TROUBLE_NANOS;
    }

    boolean venueUnavailable() {
        return nowNanos - workedNanos > UNAVAILABLE_NANOS;
    }
}
