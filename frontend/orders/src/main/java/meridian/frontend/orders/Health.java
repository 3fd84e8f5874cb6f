package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashSet;
import java.util.Set;
import meridian.delivery.ReplicaPair;
import meridian.platform.NodeConfig;

/**
 * How well this desk gives outcomes. It cannot tell from that whether any trouble is its own or everybody's, and does not try:
 * {@link OtherFrontEnds} asks.
 */
final class Health {
    /** The leader ticks every 100 ms. */
    private static final long STALLED_NANOS = MILLISECONDS.toNanos(350);

    /** An election is over in less than this, and a client that leaves now is still answered within 2 s. */
    static final long TROUBLE_NANOS = MILLISECONDS.toNanos(700);

    private static final long DOWN_NANOS = MILLISECONDS.toNanos(1_000);

    /** Clients that can be told to ask the others have left by then, and the rest can still be answered within 2 s. */
    private static final long MAROONED_NANOS = MILLISECONDS.toNanos(1_500);

    /** Desks do not all recover from an election in the same instant, and the first must not take the others' clients. */
    private static final long SETTLED_NANOS = MILLISECONDS.toNanos(400);

    private static final long LASTING_NANOS = MILLISECONDS.toNanos(500);

    /** It is known at once that the link to a leader has closed, so that has already lasted about as long as a stall. */
    private static final long UNHEARD_NANOS = MILLISECONDS.toNanos(200);

    /** An outage is forgotten as soon as a long election is. */
    private static final long LONGEST_REMEMBERED_NANOS = MILLISECONDS.toNanos(1_000);

    /** The window keeps a link's queue short, so a link that is too narrow shows as requests waiting and pings only this late. */
    private static final long NARROW_LINK_NANOS = MILLISECONDS.toNanos(25);

    /** A ping waits for this many of the desk's own cycles, which are long when it is busy. */
    static final int CYCLES_PER_PING = 4;

    /** A lag or a distance that grows by no more than one part in so many of the time is taken to be the normal one. */
    private static final int DRIFT = 50;

    private final ReplicaPair replicas;
    private final Intake intake;

    private boolean works;
    private long nowNanos;
    private long wokeNanos;
    private long longCycleNanos;
    private long delayNanos;
    private long recentDelayNanos;
    private long pingNanos;
    private long usualPingNanos;
    private long leastOffsetNanos = Long.MAX_VALUE / 2;

    // When each of these was last so.
    private long workedNanos;
    private long flowedNanos;
    private long stuckNanos;
    private long slowNanos;
    private long heardTwoReplicasNanos;
    private long committedNanos;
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
        long stalledNanos = replicas.stalledNanos(nowNanos);
        boolean flowing = intake.flowing(nowNanos);
        works = stalledNanos < STALLED_NANOS && flowing;
        workedNanos = works ? nowNanos : workedNanos;
        heardTwoReplicasNanos = works || hearsTwoReplicas() ? nowNanos : heardTwoReplicasNanos;
        committedNanos = intake.hearsLeader() && intake.allCommitted() ? nowNanos : committedNanos;
        flowedNanos = flowing ? nowNanos : flowedNanos;
        long stoppedNanos = Math.max(stalledNanos, flowing ? 0 : nowNanos - flowedNanos + UNHEARD_NANOS);
        stuckNanos = stoppedNanos > TROUBLE_NANOS ? nowNanos : stuckNanos;

        pingNanos = replicas.roundTripNanos(nowNanos);
        long tookNanos = Math.max(
                Math.max(stoppedNanos, intake.admission().window().roundTripNanos(nowNanos)),
                // Without any link there is no ping, and the stall says for how long.
                pingNanos == Long.MAX_VALUE ? 0 : pingNanos);
        delayNanos = Math.min(tookNanos, nowNanos - wokeNanos);
        long offeredNanos = Math.max(tookNanos, idleLagNanos(cycleNanos));
        recentDelayNanos = Math.max(offeredNanos, Math.min(LONGEST_REMEMBERED_NANOS, recentDelayNanos - cycleNanos));

