package meridian.harness.traffic;

import java.util.SplittableRandom;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;

/**
 * The intended traffic of one share: when each request is due, from whom, of what kind and on which instrument. It
 * depends on the workload alone, never on what the venue answers or when.
 */
public final class Schedule {
    private final Timeline timeline;
    private final SplittableRandom random;
    private final Odds[] odds;
    private final int parts;
    private final int part;

    private int phaseIndex;
    private double steadyNanos;
    private long dueNanos;
    private int trader;
    private int instrumentId;
    private Mix.Kind kind;
    private boolean invalid;
    private boolean resent;

    public Schedule(Workload workload, Share share) {
        this(workload, share, share.count());
    }

    /** @param schedules how many the traffic is drawn as. It divides the number of shares, and any number of shares gives the same traffic */
    public Schedule(Workload workload, Share share, int schedules) {
        Share drawn = new Share(share.index() % schedules, schedules);
        parts = share.count() / schedules;
        part = share.index() / schedules;
        timeline = new Timeline(workload.phases());
        random = new SplittableRandom(drawn.seed(workload.seed(), 1));
        odds = workload.phases().stream()
                .map(phase -> new Odds(workload, phase, drawn))
                .toArray(Odds[]::new);
        advance();
    }

    /** Moves on to the next request. */
    public void advance() {
        do {
            drawNext();
        } while (trader % parts != part && dueNanos != Long.MAX_VALUE);
        trader /= parts;
    }

    private void drawNext() {
        for (; phaseIndex < odds.length; phaseIndex++, steadyNanos = 0) {
            Phase phase = timeline.phase(phaseIndex);
            steadyNanos += odds[phaseIndex].gapNanos(random);
            if (steadyNanos < phase.nanos()) {
                dueNanos = timeline.startNanos(phaseIndex) + (long) squeezed(phase, steadyNanos);
                draw(phase, odds[phaseIndex]);
                return;
            }
        }
        dueNanos = Long.MAX_VALUE;
    }

    /** Bursts are Poisson arrivals with each period pressed into its beginning. */
    private static double squeezed(Phase phase, double nanos) {
        if (phase.arrivals() == Phase.Arrivals.POISSON) {
            return nanos;
        }
        double intoPeriod = nanos % (phase.burstPeriodMs() * 1e6);
        return nanos - intoPeriod + intoPeriod * phase.burstMs() / phase.burstPeriodMs();
    }

    private void draw(Phase phase, Odds choices) {
        trader = choices.trader(random);
        instrumentId = choices.instrumentId(random);
        kind = choices.kind(random, trader);
        invalid = random.nextDouble() < phase.invalidShare();
        resent = random.nextDouble() < phase.resendShare();
    }

    /** On the {@link Timeline}; {@code Long.MAX_VALUE} after the last request. */
    public long dueNanos() {
        return dueNanos;
    }

    /** Counted within the share. */
    public int trader() {
        return trader;
    }

    public int instrumentId() {
        return instrumentId;
    }

    public Mix.Kind kind() {
        return kind;
    }

    public boolean invalid() {
        return invalid;
    }

    public boolean resent() {
        return resent;
    }
}
