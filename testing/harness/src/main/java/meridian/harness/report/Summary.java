package meridian.harness.report;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.harness.watch.Findings;
import meridian.reference.check.LiquidationLag;

/** A report for people. The figures that matter most come last, where a terminal leaves them in view. */
public final class Summary {
    private static final int VIOLATIONS_SHOWN = 30;

    private Summary() {}

    public static String of(Report report) {
        Formatter out = new Formatter(new StringBuilder(), Locale.ROOT);
        describeTraffic(report, out);
        out.format("%s", ofPhases(report.phases()));
        describeIncidents(report, out);
        describeTotals(report, out);
        report.marks().forEach(mark -> out.format("Mark          %s%n", mark.inWords()));
        return out + headline(report);
    }

    private static void describeTraffic(Report report, Formatter out) {
        Report.Traffic traffic = report.traffic();
        out.format("Mix sent      %s%n", list(traffic.mix()));
        out.format(
                "Books         %,d resting orders at the end; a sweep crossed %.2f levels%n",
                traffic.restingOrders(), traffic.sweepLevels());
        out.format("Rejections    %s%n", list(traffic.rejections()));
        if (!report.withdrawals().isEmpty()) {
            out.format("Withdrawals   %s%n", list(report.withdrawals()));
        }
        out.format("Disconnected  %s%n", list(traffic.disconnections()));
        out.format("Cores         %s%n", list(report.cpuCores()));
        out.format(
                "Processors    %.1f us a request; the host withheld %.1f s%n",
                report.cpuUsPerRequest(), report.hostStealS());
        report.busiestThreads()
                .forEach((role, busiest) ->
                        out.format("Busiest       %.2f %s on %s%n", busiest.share(), busiest.thread(), busiest.node()));
        out.format("Settings      %s layout; not as by default: %s%n", report.layout(), list(report.settings()));
        out.format("Memory, MB    %s%n", list(report.maxRssMb()));
    }

    /** A line for each. */
    public static String ofPhases(List<Report.PhaseResult> phases) {
        Formatter out = new Formatter(new StringBuilder(), Locale.ROOT);
        int number = 1;
        for (Report.PhaseResult phase : phases) {
            out.format(
                    "Phase %-7d %,d/s, %,d/s executed, %s, %,d shed%s%n",
                    number++,
                    phase.rateAchieved(),
                    phase.executedRate(),
                    latency(phase.latencyUs()),
                    phase.shed(),
                    phase.measured() ? "" : " (warm-up)");
        }
        return out.toString();
    }

    private static void describeIncidents(Report report, Formatter out) {
        for (Report.FaultResult fault : report.faults()) {
            out.format("Fault         %s %s at %.1f s: ", fault.action(), fault.target(), fault.beganS());
            out.format(
                    fault.landed()
                            ? "worst wait %,d ms; backlog answered in %,d ms; %,d messages behind, caught up in %,d ms; %,d disconnected%n"
                            : "DID NOT LAND%n",
                    fault.worstWaitMs(),
                    fault.clearedMs(),
                    fault.messagesBehind(),
                    fault.caughtUpMs(),
                    fault.disconnected());
        }
        report.fenced()
                .forEach(fence -> out.format(
                        "Fenced        %s at %,d, after %,d ms: %s%n",
                        fence.replica(), fence.firstDivergentSeq(), fence.detectedMs(), fence.reason()));
        report.switches()
                .forEach(change -> out.format(
                        "Switch        to rules %d at %,d; %d replicas agree%n",
                        change.version(), change.seq(), change.replicasAgreeing()));
        report.violations().stream()
                .limit(VIOLATIONS_SHOWN)
                .forEach(violation -> out.format("VIOLATION     %s%n", violation));
        if (!report.violationCounts().isEmpty()) {
            out.format("Violations    %s%n", list(report.violationCounts()));
        }
    }

