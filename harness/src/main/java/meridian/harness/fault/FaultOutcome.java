package meridian.harness.fault;

import java.util.List;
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
        long messagesBehind) {}
