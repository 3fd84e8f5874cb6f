package meridian.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sequencer that has been drained runs like any other, but may stop at any moment. */
class DrainedMemberTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int UNUSED_PORT = 1;

    @Test
    void theMembersAreNotChangedToASetThatNeedsDrainedOnes(@TempDir Path directory) {
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 5);
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(2));
            Shell.succeed(directory, "drain sequencer-1");
            Shell.succeed(directory, "drain sequencer-2");

            assertThat(Shell.on(directory, "members --set sequencer-1,sequencer-2,sequencer-3")
                            .output())
                    .contains("sequencer-1, which has been drained");

            Shell.succeed(directory, "members --set sequencer-3,sequencer-4,sequencer-5");
            assertThat(Shell.on(directory, "members --set sequencer-2,sequencer-3,sequencer-4,sequencer-5")
                            .output())
                    .contains("sequencer-2, which has been drained");
        }
    }

    @Test
    void norCanTheyBeDrainedBetweenTheCheckAndTheChange(@TempDir Path directory) throws IOException {
        try (LocalCluster local = sequencers(directory, 5)) {
            Cluster cluster = local.cluster();
            NodeConfig leader = cluster.awaitLeader(PATIENCE).node();
            List<String> drained = cluster.config().nodes().stream()
                    .map(NodeConfig::name)
                    .filter(name -> !name.equals(leader.name()))
                    .limit(2)
                    .toList();
            String members = leader.name() + "," + String.join(",", drained);
            List<Shell.Result> drains = new CopyOnWriteArrayList<>();
            // It stands in for the leader, and holds the change back until both drains have been tried.
            HttpServer between = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            between.createContext("/", exchange -> {
                try (exchange) {
                    boolean isChange = exchange.getRequestURI().getPath().endsWith("/members");
                    if (isChange && drains.isEmpty()) {
                        drained.forEach(name -> drains.add(Shell.on(directory, "drain " + name + " --timeout 1")));
                    }
                    JsonNode answer = isChange
                            ? cluster.action(leader, "members", Map.of("set", members))
                            : cluster.status(leader).json();
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(answer.toString().getBytes(UTF_8));
                }
            });
            between.start();
            try {
                Shell.Result change =
                        Shell.on(fileWith(local, leader, between.getAddress().getPort()), "members --set " + members);

                assertThat(drains).hasSize(2).allSatisfy(drain -> {
                    assertThat(drain.status()).isNotZero();
                    assertThat(drain.output()).contains("are being changed");
                });
                assertThat(change.status()).as(change.output()).isZero();
            } finally {
                between.stop(0);
            }
        }
    }

    @Test
    void aClaimStaysEndedAlthoughAllWhoSawItEndHaveRestarted(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = sequencers(directory, 3)) {
            Shell.succeed(directory, "drain sequencer-1");
            Shell.succeed(
                    fileWith(cluster, cluster.cluster().node("sequencer-3"), UNUSED_PORT), "drain --undo sequencer-1");

            for (String name : List.of("sequencer-1", "sequencer-2")) {
                cluster.process(name).stop();
                cluster.start(name);
                cluster.awaitReady(PATIENCE);
            }

            Shell.Result drain = Shell.on(directory, "drain sequencer-1 --timeout 1");
            assertThat(drain.status()).as(drain.output()).isZero();
        }
    }

    private static LocalCluster sequencers(Path directory, int count) {
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, count);
        LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        try {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** A cluster file in which that node has another port. */
    private static Path fileWith(LocalCluster cluster, NodeConfig node, int port) throws IOException {
        String text = Files.readString(cluster.clusterFile())
                .replace("port = " + node.port() + "\n", "port = " + port + "\n");
        return Files.writeString(cluster.directory().resolve("other.toml"), text);
    }
}
