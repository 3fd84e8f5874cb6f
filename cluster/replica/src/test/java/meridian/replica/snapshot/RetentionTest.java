package meridian.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.snapshot.SnapshotSources.Copy;
import org.junit.jupiter.api.Test;

class RetentionTest {
    @Test
    void historyStaysUntilTwoSnapshotsAreEachHeldTwice() {
        assertThat(Retention.of(List.of(100L, 100L, 200L), 2, 1_000, 0, Long.MAX_VALUE, 8)
                        .base())
                .isZero();
        assertThat(Retention.of(List.of(100L, 100L, 200L, 200L), 2, 1_000, 0, Long.MAX_VALUE, 8)
                        .base())
                .isEqualTo(100);
    }

    @Test
    void aStandInOnTheSnapshottersOwnMachineIsNoSecondCopy() {
        NodeConfig alive = node("snapshotter-a", NodeRole.SNAPSHOTTER, "a");
        List<NodeConfig> snapshotters = List.of(alive, node("snapshotter-b", NodeRole.SNAPSHOTTER, "b"));
        List<Copy> copies = List.of(
                new Copy(100, alive),
                new Copy(100, node("risk-a", NodeRole.RISK, "a")),
                new Copy(200, alive),
                new Copy(200, node("risk-c", NodeRole.RISK, "c")));

        assertThat(Retention.independentCopies(copies, snapshotters)).containsExactly(100L, 200L, 200L);
    }

    private static NodeConfig node(String name, NodeRole role, String host) {
        return new NodeConfig(1, name, role, host, 1, Path.of(name));
    }

    @Test
    void theWindowIsKeptHoweverManySnapshotsCoverIt() {
        Retention retention = Retention.of(List.of(100L, 200L, 300L, 400L), 1, 250, 0, Long.MAX_VALUE, 8);

        assertThat(retention.base()).isEqualTo(200);
        assertThat(retention.kept()).containsExactlyInAnyOrder(200L, 300L, 400L);
    }

    @Test
    void aStreamThatIsTooLargeLosesPartOfTheWindow() {
        assertThat(Retention.of(List.of(100L, 200L, 300L, 400L), 1, -1_000, 150, Long.MAX_VALUE, 8)
                        .base())
                .isEqualTo(200);
    }

    @Test
    void aSnapshotterThatIsStillReplayingDropsNothingThatItHasYetToArchive() {
        Retention retention = Retention.of(List.of(100L, 200L, 300L, 400L), 1, 0, 999, 150, 8);

        assertThat(retention.base()).isEqualTo(100);
        assertThat(retention.kept()).contains(100L);
    }

    @Test
    void noSizeDropsWhatTwoSnapshotsHeldTwiceDoNotCover() {
        assertThat(Retention.of(List.of(), 2, 0, 999, Long.MAX_VALUE, 8).base()).isZero();
        assertThat(Retention.of(List.of(100L, 100L, 200L), 2, 0, 999, Long.MAX_VALUE, 8)
                        .base())
                .isZero();
        assertThat(Retention.of(List.of(100L, 100L, 200L, 200L, 300L), 2, 0, 999, Long.MAX_VALUE, 8)
                        .base())
                .isEqualTo(100);
    }

    @Test
    void theBaseFollowsALongWindowWithFewSnapshots() {
        long window = 1_000;
        List<Long> held = new ArrayList<>();
        for (long head = 10; head <= 20_000; head += 10) {
            held.add(head);
            Retention retention = Retention.of(held, 1, head - window, 0, Long.MAX_VALUE, 8);
            held.retainAll(retention.kept());

            assertThat(held).hasSizeLessThanOrEqualTo(8).contains(head);
            assertThat(head - retention.base()).isBetween(Math.min(head, window), 2 * window);
        }
    }
}