    private static void describeTotals(Report report, Formatter out) {
        out.format(
                "Counts        %,d sent, %,d unanswered, %,d shed (%,d closes), %,d rejected, %,d fills, %,d liquidations of %,d accounts%n",
                report.sent(),
                report.unanswered(),
                report.shed(),
                report.closesShed(),
                report.rejected(),
                report.fills(),
                report.liquidations(),
                report.traffic().accountsLiquidated());
        out.format(
                "Cluster       %,d sessions, %d replicas, %d elections%n",
                report.sessionsConnected(), report.replicas(), report.elections());
        out.format(
                "Lag           market data %s; drop copy %s; the generator's own %s%n",
                lag(report.marketdataLagUs()), lag(report.dropcopyLagUs()), lag(report.sendLatenessUs()));
        out.format("Orders        %,d/s, %s%n", report.rateAchieved(), latency(report.latencyUs()));
        report.protocols()
                .forEach((name, result) -> out.format(
                        "              by %s: %,d sessions, %,d answers, %s%n",
                        name, result.sessions(), result.answered(), lag(result.latencyUs())));
        if (!report.faults().isEmpty()) {
            out.format("              between faults: %s%n", latency(report.latencyBetweenFaultsUs()));
        }
        LiquidationLag lag = report.liquidationLagUs();
        if (lag.sampled() > 0) {
            out.format(
                    "Liquidation   after p50 %.1f, p99 %.1f ms, in a sample of %,d%n",
                    lag.p50() / 1e3, lag.p99() / 1e3, lag.sampled());
        }
    }

    /** It names the kinds of violation, since it is often all that a script keeps of a run. */
    public static String headline(Report report) {
        return String.format(
                Locale.ROOT,
                "%s %s: %d violations%s, %d unanswered, %s, p99 %d us, worst wait %d ms%s",
                report.keptThePromises()
                        ? passedOrMissed(report.missed())
                        : isInconclusive(report) ? "NOT SHOWN" : "FAILED",
                report.name(),
                report.violationCounts().values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                report.violationCounts().isEmpty() ? "" : " (" + list(report.violationCounts()) + ")",
                report.unanswered(),
                shedShare(report.shed(), report.sent()),
                report.latencyUs().p99(),
                report.latencyUs().max() / 1_000,
                names(report.missed()));
    }

    public static String headlineOfCore(String name, long shed, long requests, List<Mark> marks) {
        List<String> missed = Mark.missed(marks);
        return passedOrMissed(missed) + " " + name + ", the core alone: " + shedShare(shed, requests) + names(missed);
    }

    private static String passedOrMissed(List<String> missed) {
        return missed.isEmpty() ? "PASSED" : "MISSED";
    }

    private static String names(List<String> missed) {
        return missed.isEmpty() ? "" : "; missed " + String.join(", ", missed);
    }

    /** Rounded up, so that 0.00% means none. */
    private static String shedShare(long shed, long sent) {
        return String.format(Locale.ROOT, "%.2f%% shed", Math.ceil(1e4 * shed / Math.max(1, sent)) / 100);
    }

    private static boolean isInconclusive(Report report) {
        return report.unanswered() == 0
                && !report.violationCounts().isEmpty()
                && Set.of(Findings.Kind.LOAD_LATE.name(), Findings.Kind.FAULT_AFTER_LOAD.name())
                        .containsAll(report.violationCounts().keySet());
    }

    private static String latency(Report.Latency micros) {
        return String.format(
                Locale.ROOT,
                "p50 %.2f, p99 %.2f, p99.9 %.1f, max %.1f, worst second's p99 %.1f ms",
                micros.p50() / 1e3,
                micros.p99() / 1e3,
                micros.p999() / 1e3,
                micros.max() / 1e3,
                micros.worstSecondP99() / 1e3);
    }

    private static String lag(Report.Lag micros) {
        return String.format(Locale.ROOT, "p50 %.2f, p99 %.2f ms", micros.p50() / 1e3, micros.p99() / 1e3);
    }

    private static String list(Map<String, ?> figures) {
        return figures.isEmpty()
                ? "none"
                : figures.entrySet().stream()
                        .map(figure -> figure.getKey() + " " + figure.getValue())
                        .collect(Collectors.joining(", "));
    }
}
