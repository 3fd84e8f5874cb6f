package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.operator.cluster.Await;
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

    @Test
    void anOperatorWhoseKeyIsMissingIsToldSo() throws IOException {
        Path file = clusterWithKeys();
        Path key = deleteOwnKey(file);

        try (LiveNode node = LiveNode.embedded(ClusterFile.read(file), "sequencer-1")) {
            node.admin().action("put-back", parameters -> Map.of());

            assertThat(onceItAnswers(file, "put-back sequencer-1 --reason test", "certificate"))
                    .contains("has no key at " + key, "MERIDIAN_OPERATOR");
            assertThat(Shell.on(file, "status").output()).contains("has no key at " + key, "MERIDIAN_OPERATOR");
        }
    }

    @Test
    void aCapacityThatIsNotShownIsNotTakenForZero() throws IOException {
        Path file = clusterWithKeys();
        deleteOwnKey(file);

        try (LiveNode node = LiveNode.embedded(ClusterFile.read(file), "matching-1")) {
            node.admin().gauge("capacity", "", () -> 2_000_000);
            node.admin().gauge("heap_needed_bytes", "", () -> 1L << 50);

            assertThat(onceItAnswers(file, "status", "could take a heap")).contains("the venue's capacity could take");
        }
    }

    private static Path deleteOwnKey(Path file) throws IOException {
        Path key = ClusterFile.read(file)
                .keys()
                .orElseThrow()
                .operator(AdminClient.operatorName())
                .privateKey();
        Files.delete(key);
        return key;
    }

    /** A first handshake can take longer than a command waits. */
    private static String onceItAnswers(Path file, String command, String sign) {
        return Await.found(
                command,
                Duration.ofMinutes(1),
                "it never says '" + sign + "'",
                () -> Optional.of(Shell.on(file, command).output()).filter(output -> output.contains(sign)));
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
