package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterId;
import meridian.platform.config.ClusterLayout;
import meridian.platform.disk.DataFormat;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Following docs/deploying.md with a step left out. */
class NodeCommandTest {
    @TempDir
    Path directory;

    @Test
    void aNodeRefusesToStartUntilItsSetupIsSafe() throws IOException {
        Path file = Files.copy(Path.of("../../deploy/cluster.toml"), directory.resolve("cluster.toml"));
        String matching = ClusterFile.read(file).nodes(NodeRole.MATCHING).get(0).name();
        assertThat(refusal(file, matching)).contains("'operator_credential' is empty; 'meridian credential' makes one");
        assertThat(refusal(file)).contains("'cluster_id' is missing", "'meridian found'", "'meridian migrate'");
        Files.writeString(file, ClusterId.putInto(Files.readString(file), 7));
        assertThat(refusal(file)).as("a front end needs no credential").contains("make it with 'meridian keys'");

        String credential =
                Shell.run("credential", "--cluster", file.toString()).output();
        Files.writeString(file, Files.readString(file).replace("operator_credential = \"\"", credential));
        assertThat(refusal(file)).contains("make it with 'meridian keys'");

        Shell.run("keys", "--cluster", file.toString());
        Files.writeString(directory.resolve("keys/nodes/orders-a.key"), "cut short");
        assertThat(refusal(file)).contains("orders-a.key", "copy it to this machine again");

        Files.writeString(file, Files.readString(file).replace("keys = \"keys\"", ""));
        assertThat(refusal(file)).contains("would listen on 10.0.0.1 without TLS", "--insecure");

        Files.writeString(file, Files.readString(file).replace("orders-a", "orders-z"));
        assertThat(refusal(file)).contains("no node 'orders-a'");

        Files.writeString(file, Files.readString(file).replace("election_timeout_ms", "election_timeout"));
        assertThat(refusal(file)).contains("election_timeout");
    }

    @Test
    void foundingAlwaysMakesANewIdAndNoNodeStartsOnAnotherClustersDirectory() throws IOException {
        Path file = directory.resolve("cluster.toml");
        ClusterFile.write(
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 3).build(), file);
        Path founder = directory.resolve("sequencer-1");
        found(file);
        long first = ClusterFile.read(file).id();
        found(file);
        long second = ClusterFile.read(file).id();
        assertThat(second).isNotIn(first, ClusterConfig.NOT_FOUNDED);
        assertThat(ClusterId.isFounder(founder, first)).isFalse();
        assertThat(ClusterId.isFounder(founder, second)).isTrue();

        DataFormat.setAside(founder, 0);
        ClusterId.claim(founder, first);

        assertThat(refusal(file, "sequencer-1"))
                .contains("is another cluster's", ClusterId.text(first), ClusterId.text(second));
        assertThat(found(file)).contains("nothing was changed");
        assertThat(ClusterFile.read(file).id()).isEqualTo(second);
    }

    private static String found(Path file) {
        return Shell.run("found", "sequencer-1", "--cluster", file.toString()).output();
    }

    /** Each gets a name that release 0.1.0 left in such a node's directory. */
    @ParameterizedTest
    @CsvSource({
        "SEQUENCER, raft",
        "RELAY, stream",
        "MATCHING, snapshots",
        "GATEWAY, snapshots",
        "RISK, snapshots",
        "MARKETDATA, snapshots",
        "DROPCOPY, snapshots",
        "SNAPSHOTTER, output"
    })
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void everyKindOfNodeRefusesAnotherReleasesData(NodeRole role, String written) throws IOException {
        try (LocalCluster cluster =
                LocalCluster.create(Layout.SPREAD.withTwoFrontEnds(directory), node -> Launch.supervised())) {
            NodeConfig node = cluster.config().nodes(role).get(0);
            Path file = directory.resolve("cluster.toml");
            Files.createDirectories(node.directory().resolve(written));

            assertThat(refusal(file, node.name()))
                    .contains(node.directory() + " holds '" + written + "'", "release 0.1.0");
            assertThat(node.directory().toFile().list()).containsExactly(written);

            String later = Integer.toString(
                    Integer.parseInt(DataFormat.CURRENT) + KnownVersions.ALL.newest() + 1 - ClusterVersions.FIRST);
            for (String earlierOrLater : new String[] {"2", "3", "4", "5", later, "6"}) {
                Files.writeString(node.directory().resolve("format"), earlierOrLater + "\n");
                assertThat(refusal(file, node.name())).contains("data format '" + earlierOrLater + "'");
            }
            assertThat(refusal(file, node.name())).contains("'meridian migrate'");
        }
    }

    private static String refusal(Path file) throws IOException {
        return refusal(file, "orders-a");
    }

    /** Systemd must not start it again and again. */
    private static String refusal(Path file, String node) throws IOException {
        Shell.Result result = Shell.run("node", node, "--cluster", file.toString());
        assertThat(Files.readAllLines(Path.of("../../deploy/systemd/meridian@.service")))
                .contains("RestartPreventExitStatus=" + result.status());
        return result.output();
    }
}
