package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.operator.cluster.Cluster;
import meridian.operator.keys.KeyMaker;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator whose keys do not fit a running node's is not told that it is down, nor that no sequencer leads (S43). */
class OutdatedKeysTest {
    @TempDir
    Path directory;

    @Test
    void aFailedHandshakeIsNotTakenForADeadNode() throws IOException {
        Path theirs = clusterWithKeys();
        Path mine = Files.createDirectory(directory.resolve("mine")).resolve("cluster.toml");
        Files.writeString(
                mine,
                Files.readString(theirs)
                        .replace(directory.toString(), mine.getParent().toString()));
        KeyMaker.makeMissing(ClusterFile.read(mine), List.of(AdminClient.operatorName()));

        try (LiveNode running = LiveNode.embedded(ClusterFile.read(theirs), "sequencer-1");
                LiveNode replica = LiveNode.embedded(ClusterFile.read(theirs), "matching-1")) {
            String name = running.config().name();
            // A first handshake can take longer than a status waits.
            assertThatThrownBy(() -> new Cluster(ClusterFile.read(mine)).awaitLeader(Duration.ofSeconds(10)))
                    .hasMessageContainingAll("no sequencer answers", name + ": ", "keys.md");

            Shell.Result status = Shell.on(mine, "status");
            assertThat(status.status()).isNotZero();
            assertThat(status.output())
                    .containsPattern(name + " +unknown .*keys.md")
                    .containsPattern("sequencer-2 +down ");
            assertThat(Shell.on(mine, "hashes").output())
                    .containsPattern(replica.config().name() + ": .*keys.md");
            assertThat(Shell.on(mine, "readdress").output()).containsPattern(name + " .*keys.md");
        }
    }

    @Test
    void whoeverHearsNoSequencerDoesNotSayThatNoneLeads() throws IOException {
        Cluster silent = new Cluster(ClusterFile.read(clusterWithKeys()));

        assertThatThrownBy(() -> silent.awaitLeader(Duration.ofMillis(1)))
                .hasMessageContaining("no sequencer answers")
                .hasMessageNotContaining("keys.md");
    }

    private Path clusterWithKeys() throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys()
                .build();
        KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));
        Path file = directory.resolve("cluster.toml");
        ClusterFile.write(cluster, file);
        return file;
    }
}
