package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import meridian.delivery.Asker;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import meridian.platform.NodeConfig;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Tells whether a thread's replicas keep it up to date, and if not, whether any other front end could be better off. */
final class SupplyWatch implements Asker {
    /** Longer than an election, after which every front end is current again and moving would have gained nothing. */
    private static final long MAX_STALLED_NANOS = MILLISECONDS.toNanos(1500);

    /** On a slow link output still trickles in, ever later. This leaves a client a second to catch up elsewhere. */
    private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(750);

    /** Much longer: a rush puts all replicas behind at once, and clients that move then only add replays to it. */
    private static final long MAX_BEHIND_NANOS = SECONDS.toNanos(10);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final long PROMPT_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(250);

    /** Links that fail stop counting before the output has stalled for long enough to matter. */
    private static final long PROMPT_FOR_NANOS = SECONDS.toNanos(1);

    /** Even the refusal of a login says whether the replica is close behind the sequence. */
    private static final DirectBuffer PROBE = new LoginClaim(0, "").encode();

    /** Venue time may leave out an outage, so how it stands to this thread's clock is remembered for only one or two of these. */
    private static final long OFFSET_PERIOD_NANOS = MAX_BEHIND_NANOS + SECONDS.toNanos(1);

    /** The promptest output may itself be late: a replica is current within half a second of its relay, and then there is the link. */
    private static final long UNSEEN_LAG_NANOS = MILLISECONDS.toNanos(500) + MAX_ROUND_TRIP_NANOS;

    private final ReplicaPair replicas;
    private final int majority;

    /** While the output stalls the pair tries one replica after another, so in time this hears of all. */
    private final Long2LongHashMap promptAtNanos = new Long2LongHashMap(Long.MIN_VALUE);

    private final Consumer<NodeConfig> notePrompt = replica -> promptAtNanos.put(replica.id(), this.cycleAtNanos);
    private boolean probing;
    private long probedAtNanos;
    private long currentAtNanos;
    private long cycleAtNanos;
    private long heldUpAtNanos;
    private long periodAtNanos;

    // Venue time less this thread's, when the output was at its promptest.
    private long offsetNanos = Long.MIN_VALUE;
    private long earlierOffsetNanos = Long.MIN_VALUE;

    SupplyWatch(ReplicaPair replicas, int replicasInAll, long nowNanos) {
        majority = replicasInAll / 2 + 1;
        this.replicas = replicas;
        probedAtNanos = nowNanos - PROBE_INTERVAL_NANOS;
        currentAtNanos = heldUpAtNanos = nowNanos - MAX_BEHIND_NANOS;
        cycleAtNanos = periodAtNanos = nowNanos;
    }

    Supply judge(long nowNanos) {
        if (!probing && replicas.hasStarted() && nowNanos - probedAtNanos >= PROBE_INTERVAL_NANOS) {
            probing = true;
            probedAtNanos = nowNanos;
            replicas.ask(Question.LOGIN, PROBE, this);
        }
        heldUpAtNanos = nowNanos - cycleAtNanos > MAX_ROUND_TRIP_NANOS / 3 ? nowNanos : heldUpAtNanos;
        cycleAtNanos = nowNanos;
        noteOffset(nowNanos);
        replicas.forEachPrompt(nowNanos, PROMPT_ROUND_TRIP_NANOS, notePrompt);
        if (hasSlowLinks(nowNanos)) {
            return Supply.SLOW_LINKS;
        }
        if (replicas.stalledNanos(nowNanos) > MAX_STALLED_NANOS) {
            return hearsMost(nowNanos) ? Supply.STOPPED : Supply.CUT_OFF;
        }
        if (nowNanos - currentAtNanos < MAX_BEHIND_NANOS) {
            return Supply.PROMPT;
        }
        return hearsMost(nowNanos) ? Supply.BEHIND : Supply.CUT_OFF;
    }

    /** Half way to trouble that may be its own, so that the other front ends have been asked by then. */
    boolean hasDoubts(long nowNanos) {
        return replicas.roundTripNanos(nowNanos) > MAX_ROUND_TRIP_NANOS / 2
                || (replicas.stalledNanos(nowNanos) > MAX_STALLED_NANOS / 2 && !hearsMost(nowNanos));
    }

    /** Whether the output has come of all that was sequenced by that moment of this thread's clock. */
    boolean hasOutputAsOf(long thenNanos) {
        return replicas.venueNanos() - thenNanos - UNSEEN_LAG_NANOS >= Math.max(offsetNanos, earlierOffsetNanos);
    }

    private void noteOffset(long nowNanos) {
        if (nowNanos - periodAtNanos >= OFFSET_PERIOD_NANOS) {
            periodAtNanos = nowNanos;
            earlierOffsetNanos = offsetNanos;
            offsetNanos = Long.MIN_VALUE;
        }
        offsetNanos = Math.max(offsetNanos, replicas.venueNanos() - nowNanos);
    }

    private boolean hearsMost(long nowNanos) {
        int heard = 0;
        for (var times = promptAtNanos.values().iterator(); times.hasNext(); ) {
            heard += nowNanos - times.nextValue() < PROMPT_FOR_NANOS ? 1 : 0;
        }
        return heard >= majority;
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
