package meridian.harness.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.harness.watch.ThreadUsage;
import meridian.reference.check.LiquidationLag;

/** A run's results. In JSON the names are in snake case, and are the contract of {@code docs/bench.md}. */
public record Report(
        String name,
        long seed,
        String layout,
        Map<String, Object> settings,
        List<String> violations,
        Map<String, Long> violationCounts,
        List<String> missed,
        List<Mark> marks,
        long sent,
        long executed,
        long unanswered,
        long shed,
        long shedBetweenFaults,
        long closesShed,
        long rejected,
        long fills,
        long liquidations,
        Map<String, Long> withdrawals,
        long sessionsConnected,
        long audienceConnected,
        int replicas,
        long rateAchieved,
        int elections,
        Latency latencyUs,
        Latency latencyBetweenFaultsUs,
        Lag quietHalfLatencyUs,
        Lag marketdataLagUs,
        Lag dropcopyLagUs,
        Lag marketdataLagBetweenFaultsUs,
        Lag dropcopyLagBetweenFaultsUs,
        LiquidationLag liquidationLagUs,
        Lag sendLatenessUs,
        List<PhaseResult> phases,
        Map<String, ProtocolResult> protocols,
        List<FaultResult> faults,
        List<Fenced> fenced,
        List<Switch> switches,
        Map<String, Double> cpuCores,
        Map<String, Long> maxRssMb,
        double cpuUsPerRequest,
        Map<String, ThreadUsage.Busiest> busiestThreads,
        double hostStealS,
        Traffic traffic,
        List<Second> seconds) {

    public record Latency(long p50, long p99, long p999, long max, long worstSecondP99) {}

    public record Lag(long p50, long p99, long max) {}

    public record PhaseResult(
            double seconds,
            boolean measured,
            long rateAchieved,
            long executedRate,
            long shed,
            Latency latencyUs,
            Lag quietHalfLatencyUs) {}

    /** @param answered in the measured phases */
    public record ProtocolResult(long sessions, long answered, Lag latencyUs) {}

    public record FaultResult(
            String action,
            String target,
            List<String> nodes,
            boolean landed,
            double beganS,
            double overS,
            long worstWaitMs,
            long clearedMs,
            long caughtUpMs,
            long messagesBehind,
            long disconnected) {}

    public record Fenced(String replica, long firstDivergentSeq, long detectedMs, String reason) {}

    public record Switch(long seq, int version, long replicasAgreeing) {}

    /** What the generator really did, to be held against the workload. */
    public record Traffic(
            Map<String, Double> mix,
            double sweepLevels,
            long restingOrders,
            long resent,
            long accountsLiquidated,
            long ordersLapsed,
            long crowdOrders,
            long stopsReleased,
            Map<String, Long> rejections,
            Map<String, Long> disconnections,
            Map<String, Long> notices) {}

    /** The requests that were due in one second of a phase. */
    public record Second(double atS, long timed, long p50Us, long p99Us, long maxUs) {}

    public boolean passed() {
        return keptThePromises() && missed.isEmpty();
    }

    boolean keptThePromises() {
        return violations.isEmpty() && unanswered == 0;
    }

    /** For this report, and for that of the core alone. */
    public static void writeJson(Record report, Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.writeString(
                file,
                new ObjectMapper()
                                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                                .writerWithDefaultPrettyPrinter()
                                .writeValueAsString(report)
                        + "\n");
    }
}
