package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import meridian.operator.cluster.ActionCopies;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No sequencer runs, so every action's note has to wait. */
class ActionCopiesTest {
    private ClusterConfig cluster;
    private LiveNode relay;
    private LiveNode frontEnd;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes(NodeRole.ORDERS, 1)
                .withKeys()
                .build();
        KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));
        frontEnd = start("orders-1");
        frontEnd.admin().action("drain", parameters -> Map.of());
    }

    @AfterEach
    void stop() {
        Stream.of(relay, frontEnd).filter(Objects::nonNull).forEach(LiveNode::close);
    }

    @Test
    void aNodeThatWasDownGetsItsCopyLaterAndHandsItBackToAnEmptyDisk() throws IOException {
        drain();
        relay = start("relay-1");
        KeyedVenue.await("a copy", () -> !filesIn(relay, "action-copies").isEmpty());

        replaceTheFrontEndsDisk();

        KeyedVenue.await("the note to be back", () -> hasItsNote(frontEnd));
    }

    @Test
    void neitherAFrontEndNorAnOperatorCanHandANodeANote() {
        relay = start("relay-1");

        assertThatThrownBy(() -> handBack(frontEnd.newAdminClient()))
                .hasMessageContaining("a front end keeps no notes");
        assertThatThrownBy(() -> handBack(new AdminClient(cluster.keys())))
                .hasMessageContaining("for the cluster's nodes");
    }

    @Test
    @ExpectedToFail(
            value = "K38: a node that reaches no other has only its own disk for an action's record",
            withExceptions = AssertionError.class)
    void theNoteOfANodeThatReachedNobodyOutlivesItsDisk() throws IOException {
        drain();

        replaceTheFrontEndsDisk();
        relay = start("relay-1");

        assertThat(hasItsNote(frontEnd) || !filesIn(relay, "action-copies").isEmpty())
                .isTrue();
    }

    /** It gives the sequencer's name as its own. */
    private void handBack(AdminClient client) throws IOException {
        client.peerAction(cluster.node("sequencer-1").orElseThrow(), relay.config(), "take-action-back", Map.of());
    }

    private void drain() throws IOException {
        new AdminClient(cluster.keys()).action(frontEnd.config(), "drain", Map.of());
    }

    private void replaceTheFrontEndsDisk() {
        frontEnd.close();
        IoUtil.delete(frontEnd.config().directory().toFile(), false);
        frontEnd = start("orders-1");
    }

    private LiveNode start(String name) {
        LiveNode node = LiveNode.embedded(cluster, name);
        ActionCopies.start(node);
        return node;
    }

    private static boolean hasItsNote(LiveNode node) {
        return !filesIn(node, "actions").isEmpty();
    }

    private static List<String> filesIn(LiveNode node, String directory) {
        String[] names = node.config().directory().resolve(directory).toFile().list();
        return names == null ? List.of() : List.of(names);
    }
}