        long crowdedNanos = intake.admission().crowdedNanos(nowNanos);
        if (!works || Math.max(crowdedNanos, offeredNanos) > STALLED_NANOS) {
            slowNanos = nowNanos;
        }
        reviewLink(crowdedNanos, cycleNanos);
    }

    /** A desk without requests has no round trip to show that the replicas are behind, and would look better than any other. */
    private long idleLagNanos(long cycleNanos) {
        if (replicas.venueNanos() == 0) {
            return 0;
        }
        long offsetNanos = nowNanos - replicas.venueNanos();
        leastOffsetNanos = Math.min(offsetNanos, leastOffsetNanos + cycleNanos / DRIFT);
        if (intake.hasJustAnswered() && intake.admission().window().roundTripNanos(nowNanos) < STALLED_NANOS / 2) {
            // Quick outcomes show that there is no lag, whatever has become of either clock.
            leastOffsetNanos = Math.max(leastOffsetNanos, offsetNanos - STALLED_NANOS / 2);
        }
        return offsetNanos - leastOffsetNanos;
    }

    /** The usual ping is the link's length, which is no sign that it is narrow. It may grow only while nothing waits. */
    private void reviewLink(long crowdedNanos, long cycleNanos) {
        long stepNanos = cycleNanos / DRIFT;
        usualPingNanos = Math.max(
                usualPingNanos - stepNanos,
                Math.min(usualPingNanos + (works && crowdedNanos == 0 ? stepNanos : 0), pingNanos));
        long lengthNanos = Math.max(usualPingNanos, intake.admission().window().distanceNanos());
        if (!works || crowdedNanos < STALLED_NANOS || pingNanos - lengthNanos < NARROW_LINK_NANOS + ownWorkNanos()) {
            linkSufficedNanos = nowNanos;
        }
    }

    private long ownWorkNanos() {
        return CYCLES_PER_PING * longCycleNanos;
    }

    private void startAfresh() {
        wokeNanos = flowedNanos =
                stuckNanos = slowNanos = heardTwoReplicasNanos = committedNanos = linkSufficedNanos = nowNanos;
        longCycleNanos = 0;
    }

    boolean works() {
        return works;
    }

    /** It has lately been quick to give outcomes, so it has room for another's clients. */
    boolean isPrompt() {
        return works
                && nowNanos - slowNanos > LASTING_NANOS
                && !intake.admission().clientsHoldBack(nowNanos);
    }

    /** However slow its outcomes are, it has time for its heartbeats. So the venue's trouble does not explain another desk's silence. */
    boolean isAwake() {
        return works && ownWorkNanos() < STALLED_NANOS && nowNanos - wokeNanos > DOWN_NANOS;
    }

    /** What scouts are told: about how long outcomes have lately taken, or 0 if there have been none to rely on. */
    long offeredMillis() {
        if (!works || nowNanos - stuckNanos <= SETTLED_NANOS) {
            return 0;
        }
        long turnNanos = Math.min(intake.admission().crowdedNanos(nowNanos), LASTING_NANOS);
        return 1 + NANOSECONDS.toMillis(Math.max(recentDelayNanos, turnNanos));
    }

    /** How long an outcome takes here just now, at the least. */
    long delayNanos() {
        return delayNanos;
    }

    /** Others are asked early, so that their answers are there when they are needed. */
    boolean hasDoubts() {
        return !works || delayNanos > STALLED_NANOS || nowNanos != linkSufficedNanos;
    }

    /** Its clients would be better off at a front end that is prompt. */
    boolean isInTrouble() {
        return delayNanos > TROUBLE_NANOS + (works ? ownWorkNanos() : 0);
    }

    /** Even a front end that is not prompt is better. With all replicas slow, a shorter stall at one desk can be chance. */
    boolean isDown() {
        return !works && delayNanos > DOWN_NANOS;
    }

    /** Its link cannot carry its clients' traffic. */
    boolean hasSlowLink() {
        return nowNanos - linkSufficedNanos > LASTING_NANOS;
    }

    /** Neither a sequencer nor a replica. */
    boolean hearsNobody() {
        return !intake.hearsLeader() && pingNanos > TROUBLE_NANOS;
    }

    /**
     * It has been down for longer than any election, and hears at most one replica, which may be on its own machine. So may a sequencer
     * that still takes itself for the leader, but that one commits nothing.
     */
    boolean hearsOnlyItsOwnMachine() {
        return delayNanos > MAROONED_NANOS
                && nowNanos - heardTwoReplicasNanos > TROUBLE_NANOS
                && nowNanos - committedNanos > TROUBLE_NANOS;
    }

    private boolean hearsTwoReplicas() {
        Set<NodeConfig> heard = new HashSet<>();
        replicas.forEachPrompt(nowNanos, STALLED_NANOS, heard::add);
        return heard.size() > 1;
    }

    boolean venueUnavailable() {
        return nowNanos - workedNanos > TROUBLE_NANOS;
    }
}
