package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command line while no risk replica runs, which is when a trader may only close (U30). */
class NoRiskCommandsTest {
    @Test
    void aTraderSeesAndClosesAPositionAndIsPaidOut(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.MARKETDATA), 1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES, NodeRole.FEEDS), 1);
        List.of(NodeRole.SEQUENCER, NodeRole.RELAY, NodeRole.RISK).forEach(role -> layout.nodes(role, 1));
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(2));
            ExampleVenue.seed(cluster.venue());
            Path home = cluster.directory();
            Shell.succeed(home, "list-instrument SOL-PERP --price 100 --tick 0.01 --lot 1 --index-timeout-ms 600000");
            try (SteadyFeeds feeds = new SteadyFeeds(cluster.venue(), SteadyFeeds.OF_THE_EXAMPLE)) {
                feeds.set("SOL-PERP", "100");
                Shell.succeed(home, "order sell 7 SOL-PERP 100 --session 12");
                Shell.succeed(home, "order buy 7 SOL-PERP 100 --session 11");
            }
            Shell.succeed(home, "set-feeds SOL-PERP --none");

            cluster.process("risk-1").stop();

            assertThat(Shell.succeed(home, "account --session 11")).containsPattern("SOL-PERP +7");
            Shell.succeed(home, "order buy 7 SOL-PERP 100 --reduce-only --session 12");
            assertThat(Shell.succeed(home, "order sell 7 SOL-PERP --reduce-only --session 11"))
                    .contains("filled 7 at 100.00");
            assertThat(Shell.succeed(home, "withdraw 11 500 USD --reference wire-1"))
                    .contains("Withdrew 500.000000 USD");
            Shell.succeed(home, "halt SOL-PERP");
        }
    }
}
