package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sequencer that has been drained runs like any other, but may stop at any moment. */
class DrainedMemberTest {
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
}
