package meridian.harness.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.NodeActionDecoder;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class NodeActionsTest {
    private static final List<String> MAJORITY = List.of("sequencer-1", "sequencer-2");

    @Test
    void anActionIsSequencedWithItsOperatorEvenIfThereWasNoQuorumAndItsNodeThenCrashed(@TempDir Path directory)
            throws IOException {
        try (RunningVenue venue = newVenue(directory)) {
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
            Path file = frontEnd.directory()
                    .resolve("actions")
                    .toFile()
                    .listFiles()[0]
                    .toPath();
            byte[] pending = Files.readAllBytes(file);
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

            // As if it had crashed between the commit and the deletion.
            venue.cluster.process("frontend-1").kill();
            Files.write(file, pending);
            venue.cluster.start("frontend-1");
            venue.awaitReady();
            awaitRecorded(venue, frontEnd);
            assertThat(actionsSequencedBeforeOneMore(venue, risk)).isEqualTo(2);
        }
    }

    @Test
    void anActionIsSequencedEvenIfItsNodeLosesItsDiskWhileThereIsNoQuorum(@TempDir Path directory) throws IOException {
        try (RunningVenue venue = newVenue(directory)) {
            MAJORITY.forEach(name -> venue.cluster.process(name).kill());
            venue.cluster.process("sequencer-3").kill();
            new AdminClient().action(venue.cluster.cluster().node("frontend-1"), "drain", Map.of("on", false));
            venue.cluster.wipe("frontend-1");
            List.of("frontend-1", "sequencer-1", "sequencer-2", "sequencer-3").forEach(venue.cluster::start);
            venue.awaitReady();
            venue.await(
                    "every copy to be handed back",
                    () -> venue.cluster.config().nodes().stream()
                            .map(node -> node.directory()
                                    .resolve("action-copies")
                                    .toFile()
                                    .list())
                            .allMatch(copies -> copies == null || copies.length == 0));

            assertThat(actionsSequencedBeforeOneMore(
                            venue, venue.cluster.cluster().node("risk-1")))
                    .isOne();
            assertThat(actions(venue).get(0))
                    .contains(
                            "node " + venue.cluster.cluster().node("frontend-1").id(),
                            "requestedBy=" + AdminClient.operatorName(),
                            "action=drain {on=false} (kept by ");
        }
    }

    /** From the stream itself, since {@code replay --actions} lists a repeat only once. */
    private static long actionsSequencedBeforeOneMore(RunningVenue venue, NodeConfig node) throws IOException {
        long before = venue.status("relay-1").number("sequence");
        new AdminClient().action(node, "snapshot", Map.of());
        List<Long> sequences = new ArrayList<>();
        venue.await("the last action to be stored", () -> {
            sequences.clear();
            boolean[] found = {false};
            SegmentReader.replay(
                    StreamLog.directoryIn(venue.directory("relay-1")),
                    1,
                    Long.MAX_VALUE,
                    (sequence, time, kind, writerId, payload, offset, length) -> {
                        if (kind == RecordKind.SERVICE
                                && Envelope.templateId(payload, offset) == NodeActionDecoder.TEMPLATE_ID) {
                            sequences.add(sequence);
                            found[0] |= writerId == node.id() && sequence > before;
                        }
                    });
            return found[0];
        });
        return sequences.size() - 1;
    }

    private static RunningVenue newVenue(Path directory) {
        return new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 1)
                .count("frontend", 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0));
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
