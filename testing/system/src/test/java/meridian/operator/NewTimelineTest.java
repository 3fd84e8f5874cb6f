package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The front ends' own tests have scripted replicas, and so cannot show that a real one reports the end of a timeline. */
class NewTimelineTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void aTraderLogsInAgainWhenOnlyTheSequencersHaveRestarted(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .nodes(NodeRole.ORDERS, 1);
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(3));
            Shell.succeed(directory, "open-account 7");
            Shell.succeed(directory, "open-session 7 --account 7");
            AtomicInteger logins = new AtomicInteger();
            try (TraderClient trader = cluster.venue()
                    .as(7)
                    .trader(response -> logins.addAndGet(response instanceof Response.LoggedIn ? 1 : 0))) {
                assertThat(trader.massCancel(0)).succeedsWithin(PATIENCE);
                int before = logins.get();

                cluster.process("sequencer-1").kill();
                cluster.start("sequencer-1");

                Await.until("another login", PATIENCE, () -> Await.unless(logins.get() > before, "there is none"));
                assertThat(trader.massCancel(0)).succeedsWithin(PATIENCE);
            }
        }
    }
}
