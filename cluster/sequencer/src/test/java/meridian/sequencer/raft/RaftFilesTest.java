package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.ConfigException;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFilesTest {
    @Test
    void aSpareNeverTakesThePlaceOfASegment(@TempDir Path directory) throws IOException {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            RaftFiles files = new RaftFiles(node);
            Path current = Files.createDirectories(files.logDirectory());
            Path written = write(current.resolve("log_inprogress_7"), "RaftLog1 and an entry");
            Path next = current.resolve("log_inprogress_8");
            Path spare = write(files.takeSpare(), "spare");

            assertThatIOException().isThrownBy(() -> files.placeSpare(spare, written));
            files.placeSpare(spare, next);

            assertThat(written).hasContent("RaftLog1 and an entry");
            assertThat(next).hasContent("spare");
            assertThat(files.segments()).hasSize(2);
        }
    }

    @Test
    void aLogIsNotTakenForLostBecauseTheClusterHasBeenRenamed(@TempDir Path directory) throws IOException {
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        Path home = Files.createDirectories(cluster.nodes().get(0).directory());
        EmptyLog.write(home, cluster, 1);
        ClusterConfig renamed = new ClusterConfig("london", "", cluster.nodes(), cluster.settings());

        try (LiveNode node = LiveNode.embedded(renamed, "sequencer-1")) {
            assertThatThrownBy(() -> new RaftFiles(node).prepareForOpening())
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("another name than 'london'");
        }

        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            RaftFiles files = new RaftFiles(node);
            files.prepareForOpening();
            assertThat(files.isMarkedLost()).isFalse();
        }
    }

    private static Path write(Path file, String contents) throws IOException {
        return Files.writeString(file, contents, StandardCharsets.US_ASCII);
    }
}
