package meridian.harness.fault;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import meridian.harness.load.Measurements;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Fault.Action;
import meridian.reference.check.Evidence.Outage;
import meridian.reference.check.TwoSeconds;

/** Closes the two ways in which a run with long waits could otherwise pass: a long outage, and a load that sent late. */
public final class TimeLimits {
    private static final Set<Action> CHANGES = Set.of(
            Action.ROLL,
            Action.ROLL_BACK_BINARIES,
            Action.UPGRADE,
            Action.ROLLBACK,
            Action.ACTIVATE_VERSION,
            Action.ROLL_BACK_VERSION,
            Action.FINALISE_VERSION);

    private static final Duration RECOVERY = Duration.ofSeconds(15);
    /** For loading a snapshot and replaying what came after it. */
    private static final Duration RECOVERY_PER_MILLION_ORDERS = Duration.ofSeconds(15);

    private final long startNanos;
    private final Findings findings;

    public TimeLimits(long startNanos, Findings findings) {
        this.startNanos = startNanos;
        this.findings = findings;
    }

    /** An outage excuses every wait, so it must end soon after the last fault in it was undone. */
    public void judgeRecoveries(List<Outage> outages, List<FaultOutcome> faults, long restingOrders) {
        Duration limit = RECOVERY.plus(
                RECOVERY_PER_MILLION_ORDERS.multipliedBy(restingOrders).dividedBy(1_000_000));
        for (Outage outage : outages) {
            long undoneNanos = faults.stream()
                    .mapToLong(FaultOutcome::undoneNanos)
                    .filter(nanos -> nanos <= outage.toNanos())
                    .reduce(outage.fromNanos(), Math::max);
            if (outage.toNanos() - undoneNanos > limit.toNanos()) {
                findings.addOneOfMany(
                        Findings.Kind.SLOW_RECOVERY,
                        String.format(
                                Locale.ROOT,
                                "an outage went on for %.1f s after its faults were undone at %.1f s, and %d s are allowed",
                                (outage.toNanos() - undoneNanos) / 1e9,
                                (undoneNanos - startNanos) / 1e9,
                                limit.toSeconds()));
            }
        }
    }

    /** A switch waits for the roll before it, and shows nothing if the load has ended by then. Nor does the rest of such a roll. */
    public void judgeChanges(List<FaultOutcome> faults, long phasesNanos) {
        for (FaultOutcome outcome : faults) {
            long lateNanos = outcome.overNanos() - startNanos - phasesNanos;
            if (outcome.landed() && CHANGES.contains(outcome.fault().action()) && lateNanos > 0) {
                findings.add(
                        Findings.Kind.FAULT_AFTER_LOAD,
                        String.format(Locale.ROOT, "%s ended %.1f s after the load", outcome.fault(), lateNanos / 1e9),
                        1);
            }
        }
    }

    /**
     * The checker counts from when a request was sent. If it found none late, and yet one waited over two seconds from when it
     * was due, the load was late. That is not the venue's fault, but the run has not shown the promise.
     *
     * @param outages in the order in which they began
     */
    public void judgeLoad(List<Long> worstWaitsMicros, List<Outage> outages) {
        for (int slot = 0; slot < worstWaitsMicros.size(); slot++) {
            long waitNanos = worstWaitsMicros.get(slot) * 1_000;
            // Only the slot in which the wait ended is known, so beside an outage the doubt is in the run's favour.
            long endedNanos = startNanos + slot * Measurements.WAIT_SLOT_NANOS;
            long dueNanos = endedNanos + Measurements.WAIT_SLOT_NANOS - waitNanos;
            long limitNanos = TwoSeconds.end(dueNanos, outages);
            if (limitNanos == dueNanos + TwoSeconds.NANOS ? waitNanos > TwoSeconds.NANOS : endedNanos > limitNanos) {
                findings.addOneOfMany(
                        Findings.Kind.LOAD_LATE,
                        String.format(
                                Locale.ROOT,
                                "a request that was due at %.1f s waited %d ms, in part because the load sent it late",
                                (dueNanos - startNanos) / 1e9,
                                waitNanos / 1_000_000));
            }
        }
    }
}
