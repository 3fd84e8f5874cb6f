package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import meridian.delivery.Asker;
import meridian.delivery.Lag;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import meridian.platform.NodeConfig;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells whether a thread's replicas keep it up to date, and if not, whether any other front end could be better off. */
final class SupplyWatch {
    /** Longer than an election, after which every front end is current again and moving would have gained nothing. */
    private static final long MAX_STALLED_NANOS = MILLISECONDS.toNanos(1500);

    /** On a slow link output still trickles in, ever later. This leaves a client a second to catch up elsewhere. */
    private static final long MAX_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(750);

    /** Clients are told long before they are sent away. A rush puts all replicas behind at once, and clients that move then only add replays to it. */
    private static final long MAX_BEHIND_NANOS = SECONDS.toNanos(10);

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long PROBES_OVERLAP_NANOS = MILLISECONDS.toNanos(250);

    private static final long HURRIED_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private static final long PROMPT_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(250);

    /** Links that fail stop counting before the output has stalled for long enough to matter. */
    private static final long PROMPT_FOR_NANOS = SECONDS.toNanos(1);

    private static final DirectBuffer NO_BODY = new UnsafeBuffer(new byte[0]);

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
    private long upToDateAsOfNanos;

    /** The venue time of the output that had come when that was learned. */
    private long upToDateVenueNanos;

    /** The venue's clock shows this or more. */
    private long leastVenueNanos;

    SupplyWatch(ReplicaPair replicas, int replicasInAll, long nowNanos) {
        majority = replicasInAll / 2 + 1;
        this.replicas = replicas;
        probedAtNanos = nowNanos - PROBE_INTERVAL_NANOS;
        currentAtNanos = heldUpAtNanos = upToDateAsOfNanos = nowNanos - MAX_BEHIND_NANOS;
        cycleAtNanos = nowNanos;
    }

    /** @param hurried whether a client waits for {@link #hasOutputAsOf} */
    Supply judge(long nowNanos, boolean hurried) {
        long intervalNanos = hurried ? HURRIED_PROBE_INTERVAL_NANOS : PROBE_INTERVAL_NANOS;
        if (!probing && replicas.hasStarted() && nowNanos - probedAtNanos >= intervalNanos) {
            probing = true;
            probedAtNanos = nowNanos;
            replicas.askEach(Question.LAG, NO_BODY, new Probe());
        }
        heldUpAtNanos = nowNanos - cycleAtNanos > MAX_ROUND_TRIP_NANOS / 3 ? nowNanos : heldUpAtNanos;
        long lagNanos = nowNanos - upToDateAsOfNanos;
        leastVenueNanos = Math.max(
                replicas.venueNanos(),
                Math.min(leastVenueNanos + (nowNanos - cycleAtNanos), replicas.venueNanos() + lagNanos));
        cycleAtNanos = nowNanos;
        replicas.forEachPrompt(nowNanos, PROMPT_ROUND_TRIP_NANOS, notePrompt);
        if (hasSlowLinks(nowNanos)) {
            return Supply.SLOW_LINKS;
        }
        if (replicas.stalledNanos(nowNanos) > MAX_STALLED_NANOS) {
            return hearsMost(nowNanos) ? Supply.STOPPED : Supply.CUT_OFF;
        }
        if (nowNanos - currentAtNanos < MAX_BEHIND_NANOS) {
            return lagNanos < FrontEnd.LATE_NANOS ? Supply.PROMPT : Supply.BEHIND;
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
        return upToDateAsOfNanos - thenNanos >= 0;
    }

    /** Whoever has the output up to that venue time has all that was sequenced by this moment of this thread's clock. */
    long asOfNanos(long venueNanos) {
        return upToDateAsOfNanos - Math.max(0, upToDateVenueNanos - venueNanos);
    }

    /** Where {@link #asOfNanos} errs on the long side, this errs on the short one. */
    long leastAgeNanos(long venueNanos) {
        return leastVenueNanos - venueNanos;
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

    /** Both replicas hear it, since one may have the output and yet be unable to tell how old that is. */
    private final class Probe implements Asker {
        private final long askedAtNanos = probedAtNanos;

        /** Hurried probes overlap, or only the nearer replica would ever be heard. */
        @Override
        public boolean isWanted() {
            return probedAtNanos - askedAtNanos < PROBES_OVERLAP_NANOS;
        }

        @Override
        public void onAnswer(DirectBuffer answer, int offset, int length) {
            probing &= askedAtNanos != probedAtNanos;
            Lag lag = Lag.decode(answer, offset);
            if (askedAtNanos - lag.nanos() - upToDateAsOfNanos > 0) {
                upToDateAsOfNanos = askedAtNanos - lag.nanos();
                upToDateVenueNanos = replicas.venueNanos();
            }
            if (lag.current() && lag.nanos() < FrontEnd.MAX_LAG_NANOS) {
                currentAtNanos += Math.max(0, askedAtNanos - currentAtNanos);
            }
        }
    }
}
