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
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MistypedIdTest extends HistoryScene {
    @Test
    @ExpectedToFail(
            value = "KM3: a node claims its ID before the venue has accepted that",
            withExceptions = AssertionError.class)
    void aDirectoryOfAnEarlierReleaseCanGoBackToItsTrueId() throws IOException {
        create(new ClusterLayout(home)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        NodeConfig node = cluster.cluster().node("matching-1");
        cluster.process(node.name()).stop();
        Files.delete(node.directory().resolve("node")); // Release 0.4.0 wrote none.
        String file = Files.readString(cluster.clusterFile());
        Files.writeString(cluster.clusterFile(), file.replace("id = " + node.id() + "\n", "id = 77\n"));

        cluster.start(node.name());
        Await.until("the node", PATIENCE, () -> Await.unless(status(node.name()).answered(), "it is silent"));
        cluster.process(node.name()).stop();

        assertThatCode(() -> VoterId.check(node)).doesNotThrowAnyException();
    }
}
