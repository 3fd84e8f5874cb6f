package meridian.harness.fault;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import meridian.harness.load.Delay;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.reference.check.Evidence.Outage;
import meridian.reference.check.TwoSeconds;

/** Decides which delays of market data, drop copy and risk break the promise to be at most two seconds behind. */
public final class LagJudge {
    private final ClusterConfig cluster;
    private final Health health;
    private final Timeline timeline;
    private final long startNanos;
    private final List<Outage> declaredOutages;
    private final List<Absence> absences;

    /** @param absences of nodes that were stopped by something other than a fault: a roll, or somebody outside */
    LagJudge(
            ClusterConfig cluster,
            Health health,
            Timeline timeline,
            long startNanos,
            List<Outage> declaredOutages,
            List<Absence> absences) {
        this.cluster = cluster;
        this.health = health;
        this.timeline = timeline;
        this.startNanos = startNanos;
        this.declaredOutages = declaredOutages;
        this.absences = absences;
    }

    public void judge(List<Delay> delays, Findings findings) {
        List<Delay> late = delays.stream()
                .filter(this::isLateInAMeasuredPhase)
                .sorted(Comparator.comparingLong(Delay::nanos).reversed())
                .toList();
        for (Delay delay : late) {
            findings.addOneOfMany(
                    Findings.Kind.valueOf(delay.role() + "_BEHIND"),
                    String.format(
                            Locale.ROOT,
                            "%s was %d ms behind at %.1f s",
                            delay.node() == null ? "a subscriber" : delay.node(),
                            delay.nanos() / 1_000_000,
                            (delay.lackedAtNanos() - startNanos) / 1e9));
        }
    }

    /** A subscriber can be served by any replica and any front end, but each risk replica answers for itself. */
    private boolean isLateInAMeasuredPhase(Delay delay) {
        List<NodeConfig> replicas = delay.node() == null
                ? cluster.nodes(delay.role())
                : List.of(cluster.node(delay.node()).orElseThrow());
        List<NodeConfig> frontEnds =
                delay.node() == null ? cluster.nodes(delay.role().inFront().orElseThrow()) : List.of();
        List<Outage> excuses = new ArrayList<>(health.excusesFor(replicas, frontEnds, delay.role() != NodeRole.RISK));
        excuses.addAll(declaredOutages);
        absences.stream()
                .filter(absence -> absence.node().equals(delay.node()))
                .forEach(absence -> excuses.add(absence.time()));
        excuses.sort(Comparator.comparingLong(Outage::fromNanos));
        long dueNanos = dueNanos(delay, excuses);
        return delay.lackedAtNanos() > dueNanos
                && (timeline.isMeasured(delay.stampNanos() - startNanos)
                        || timeline.isEverMeasured(dueNanos - startNanos, delay.lackedAtNanos() - startNanos));
    }

    /**
     * A restarted replica goes back to a snapshot, and so to records from long before its fault. Had it been behind before the
     * fault, an earlier look at it would have shown that.
     */
    private static long dueNanos(Delay delay, List<Outage> excuses) {
        long sinceNanos = delay.stampNanos();
        for (Outage excuse : excuses) {
            if (delay.node() != null && excuse.fromNanos() <= delay.lackedAtNanos()) {
                sinceNanos = Math.max(sinceNanos, excuse.toNanos());
            }
        }
        return TwoSeconds.end(sinceNanos, excuses);
    }
}
