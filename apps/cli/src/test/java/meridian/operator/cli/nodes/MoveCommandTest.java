package meridian.operator.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class MoveCommandTest {
    private static final NodeStatus WEST_WITH_A_GAP = snapshotter("west", 500, 1);
    private static final NodeStatus DEAD =
            new NodeStatus(snapshotter("east", 0, 0).node(), MissingNode.getInstance());

    @Test
    void aDeadSnapshotterOfTheOldSiteHoldsUpNoMoveThatLosesNothing() {
        assertThat(MoveCommand.whyArchivesLack("west", List.of(DEAD, snapshotter("east", 500, 1), WEST_WITH_A_GAP)))
                .isEmpty();
    }

    @Test
    void aMoveWaitsForWhatTheVenueHasOrMayHave() {
        assertThat(MoveCommand.whyArchivesLack("west", List.of(DEAD, snapshotter("east", 100, 0), WEST_WITH_A_GAP)))
                .isPresent();
        assertThat(MoveCommand.whyArchivesLack("west", List.of(snapshotter("east", 500, 1), WEST_WITH_A_GAP)))
                .isPresent();
        assertThat(MoveCommand.whyArchivesLack("west", List.of(DEAD, WEST_WITH_A_GAP))
                        .orElseThrow())
                .contains("east-risk: does not answer");
    }

    @Test
    void aSmallerHeapMustHoldTheState() {
        assertThat(MoveCommand.whyHeapsAreTooSmall("west", List.of(withHeap("east", 4_000), withHeap("west", 2_500))))
                .isEmpty();
        assertThat(MoveCommand.whyHeapsAreTooSmall("west", List.of(withHeap("east", 4_000), withHeap("west", 2_400))))
                .isPresent();
    }

    private static NodeStatus withHeap(String site, long bytes) {
        return new NodeStatus(
                snapshotter(site, 0, 0).node(),
                JsonNodeFactory.instance
                        .objectNode()
                        .put("ready", true)
                        .put("standby", site.equals("west") ? 1 : 0)
                        .put("footprint_bytes", 1_000)
                        .put("heap_max_bytes", bytes));
    }

    private static NodeStatus snapshotter(String site, long archivedAfter, int replayableGaps) {
        return new NodeStatus(
                new NodeConfig(
                        1, site + "-risk", Set.of(NodeRole.SNAPSHOTTER), site, site, site, 1, Path.of(site), "", site),
                JsonNodeFactory.instance
                        .objectNode()
                        .put("ready", true)
                        .put("archived_after", archivedAfter)
                        .put("archive_expired_through", 100)
                        .put("archive_replayable_gaps", replayableGaps));
    }
}
