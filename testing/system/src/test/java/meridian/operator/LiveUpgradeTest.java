package meridian.operator;

import static meridian.operator.SteadyTrading.whileBobTrades;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day on real processes that speak TLS, from the previous distribution to the current and back. */
class LiveUpgradeTest {
    private LocalCluster cluster;

    private void startOnThePreviousDistribution(Path directory) {
        var layout = Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.MARKETDATA, 1)
                .nodes(NodeRole.DROPCOPY, 1)
                .withKeys();
        cluster = LocalCluster.create(
                layout,
                node -> Launch.supervised().with(Distribution.previous()).withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(Duration.ofMinutes(3));
        ExampleVenue.seed(cluster.venue());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theVenueIsUpgradedAndRolledBackWhileItTrades(@TempDir Path directory) {
        String leftStopped = "marketdata-1";
        startOnThePreviousDistribution(directory);
        assertThat(meridian("order buy 0.01 BTC-USD")).contains("filled 0.01000000 at 60030.00, fee 0.300150 USD");
        assertThat(meridian("activate 2")).contains("refused", "matching-1, matching-2, matching-3, gateway-1");
        assertThat(meridian("order buy 1 BTC-USD 59990 --display 0.1")).contains("FeatureNotActive");

        whileBobTrades(cluster, () -> {
            assertThatThrownBy(() -> rollOneNode(Distribution.current())).isInstanceOf(CancellationException.class);
            cluster.process(leftStopped).stop(); // As if a second run had been interrupted in mid-step.
            cluster.process("frontend-1").stop();
            int replaced = new RollingUpgrade(cluster, Distribution.current(), line -> {}).run();
            assertThat(replaced).isEqualTo(cluster.config().nodes().size() - 1);
        });
        cluster.process(leftStopped).stop();
        cluster.start(leftStopped);
        assertThat(new RollingUpgrade(cluster, Distribution.current(), line -> {}).run())
                .as("replaced, when one node has the build but is not ready")
                .isZero();
        assertThat(cluster.cluster().statuses(cluster.config().nodes())).allSatisfy(status -> {
            assertThat(status.text("build")).isEqualTo(Distribution.current().buildId());
            assertThat(status.json().path("fences")).isEmpty();
        });

        assertThat(meridian("activate 2 --books BTC-USD")).contains("BTC-USD switched to rules 2");
        assertThat(meridian("order buy 1 BTC-USD 59990 --display 0.1")).contains("1.00000000 rests in the book");
        assertThat(meridian("order buy 1 ETH-USD 2999 --display 0.1")).contains("FeatureNotActive");
        assertThat(meridian("book BTC-USD")).contains("0.10000000  59990.00");
        assertThatThrownBy(() -> rollOneNode(Distribution.previous()))
                .hasMessageContainingAll("nothing was stopped", "needs rules version 2");
        assertThatThrownBy(() -> rollOneNode(withoutTheRiskRole())).hasMessageContaining("the upgrade stopped");

        assertThat(meridian("rollback")).contains("switched to rules 1");
        assertThat(meridian("account")).contains("0 open orders", "10.01000000 BTC");
        assertThatThrownBy(() -> rollOneNode(Distribution.previous())).isInstanceOf(CancellationException.class);
        restartRiskBeforeItsSnapshotter();
        assertThat(meridian("status"))
                .containsPattern("risk-1 .* knows rules up to 1")
                .contains("16 of 16 nodes are ready");
    }

    /** As in a cold start: it must not give up on the rolled-back rules in history before it has seen a snapshot. */
    private void restartRiskBeforeItsSnapshotter() {
        cluster.process("snapshotter-1").stop();
        cluster.process("risk-1").stop();
        cluster.wipe("risk-1"); // Or it would start from its own copy of the snapshot after the rollback.
        cluster.start("risk-1");
        Await.until(
                "risk-1 to meet the activation",
                Duration.ofMinutes(1),
                () -> Await.unless(
                        cluster.cluster()
                                .status(cluster.cluster().node("risk-1"))
                                .json()
                                .path("events")
                                .toString()
                                .contains("looking for a snapshot"),
                        "it has not"));
        cluster.start("snapshotter-1");
        cluster.awaitReady(Duration.ofMinutes(1));
    }

    /** A build on which the first replica of a roll fails, and has to be given its old one back. */
    private static Distribution withoutTheRiskRole() {
        return new Distribution(Distribution.current().classPath().stream()
                .filter(entry -> !entry.contains("meridian-risk") && !entry.contains("roles/risk"))
                .toList());
    }

    private void rollOneNode(Distribution target) {
        new RollingUpgrade(cluster, target, line -> {
                    if (line.startsWith("[1/")) {
                        throw new CancellationException();
                    }
                })
                .run();
    }

    private String meridian(String command) {
        return Shell.on(cluster.directory(), command).output();
    }
}
