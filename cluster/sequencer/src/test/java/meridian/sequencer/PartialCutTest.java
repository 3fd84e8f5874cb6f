package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
@Tag("slow")
class PartialCutTest {
    private static final String ONE_END = "sequencer-1";
    private static final String OTHER_END = "sequencer-3";
    private static final int NOBODYS_PORT = 1;

    /** Of five, one is down as well. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatIsCutOffFromOneVoterHandsOverToOneBetweenThem(int members, @TempDir Path directory)
            throws Exception {
        try (Cluster cluster = Cluster.of(directory, members)) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            cluster.names().stream().skip(4).forEach(cluster::crash);
            restartApartFrom(OTHER_END, ONE_END, cluster);

            cluster.await("it to hand over", () -> {
                for (String leader : cluster.leaders()) {
                    if (!leader.equals(ONE_END)) {
                        giveBackTheLead(leader, cluster);
                    }
                }
                return cluster.status(ONE_END).get("events").toString().contains(": it is cut off from a voter");
            });

            cluster.trade(100);
        }
    }

    @Test
    void aLeaderDoesNotMissAVoterThatItsFileNoLongerLists(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 5)) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            cluster.crash(ONE_END);
            cluster.useFile(cluster.fileWithout(List.of(OTHER_END)));
            cluster.start(ONE_END);
            cluster.crash("sequencer-5");

            cluster.await(
                    "it to miss the dead one",
                    () -> cluster.status(ONE_END).get("out_of_reach").toString().contains("sequencer-5"));

            assertThat(cluster.status(ONE_END)).containsEntry("out_of_reach", List.of("sequencer-5"));
        }
    }

    private static void giveBackTheLead(String leader, Cluster cluster) {
        try {
            cluster.post(leader, "/admin/transfer", Map.of("to", ONE_END));
        } catch (Exception notYet) {
            assertThat(notYet).isInstanceOf(IOException.class);
        }
    }

    private static void restartApartFrom(String lost, String member, Cluster cluster) throws IOException {
        ClusterConfig file = cluster.file();
        List<NodeConfig> misplaced = file.nodes().stream()
                .map(node -> node.name().equals(lost)
                        ? new NodeConfig(node.id(), lost, node.roles(), node.host(), NOBODYS_PORT, node.directory())
                        : node)
                .toList();
        cluster.crash(member);
        cluster.useFile(new ClusterConfig(file.name(), "", misplaced, file.settings()));
        cluster.start(member);
    }
}
