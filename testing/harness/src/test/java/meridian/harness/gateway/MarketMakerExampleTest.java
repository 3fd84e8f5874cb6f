package meridian.harness.gateway;

import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.client.Order;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.client.example.MarketMaker;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class MarketMakerExampleTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final int BITCOIN = 1;
    private static final long HUNDREDTH = 1_000_000;

    @Test
    void itCountsEachFillOnceThoughItIsKilled(@TempDir Path directory) throws Exception {
        ClusterLayout layout = new ClusterLayout(directory.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK), 1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        try (LocalCluster cluster = LocalCluster.create(layout, node -> Launch.supervised())) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            ExampleVenue.seed(cluster.venue());
            SessionConfig config = new SessionConfig(
                    cluster.cluster().addresses(NodeRole.GATEWAY),
                    ALICE,
                    cluster.passwords().of(ALICE));
            try (TraderClient alice = TraderClient.connect(config, PATIENCE)) {
                Process maker = start(cluster, directory.resolve("progress"));
                try {
                    assertThat(nextPosition(maker, "none")).isEqualTo("position 0, quoting around 6000000");
                    alice.place(Order.market(BITCOIN, Side.Buy, HUNDREDTH)).join();
                    assertThat(nextPosition(maker, "position 0,"))
                            .isEqualTo("position -1000000, quoting around 6000100");
                    maker.destroyForcibly().waitFor();
                    alice.place(Order.market(BITCOIN, Side.Buy, HUNDREDTH)).join();

                    maker = start(cluster, directory.resolve("progress"));

                    assertThat(nextPosition(maker, "none")).isEqualTo("position -2000000, quoting around 6000200");
                } finally {
                    maker.destroyForcibly().waitFor();
                }
            }
        }
    }

    private static Process start(LocalCluster cluster, Path progress) throws IOException {
        String gateways = cluster.cluster().addresses(NodeRole.GATEWAY).stream()
                .map(address -> address.getHostString() + ":" + address.getPort())
                .collect(Collectors.joining(","));
        List<String> arguments =
                List.of("" + BOB, gateways, progress.toString(), "" + BITCOIN, "6000000", "100", "" + HUNDREDTH);
        ProcessBuilder program = Jvm.process(Distribution.current(), List.of(), MarketMaker.class, arguments);
        program.environment().put("MERIDIAN_PASSWORD", cluster.passwords().of(BOB));
        return program.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    }

    private static String nextPosition(Process maker, String passedOver) {
        return maker.inputReader()
                .lines()
                .filter(line -> line.startsWith("position") && !line.startsWith(passedOver))
                .findFirst()
                .orElseThrow();
    }
}
