package meridian.harness.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeActionsTest {
    private static final List<String> MAJORITY = List.of("sequencer-1", "sequencer-2");

    @Test
    void anActionIsSequencedWithItsOperatorEvenIfThereWasNoQuorumAndItsNodeThenCrashed(@TempDir Path directory)
            throws IOException {
        try (RunningVenue venue = new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 1)
                .count("frontend", 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0))) {
            NodeConfig frontEnd = venue.cluster.cluster().node("frontend-1");
            NodeConfig risk = venue.cluster.cluster().node("risk-1");
            new AdminClient().action(risk, "snapshot", Map.of());
            awaitRecorded(venue, risk);

            MAJORITY.forEach(name -> venue.cluster.process(name).kill());
            assertThat(new AdminClient()
                            .action(frontEnd, "drain", Map.of("on", false))
                            .has("draining"))
                    .isTrue();
            venue.cluster.process("frontend-1").kill();
            venue.cluster.start("frontend-1");
            MAJORITY.forEach(venue.cluster::start);
            venue.awaitReady();
            awaitRecorded(venue, frontEnd);

            venue.await("both to be read", () -> actions(venue).size() >= 2);
            String by = " requestedBy=" + AdminClient.operatorName();
            assertThat(actions(venue))
                    .satisfiesExactly(
                            line -> assertThat(line).contains("node " + risk.id(), by, "action=snapshot"),
                            line -> assertThat(line).contains("node " + frontEnd.id(), by, "action=drain {on=false}"));
            assertThat(venue.meridian(0, "hashes", "--replay")).contains("all that answered agree");
        }
    }

    private static void awaitRecorded(RunningVenue venue, NodeConfig node) {
        venue.await(
                node.name() + " to have nothing left to record",
                () -> node.directory().resolve("actions").toFile().list().length == 0);
    }

    private static List<String> actions(RunningVenue venue) {
        return venue.meridian(0, "replay", "--actions").lines().toList();
    }
}
