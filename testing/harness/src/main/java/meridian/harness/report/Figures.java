package meridian.harness.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import meridian.harness.fault.FaultOutcome;
import meridian.harness.load.Measurements;
import meridian.harness.protocols.Protocol;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Fault;
import org.HdrHistogram.Histogram;

/** Works the load processes' measurements up into the figures of a {@link Report}. */
public final class Figures {
    /** Requests that a fault held up are still being answered for a while after it is over. */
    private static final long AFTERMATH_NANOS = 1_000_000_000;

    private final Timeline timeline;
    private final Measurements measurements;
    private final List<List<Histogram>> latencies;

    public Figures(Timeline timeline, Measurements measurements) {
        this.timeline = timeline;
        this.measurements = measurements;
        latencies = IntStream.range(0, timeline.phaseCount())
                .mapToObj(phase -> IntStream.range(0, timeline.phase(phase).startedSeconds())
                        .mapToObj(second -> measurements.histogram(Measurements.latencyIn(phase, second)))
                        .toList())
                .toList();
    }

    public long sent() {
        return measurements.sumUnder("sent.");
    }

    public long shed() {
        return measurements.sumUnder("shed.");
    }

    public long measuredShed() {
        return measuredPhases()
                .mapToObj(Measurements::shedIn)
                .mapToLong(measurements::count)
                .sum();
    }

    public long shedBetweenFaults() {
        return measuredPhases()
                .mapToObj(Measurements::shedIn)
                .map(Measurements::betweenFaults)
                .mapToLong(measurements::count)
                .sum();
    }

    public long rejected() {
        return measurements.sumUnder("rejected.") - shed();
    }

    public long measuredRate() {
        long answered = measuredPhases()
                .mapToLong(phase -> measurements.count(Measurements.answeredIn(phase)))
                .sum();
        double seconds = measuredPhases()
                .mapToDouble(phase -> timeline.phase(phase).seconds())
                .sum();
        return Math.round(answered / seconds);
    }

    public Report.Latency measuredLatency() {
        return latency(measuredPhases()
                .boxed()
                .flatMap(phase -> latencies.get(phase).stream())
                .toList());
    }

    public Report.Latency latencyBetweenFaults() {
        return latency(measuredPhases()
                .boxed()
                .flatMap(phase -> IntStream.range(0, timeline.phase(phase).startedSeconds())
                        .mapToObj(second -> Measurements.latencyIn(phase, second)))
                .map(name -> measurements.histogram(Measurements.betweenFaults(name)))
                .toList());
    }

    public Report.Lag marketDataLagBetweenFaults() {
        return lag(Measurements.betweenFaults(Measurements.MARKETDATA_LAG));
    }

    public Report.Lag dropCopyLagBetweenFaults() {
        return lag(Measurements.betweenFaults(Measurements.DROPCOPY_LAG));
    }

    public Report.Lag lag(String name) {
        return lag(measurements.histogram(name));
    }

    public Report.Lag measuredQuietHalfLatency() {
        Histogram all = Measurements.newHistogram();
        measuredPhases().forEach(phase -> all.add(measurements.histogram(Measurements.quietHalfLatencyIn(phase))));
        return lag(all);
    }

    public double cpuMicrosPerRequest(double cores) {
        return measuredRate() == 0 ? 0 : Math.round(cores * 1e8 / measuredRate()) / 100.0;
    }

    private static Report.Lag lag(Histogram lag) {
        return new Report.Lag(lag.getValueAtPercentile(50), lag.getValueAtPercentile(99), lag.getMaxValue());
    }

    /** Those other than the binary one that were used. */
    public Map<String, Report.ProtocolResult> protocols() {
        Map<String, Report.ProtocolResult> results = new TreeMap<>();
        for (Protocol protocol : Protocol.values()) {
            long answered = measurements.histogram(protocol.figure("latency")).getTotalCount();
            if (answered > 0) {
                results.put(
                        protocol.label(),
                        new Report.ProtocolResult(
                                measurements.count(protocol.figure("sessions")),
                                answered,
                                lag(protocol.figure("latency"))));
            }
        }
        return results;
    }

