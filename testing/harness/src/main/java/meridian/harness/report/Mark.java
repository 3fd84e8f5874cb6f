package meridian.harness.report;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import meridian.harness.workload.Marks;

/**
 * One of a workload's marks, beside a figure that it is held against.
 *
 * @param figure where the report has it
 * @param value in the mark's unit
 */
public record Mark(String key, Double limit, String figure, double value) {
    /** Takes the counts of the measured phases. */
    public static List<Mark> ofShedding(Marks marks, long shed, long shedBetweenFaults) {
        return thoseSet(
                new Mark("max_shed", marks.maxShed(), "shed in the measured phases", shed),
                new Mark(
                        "max_shed_between_faults",
                        marks.maxShedBetweenFaults(),
                        "shed_between_faults",
                        shedBetweenFaults));
    }

    /** Every mark that is set. One that is held against several figures comes once for each. */
    public static List<Mark> ofRun(Marks marks, Figures figures, long liquidationLagP99Micros) {
        Double p99 = marks.maxP99Ms();
        List<Mark> times = thoseSet(
                time(
                        "max_p99_ms",
                        p99,
                        "latency_between_faults_us.p99",
                        figures.latencyBetweenFaults().p99()),
                time(
                        "max_p99_ms",
                        p99,
                        "marketdata_lag_between_faults_us.p99",
                        figures.marketDataLagBetweenFaults().p99()),
                time(
                        "max_p99_ms",
                        p99,
                        "dropcopy_lag_between_faults_us.p99",
                        figures.dropCopyLagBetweenFaults().p99()),
                time(
                        "max_wait_ms",
                        marks.maxWaitMs(),
                        "latency_us.max",
                        figures.measuredLatency().max()),
                time(
                        "max_liquidation_lag_ms",
                        marks.maxLiquidationLagMs(),
                        "liquidation_lag_us.p99",
                        liquidationLagP99Micros));
        return Stream.concat(
                        ofShedding(marks, figures.measuredShed(), figures.shedBetweenFaults()).stream(), times.stream())
                .toList();
    }

    /** Their keys. */
    public static List<String> missed(List<Mark> marks) {
        return marks.stream().filter(Mark::wasMissed).map(Mark::key).distinct().toList();
    }

    private static Mark time(String key, Double limitMillis, String figure, long micros) {
        return new Mark(key, limitMillis, figure, micros / 1e3);
    }

    private static List<Mark> thoseSet(Mark... marks) {
        return Stream.of(marks).filter(mark -> mark.limit != null).toList();
    }

    boolean wasMissed() {
        return value > limit;
    }

    String inWords() {
        return key + " = " + plain(limit) + (wasMissed() ? " MISSED with " : " met with ") + plain(value) + " ("
                + figure + ")";
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
