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

    /** A gateway that is only slow to work off a hiccup is given this long. */
    private static final long TOO_SLOW_NANOS = MILLISECONDS.toNanos(1_000);
    /** After an outage each gateway works off a backlog at its own pace, and moving clients would add logins to it. */
    private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(5_000);

    private final PeerGateways peers;
    private final Intake intake;
    private final Convoy convoy;

    private boolean works;
    private boolean upToDate;
    private boolean cutOff;
    private long nowNanos;
    private long awakeSinceNanos;
    private long workedNanos;
    private long slowNanos;
    private long blamelessNanos;
    private long abreastNanos;
    private long keptUpNanos;
    private long outageNanos;
    private long outageVenueNanos;
    private long lagNanos;

    Health(PeerGateways peers, Intake intake, long nowNanos) {
        this.peers = peers;
        this.intake = intake;
        convoy = new Convoy(peers);
        this.nowNanos = nowNanos;
        awakeSinceNanos = workedNanos = slowNanos = blamelessNanos = abreastNanos = keptUpNanos = nowNanos;
        outageNanos = nowNanos - RECOVERY_NANOS;
    }

    /** @param progress null while the replica has nothing to offer */
    void review(long reviewNanos, VenueFeed.Progress progress, int sessions) {
        if (reviewNanos - nowNanos > STALLED_NANOS) {
            // What this thread knows is as old as its own absence.
            awakeSinceNanos = slowNanos = blamelessNanos = abreastNanos = keptUpNanos = reviewNanos;
        }
        nowNanos = reviewNanos;
        works = progress != null && nowNanos - progress.localNanos() < STALLED_NANOS && intake.flowing(nowNanos);
        upToDate = works && !peers.anyIsBeyond(progress.venueNanos() + STALLED_NANOS);
        if (works) {
            workedNanos = nowNanos;
        }
        if (!works
                || intake.roundTripNanos(nowNanos) > STALLED_NANOS
                || intake.admission().lacksRoom()) {
            slowNanos = nowNanos;
        }
        int prompt = peers.count(Condition.PROMPT, nowNanos);
        int slow = peers.count(Condition.SLOW, nowNanos);
        if (works || prompt + slow == 0) {
            blamelessNanos = nowNanos;
        }
        if (venueUnavailable() && prompt + slow == 0) {
            outageNanos = nowNanos;
            outageVenueNanos = intake.venueNanos();
        }
        compareWithPeers(progress);
        // Once sent away, clients stay away, however slow their arrival makes the others.
        cutOff =
                isAlone() || nowNanos - blamelessNanos > (cutOff || prompt > slow ? OWN_TROUBLE_NANOS : HOPELESS_NANOS);
        convoy.review(nowNanos, works ? progress : null, sessions > 0 && !cutOff && !farBehind(), isRecovering());
        boolean hasSlack = works && progress.hasSlack() && intake.roundTripNanos(nowNanos) <= STALLED_NANOS;
        peers.poll(
                nowNanos, condition(), works ? progress.venueNanos() : 0, hasSlack, sessions, convoy.ownPlaceNanos());
    }

    private void compareWithPeers(VenueFeed.Progress progress) {
        boolean recovering = isRecovering();
        if (recovering || !works || !peers.mostArePromptBeyond(progress.venueNanos() + FAR_BEHIND_NANOS, nowNanos)) {
            abreastNanos = nowNanos;
        }
        // Sessions that are held back fall further behind every second, although the round trip stays the same.
        long tolerableNanos = intake.admission().heldSessions() > 0 ? STALLED_NANOS : FAR_BEHIND_NANOS;
        if (recovering
                || intake.roundTripNanos(nowNanos) <= tolerableNanos
                || !peers.mostArePromptBeyond(0, nowNanos)) {
            keptUpNanos = nowNanos;
        }
        lagNanos = works ? peers.lagNanos(progress.venueNanos(), nowNanos) : 0;
    }

    private boolean isRecovering() {
        return nowNanos - outageNanos < RECOVERY_NANOS;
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

    /** How far its replica is behind those of the other gateways. */
    long lagNanos() {
        return lagNanos;
    }

    /** The venue time at which an outage has just ended, or 0 if none has. */
    long outageEndNanos() {
        return isRecovering() ? outageVenueNanos : 0;
    }

    Convoy convoy() {
        return convoy;
    }

    boolean cutOff() {
        return cutOff;
    }

    /** Most other gateways are well ahead of it or much quicker, and have room. */
    boolean farBehind() {
        return nowNanos - abreastNanos > OWN_TROUBLE_NANOS
                || nowNanos - keptUpNanos > TOO_SLOW_NANOS
                || convoy.droppedOut();
    }

    boolean venueUnavailable() {
        return nowNanos - workedNanos > UNAVAILABLE_NANOS;
    }
}
