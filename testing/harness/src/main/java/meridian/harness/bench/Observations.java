package meridian.harness.bench;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import meridian.harness.fault.FaultOutcome;
import meridian.harness.fault.Faults;
import meridian.harness.fault.LagJudge;
import meridian.harness.fault.TimeLimits;
import meridian.harness.load.Measurements;
import meridian.harness.report.Figures;
import meridian.harness.report.Mark;
import meridian.harness.report.Report;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.harness.watch.Monitor;
import meridian.harness.watch.Testbed;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Workload;
import meridian.reference.check.Evidence;
import meridian.reference.check.Verdict;

/** All that a run has seen by the time its cluster is stopped. */
record Observations(
        Evidence evidence,
        Measurements measurements,
        Monitor monitor,
        Faults faults,
        List<FaultOutcome> outcomes,
        LagJudge lagJudge,
        long startNanos,
        double webCores,
        long hostStealMillis,
        Map<String, Long> withdrawals) {

    Report report(Workload workload, Setup setup, Testbed testbed, Verdict verdict) {
        Findings findings = testbed.findings();
        measurements
                .countsUnder(Measurements.PROBLEM)
                .forEach((problem, times) -> findings.add(Findings.Kind.CLIENT_GAVE_UP, problem, times));
        List<Report.Fenced> fenced = fenced(testbed);
        lagJudge.judge(measurements.delays(), findings);
        lagJudge.judge(monitor.riskDelays(), findings);
        TimeLimits limits = new TimeLimits(startNanos, findings);
        limits.judgeRecoveries(faults.outages(), outcomes, workload.restingOrders());
        if (workload.has(Fault.Action.ROLL)) {
            limits.judgeChanges(outcomes, new Timeline(workload.phases()).endNanos());
        }
        if (verdict.violationCounts().isEmpty()) {
            limits.judgeLoad(measurements.worstWaitsMicros(), evidence.outages());
        }
        Map<String, Long> violationCounts = findings.counts();
        violationCounts.putAll(verdict.violationCounts());
        List<String> violations = new ArrayList<>(findings.inWords());
        violations.addAll(verdict.violations());
        Figures figures = new Figures(new Timeline(workload.phases()), measurements);
        List<Mark> marks =
                Mark.ofRun(workload.marks(), figures, verdict.liquidationLag().p99());
        return new Report(
                workload.name(),
                workload.seed(),
                setup.layout(),
                setup.settings(),
                violations,
                violationCounts,
                Mark.missed(marks),
                marks,
                figures.sent(),
                figures.sent() - figures.shed(),
                Math.max(measurements.count(Measurements.UNANSWERED), verdict.unanswered()),
                figures.shed(),
                figures.shedBetweenFaults(),
                measurements.count(Measurements.CLOSES_SHED),
                figures.rejected(),
                verdict.fills(),
                verdict.liquidations(),
                withdrawals,
                measurements.count(Measurements.SESSIONS_CONNECTED),
                measurements.count(Measurements.AUDIENCE_CONNECTED),
                testbed.cluster().config().replicas().size(),
                figures.measuredRate(),
                monitor.elections(),
                figures.measuredLatency(),
                figures.latencyBetweenFaults(),
                figures.measuredQuietHalfLatency(),
                figures.lag(Measurements.MARKETDATA_LAG),
                figures.lag(Measurements.DROPCOPY_LAG),
                figures.marketDataLagBetweenFaults(),
                figures.dropCopyLagBetweenFaults(),
                verdict.liquidationLag(),
                figures.lag(Measurements.SEND_LATENESS),
                figures.phases(),
                figures.protocols(),
                outcomes.stream()
                        .map(outcome -> figures.fault(outcome, startNanos))
                        .toList(),
                fenced,
                faults.switches().stream()
                        .map(change ->
                                new Report.Switch(change.sequence(), change.version(), change.replicasAgreeing()))
                        .toList(),
                cpuCores(),
                monitor.maxRssMb(),
                figures.cpuMicrosPerRequest(monitor.venueCores() + webCores),
                monitor.busiestThreads(),
                hostStealMillis / 1e3,
                figures.traffic(),
                figures.seconds());
    }

    private Map<String, Double> cpuCores() {
        Map<String, Double> cores = new LinkedHashMap<>(monitor.cpuCores());
        if (webCores > 0) {
            cores.put("web", Math.round(100 * webCores) / 100.0);
        }
        return cores;
    }

    private List<Report.Fenced> fenced(Testbed testbed) {
        List<Report.Fenced> fenced = new ArrayList<>();
        for (Monitor.Fence fence : monitor.fences()) {
            OptionalLong detectedMillis = faults.detectionMillis(fence);
            if (detectedMillis.isEmpty()) {
                testbed.violation(
                        Findings.Kind.FENCED_WITHOUT_CAUSE,
                        fence.replica() + " was fenced at " + fence.firstDivergentSequence()
                                + " without having been corrupted: " + fence.reason());
            }
            fenced.add(new Report.Fenced(
                    fence.replica(), fence.firstDivergentSequence(), detectedMillis.orElse(0), fence.reason()));
        }
        return fenced;
    }
}
