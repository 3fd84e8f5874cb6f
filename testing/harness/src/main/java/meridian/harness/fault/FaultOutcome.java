package meridian.harness.fault;

import java.time.Duration;
import java.util.List;
import meridian.harness.load.RunClock;
import meridian.harness.workload.Fault;

/**
 * What became of one fault. Times are on the run's clock.
 *
 * @param overNanos when the cluster was whole again, or would never be
 */
public record FaultOutcome(
        Fault fault,
        List<String> nodes,
        boolean landed,
        long beganNanos,
        long overNanos,
        long caughtUpMillis,
        long messagesBehind) {

    /** How long the effects of a node's loss are put down to it, if it never comes back. */
    private static final long AFTERMATH_NANOS = Duration.ofSeconds(3).toNanos();

    /** When its nodes were restarted, resumed or reconnected, and could begin to catch up. */
    public long undoneNanos() {
        return overNanos - Duration.ofMillis(caughtUpMillis).toNanos();
    }

    static FaultOutcome didNotLand(Fault fault, long dueNanos) {
        return new FaultOutcome(fault, List.of(), false, dueNanos, RunClock.now(), 0, 0);
    }

    /** Its victims are not known, and it is taken to have lasted as long as the workload says. */
    static FaultOutcome fromOutside(Fault fault, long beganNanos) {
        return fault.forS() == null
                ? lasting(fault, List.of(), beganNanos)
                : new FaultOutcome(
                        fault, List.of(), true, beganNanos, beganNanos + Math.round(fault.forS() * 1e9), 0, 0);
    }

    /** For nodes that never come back. */
    static FaultOutcome lasting(Fault fault, List<String> nodes, long beganNanos) {
        return new FaultOutcome(fault, nodes, true, beganNanos, beganNanos + AFTERMATH_NANOS, 0, 0);
    }

    /** @param undoneNanos when the nodes could begin to catch up, which they have just finished */
    static FaultOutcome overNow(
            Fault fault, List<String> nodes, long beganNanos, long undoneNanos, long messagesBehind) {
        long nowNanos = RunClock.now();
        long caughtUpMillis = Duration.ofNanos(nowNanos - undoneNanos).toMillis();
        return new FaultOutcome(fault, nodes, true, beganNanos, nowNanos, caughtUpMillis, messagesBehind);
    }
}