    public List<Report.PhaseResult> phases() {
        return IntStream.range(0, timeline.phaseCount())
                .mapToObj(phase -> new Report.PhaseResult(
                        timeline.phase(phase).seconds(),
                        timeline.phase(phase).measured(),
                        Math.round(measurements.count(Measurements.answeredIn(phase))
                                / timeline.phase(phase).seconds()),
                        executedRate(phase),
                        measurements.count(Measurements.shedIn(phase)),
                        latency(latencies.get(phase)),
                        lag(Measurements.quietHalfLatencyIn(phase))))
                .toList();
    }

    private long executedRate(int phase) {
        long executed = measurements.count(Measurements.dueIn(phase)) - measurements.count(Measurements.shedIn(phase));
        return Math.round(executed / timeline.phase(phase).seconds());
    }

    public List<Report.Second> seconds() {
        List<Report.Second> seconds = new ArrayList<>();
        for (int phase = 0; phase < latencies.size(); phase++) {
            for (int second = 0; second < latencies.get(phase).size(); second++) {
                Histogram latency = latencies.get(phase).get(second);
                seconds.add(new Report.Second(
                        rounded(timeline.startNanos(phase) / 1e9 + second),
                        latency.getTotalCount(),
                        latency.getValueAtPercentile(50),
                        latency.getValueAtPercentile(99),
                        latency.getMaxValue()));
            }
        }
        return seconds;
    }

    public Report.FaultResult fault(FaultOutcome outcome, long startNanos) {
        long beganNanos = outcome.beganNanos() - startNanos;
        long overNanos = outcome.overNanos() - startNanos;
        return new Report.FaultResult(
                Fault.label(outcome.fault().action()),
                Fault.label(outcome.fault().target()),
                outcome.nodes(),
                outcome.landed(),
                rounded(beganNanos / 1e9),
                rounded(overNanos / 1e9),
                (measurements.worstWaitMicros(beganNanos, overNanos + AFTERMATH_NANOS) + 999) / 1_000,
                (measurements.clearedAfterMicros(outcome.undoneNanos() - startNanos) + 999) / 1_000,
                outcome.caughtUpMillis(),
                outcome.messagesBehind(),
                measurements.connectionsLost(beganNanos, overNanos + AFTERMATH_NANOS));
    }

    public Report.Traffic traffic() {
        Map<String, Double> mix = new TreeMap<>();
        measurements.countsUnder("sent.").forEach((kind, count) -> mix.put(kind, rounded((double) count / sent())));
        return new Report.Traffic(
                mix,
                rounded((double) measurements.count("levels_crossed") / measurements.count("sweeps")),
                measurements.count(Measurements.RESTING_ORDERS),
                measurements.count("resent"),
                measurements.count("accounts_liquidated"),
                measurements.count("orders_lapsed"),
                measurements.count("crowd_orders"),
                measurements.count("stops_released"),
                measurements.countsUnder("rejected."),
                measurements.countsUnder("disconnected."),
                measurements.countsUnder("notice."));
    }

    private IntStream measuredPhases() {
        return IntStream.range(0, timeline.phaseCount())
                .filter(phase -> timeline.phase(phase).measured());
    }

    private static Report.Latency latency(List<Histogram> seconds) {
        Histogram all = Measurements.newHistogram();
        seconds.forEach(all::add);
        return new Report.Latency(
                all.getValueAtPercentile(50),
                all.getValueAtPercentile(99),
                all.getValueAtPercentile(99.9),
                all.getMaxValue(),
                seconds.stream()
                        .mapToLong(second -> second.getValueAtPercentile(99))
                        .max()
                        .orElse(0));
    }

    /** Zero out of zero gives 0. */
    private static double rounded(double value) {
        return Math.round(value * 10_000) / 10_000.0;
    }
}
