package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host that stops all sequencers at once has lost no leader (journal/bugs/T7). */
class PausedMachineTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** So long that no busy machine makes an election by itself. */
    private static final long TIMEOUT_MILLIS = 1_500;

    @Test
    void theLeaderKeepsItsTerm(@TempDir Path directory) throws Exception {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .set(Setting.ELECTION_TIMEOUT_MS, TIMEOUT_MILLIS)
                .set(Setting.WARM_UP_MS, 0);
        try (LocalCluster local =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            local.form(Set.of());
            local.awaitReady(PATIENCE);
            long term = local.cluster().awaitLeader(PATIENCE).number("term");

            signalAll(local, "STOP");
            Thread.sleep(4 * TIMEOUT_MILLIS);
            signalAll(local, "CONT");
            Thread.sleep(TIMEOUT_MILLIS);

            NodeStatus leader = local.cluster().awaitLeader(PATIENCE);
            assertThat(leader.number("term")).isEqualTo(term);
        }
    }

    private static void signalAll(LocalCluster local, String signal) throws Exception {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"));
        for (NodeConfig node : local.config().nodes()) {
            command.add(Long.toString(
                    local.process(node.name()).handle().orElseThrow().pid()));
        }
        assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    }
}
