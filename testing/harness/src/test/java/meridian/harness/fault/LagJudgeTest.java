package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.harness.load.Delay;
import meridian.harness.load.RunClock;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.operator.local.Layout;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.reference.check.Evidence.Outage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ten seconds of warm-up and then twenty that are measured, of which the tenth is now. */
class LagJudgeTest {
    private static final long SECOND = 1_000_000_000;
    private static final Timeline TIMELINE = new Timeline(List.of(phase(10, false), phase(20, true)));

    private final ClusterConfig cluster =
            Layout.SPREAD.in(Path.of("unused")).basePort(1_000).build();
    private final Health health = new Health(cluster, cluster.nodes(NodeRole.MATCHING));
    private final long startNanos = RunClock.now() - 20 * SECOND;
    private final List<Absence> absences = new ArrayList<>();

    @ParameterizedTest
    @EnumSource(names = {"MARKETDATA", "DROPCOPY"})
    void aFeedIsExcusedOnlyWhileEveryReplicaOfItsRoleIsHurt(NodeRole role) {
        Delay late = delay(role, null, 21, 24);
        cluster.nodes(NodeRole.GATEWAY).forEach(health::hurt);
        health.hurt(cluster.nodes(role).get(0));
        assertThat(judge(late)).isEqualTo(Map.of(role + "_BEHIND", 1L));

        health.hurt(cluster.nodes(role).get(1));
        assertThat(judge(late)).isEmpty();

        health.healed(cluster.nodes(role).get(1));
        assertThat(judge(delay(role, null, 19, 21.9))).isEmpty();
        assertThat(judge(delay(role, null, 19, 29))).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"FEEDS", "CLEARING"})
    void aFeedIsExcusedWhileEveryFrontEndForItIsHurt(NodeRole role) {
        Delay late = delay(role.behind(), null, 21, 24);

        cluster.nodes(NodeRole.ORDERS).forEach(health::hurt);
        cluster.nodes(NodeRole.QUERIES).forEach(health::hurt);
        health.hurt(cluster.nodes(role).get(0));
        health.hurt(cluster.nodes(role.behind()).get(0));
        assertThat(judge(late)).isNotEmpty();

        health.hurt(cluster.nodes(role).get(1));
        assertThat(judge(late)).isEmpty();
        assertThat(judge(delay(NodeRole.RISK, "risk-1", 21, 24))).isNotEmpty();
    }

    @Test
    void aBacklogIsAllowedUntilTheFirstMeasuredPhase() {
        assertThat(judge(delay(NodeRole.DROPCOPY, null, -30, 9.9))).isEmpty();
        assertThat(judge(delay(NodeRole.DROPCOPY, null, -30, 10.1))).isNotEmpty();
    }

    @Test
    void eachRiskReplicaAnswersForItselfAndNeedsNoWitnesses() {
        health.hurt(cluster.node("risk-1").orElseThrow());
        cluster.nodes(NodeRole.MATCHING).forEach(health::hurt);

        assertThat(judge(delay(NodeRole.RISK, "risk-1", 21, 24))).isEmpty();
        assertThat(judge(delay(NodeRole.MARKETDATA, null, 21, 24))).isEmpty();
        assertThat(judge(delay(NodeRole.RISK, "risk-2", 21, 24))).isEqualTo(Map.of("RISK_BEHIND", 1L));
    }

    @Test
    void aRestartedRiskReplicaMayApplyOldRecordsOnlyUntilItHasRecovered() {
        health.hurt(cluster.node("risk-1").orElseThrow());
        assertThat(judge(delay(NodeRole.RISK, "risk-1", -5, 29))).isEmpty();
        assertThat(judge(delay(NodeRole.RISK, "risk-1", -5, 19))).isNotEmpty();

        health.healed(cluster.node("risk-1").orElseThrow());
        assertThat(judge(delay(NodeRole.RISK, "risk-1", -5, 29))).isNotEmpty();
    }

    @Test
    void inARollARiskReplicaMayBeBehindOnlyInItsOwnTurn() {
        absences.add(new Absence("risk-1", new Outage(startNanos + 12 * SECOND, startNanos + 25 * SECOND)));

        assertThat(judge(delay(NodeRole.RISK, "risk-1", -5, 17))).isEmpty();
        assertThat(judge(delay(NodeRole.RISK, "risk-2", 18, 22))).isNotEmpty();
        assertThat(judge(delay(NodeRole.RISK, "risk-1", 13, 28))).isNotEmpty();
    }

    private Map<String, Long> judge(Delay... delays) {
        Findings findings = new Findings();
        new LagJudge(cluster, health, TIMELINE, startNanos, List.of(), absences).judge(List.of(delays), findings);
        return findings.counts();
    }

    private Delay delay(NodeRole role, String node, double stampS, double lackedAtS) {
        return new Delay(role, node, startNanos + (long) (stampS * SECOND), startNanos + (long) (lackedAtS * SECOND));
    }

    private static Phase phase(double seconds, boolean measured) {
        Mix mix = new Mix(1, 0, 0, 0, 0, 0, 0);
        return new Phase(
                seconds, 1, measured, Phase.Arrivals.POISSON, 0, 0, 0, 0, mix, 0, 0, 0, 0, 0, 0, 0, null, null, 0, 0);
    }
}
