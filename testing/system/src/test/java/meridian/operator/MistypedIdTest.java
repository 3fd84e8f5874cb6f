package meridian.operator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import meridian.operator.cluster.Await;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.VoterId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MistypedIdTest extends HistoryScene {
    @ParameterizedTest
    @ValueSource(strings = {"matching-1", "sequencer-1"})
    void aDirectoryOfAnEarlierReleaseCanGoBackToItsTrueId(String name) throws IOException {
        create(new ClusterLayout(home)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        NodeConfig node = cluster.cluster().node(name);
        awaitClaim(node);
        cluster.process(node.name()).stop();
        Files.delete(node.directory().resolve("node")); // Release 0.4.0 wrote none.
        String file = Files.readString(cluster.clusterFile());
        Files.writeString(cluster.clusterFile(), file.replace("id = " + node.id() + "\n", "id = 77\n"));

        cluster.start(node.name());
        Await.until("the node", PATIENCE, () -> Await.unless(status(node.name()).answered(), "it is silent"));
        cluster.process(node.name()).stop();

        assertThatCode(() -> VoterId.check(node)).doesNotThrowAnyException();

        Files.writeString(cluster.clusterFile(), file);
        cluster.start(name);
        cluster.awaitReady(PATIENCE);
        awaitClaim(node);
    }

    private static void awaitClaim(NodeConfig node) {
        Await.until(
                "its claim",
                PATIENCE,
                () -> Await.unless(Files.exists(node.directory().resolve("node")), "there is none"));
    }
}
