package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.delivery.ReplicaPair;

/**
 * Whether this desk can give outcomes, and if not, whether that is its own trouble. If it is, clients are sent away. If it is
 * everybody's, as in an election or an overload, they are kept: moving would only add their logins to the load, and cancel some
 * of their orders. The replicas are enough to tell which, since they answer pings and report progress in any case.
 */
final class Health {
    /** The leader ticks every 100 ms. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(350);

    /** Desks do not all recover from an election in the same instant. */
    private static final long OWN_TROUBLE_NANOS = MILLISECONDS.toNanos(500);

    /** An election is over before clients are told of it. */
    private static final long UNAVAILABLE_NANOS = MILLISECONDS.toNanos(700);

    /** Credits keep a link's queue short, so a link that is too narrow shows as requests waiting and pings only this late. */
    private static final long NARROW_LINK_NANOS = MILLISECONDS.toNanos(25);

    /** A ping waits for this many of the desk's own cycles, which are long when it is busy. */
    private static final int CYCLES_PER_PING = 4;

    private final ReplicaPair replicas;
    private final Intake intake;

    private boolean works;
    private long nowNanos;
    private long longCycleNanos;
    private long workedNanos;
    private long slowNanos;
    private long reachedReplicaNanos;
    private long reachedSequenceNanos;
    private long linkSufficedNanos;

    Health(ReplicaPair replicas, Intake intake, long nowNanos) {
        this.replicas = replicas;
        this.intake = intake;
        this.nowNanos = workedNanos = nowNanos;
        startAfresh();
    }

    void review(long reviewNanos) {
        long cycleNanos = reviewNanos - nowNanos;
        nowNanos = reviewNanos;
        longCycleNanos = Math.max(cycleNanos, longCycleNanos - cycleNanos / 8);
        if (cycleNanos > STALLED_NANOS) {
            startAfresh(); // What this thread knows is as old as its own absence.
        }
        boolean sequenceMoves = replicas.stalledNanos(nowNanos) < STALLED_NANOS;
        boolean flowing = intake.flowing(nowNanos);
        long crowdedNanos = intake.turns().crowdedNanos(nowNanos);
        long pingNanos = replicas.roundTripNanos(nowNanos);

        works = sequenceMoves && flowing;
        workedNanos = works ? nowNanos : workedNanos;
        if (!works || Math.max(crowdedNanos, intake.turns().roundTripNanos(nowNanos)) > STALLED_NANOS) {
            slowNanos = nowNanos;
        }
        if (pingNanos < STALLED_NANOS + CYCLES_PER_PING * longCycleNanos || !replicas.hasStarted()) {
            reachedReplicaNanos = nowNanos;
        }
        if (flowing || !sequenceMoves) {
            reachedSequenceNanos = nowNanos;
        }
        if (!works
                || crowdedNanos < STALLED_NANOS
                || pingNanos < NARROW_LINK_NANOS + CYCLES_PER_PING * longCycleNanos) {
            linkSufficedNanos = nowNanos;
        }
    }

    private void startAfresh() {
        slowNanos = reachedReplicaNanos = reachedSequenceNanos = linkSufficedNanos = nowNanos;
        longCycleNanos = 0;
    }

    boolean works() {
        return works;
    }

    /** It has lately been quick to give outcomes, so it has room for another's clients. */
    boolean isPrompt() {
        return works && nowNanos - slowNanos > OWN_TROUBLE_NANOS;
    }

    /** It cannot reach any replica, or the sequence moves and takes nothing from here. */
    boolean cutOff() {
        return Math.max(nowNanos - reachedReplicaNanos, nowNanos - reachedSequenceNanos) > OWN_TROUBLE_NANOS;
    }

    /** Its link cannot carry its clients' traffic, so some of them should go elsewhere. */
    boolean hasSlowLink() {
        return nowNanos - linkSufficedNanos > OWN_TROUBLE_NANOS;
    }

    boolean venueUnavailable() {
        return nowNanos - workedNanos > UNAVAILABLE_NANOS;
    }
}
