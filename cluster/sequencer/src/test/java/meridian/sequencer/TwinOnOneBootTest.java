package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class TwinOnOneBootTest {
    /** Its disk and its memory agree, and neither shows what its stand-in acknowledged. Nor does the other survivor's. */
    @Test
    void aMemberThatWasStoodInForDoesNotCarryOnAsIfItHadOnlyPaused(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            ClusterConfig file = cluster.file();
            String holder = "sequencer-1";
            String absent = "sequencer-2";
            String replaced = "sequencer-3";
            cluster.crash(replaced);
            cluster.useFile(withDirectory(file, replaced, directory.resolve("stand-in")));
            cluster.start(replaced);
            cluster.awaitAllReady();
            cluster.awaitAllSealed();
            cluster.crash(absent);
            cluster.trade(100);
            cluster.crash(holder);
            cluster.crash(replaced);

            cluster.useFile(file);
            cluster.start(replaced);
            cluster.await("it to carry on", () -> cluster.whyNotReady(replaced).contains("there is no leader"));
            cluster.start(absent);

            cluster.await(
                    "it to wait, or a leader",
                    () -> cluster.whyNotReady(replaced).contains("waiting for sequencers")
                            || !cluster.leaders().isEmpty());
            assertThat(cluster.leaders()).isEmpty();
            cluster.start(holder);
            cluster.trade(100);
            cluster.stopAndCheckStreams();
        }
    }

    private static ClusterConfig withDirectory(ClusterConfig file, String name, Path directory) {
        List<NodeConfig> nodes = file.nodes().stream()
                .map(node -> node.name().equals(name)
                        ? new NodeConfig(node.id(), name, node.roles(), node.host(), node.port(), directory)
                        : node)
                .toList();
        return new ClusterConfig(file.name(), "", nodes, file.settings());
    }
}
