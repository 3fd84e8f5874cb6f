package meridian.operator.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.Decimals;
import meridian.client.Response;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class BurstTest {
    @Test
    void aStallDoesNotHaveTheRestOfTheBurstRejected(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK), 1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(3));
            ExampleVenue.seed(cluster.venue());
            Instrument market = Catalogue.of(cluster.venue()).instrument("BTC-USD");
            LocalProcess sequencer = cluster.process("sequencer-1");
            Burst burst = new Burst();

            burst.run(
                    cluster.venue(),
                    market.id(),
                    Decimals.parse("60000", market.priceDecimals()),
                    Decimals.parse("0.001", market.quantityDecimals()),
                    () -> {
                        sequencer.pause();
                        CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS).execute(sequencer::resume);
                    });

            assertThat(burst.seller.all(Response.OrderAccepted.class).size()
                            + burst.seller.all(Response.Rejected.class).size())
                    .as("orders that reached the venue")
                    .isGreaterThan(Burst.ORDERS_EACH * 4 / 5);
        }
    }
}
