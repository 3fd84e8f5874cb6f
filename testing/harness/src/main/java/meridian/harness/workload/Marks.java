package meridian.harness.workload;

import static meridian.harness.workload.WorkloadException.require;

/** A workload's {@code [pass]} table. A mark that is not set is null. */
public record Marks(
        Double maxShed, Double maxShedBetweenFaults, Double maxP99Ms, Double maxWaitMs, Double maxLiquidationLagMs) {
    public static final Marks NONE = new Marks(null, null, null, null, null);

    public Marks {
        requireCount(maxShed, "max_shed");
        requireCount(maxShedBetweenFaults, "max_shed_between_faults");
        requireTime(maxP99Ms, "max_p99_ms");
        requireTime(maxWaitMs, "max_wait_ms");
        requireTime(maxLiquidationLagMs, "max_liquidation_lag_ms");
    }

    private static void requireCount(Double mark, String key) {
        require(mark == null || (mark >= 0 && mark % 1 == 0), key + " must be a whole number of requests, from 0");
    }

    private static void requireTime(Double mark, String key) {
        require(
                mark == null || (mark >= 0 && Double.isFinite(mark)),
                key + " must be a number of milliseconds, from 0");
    }
}
