package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteRulesTest {
    @TempDir
    private Path directory;

    @Test
    void twoWholeSitesReadBackTheSame() throws IOException {
        ClusterConfig cluster = withSites("east", "west");

        assertThat(writtenAndRead(cluster)).isEqualTo(cluster);
        assertThat(cluster.site("west").firstWitnesses())
                .extracting(NodeConfig::name)
                .containsExactly("west-matching-1", "west-matching-2", "west-matching-3");
    }

    @ParameterizedTest
    @CsvSource({
        "west-sequencer-3, has 2 with the role sequencer at the site west",
        "east-relay-1, has 0 with the role relay at the site east"
    })
    void aSiteThatCouldNotRunTheVenueIsRefused(String missing, String message) {
        ClusterConfig whole = withSites("east", "west");
        ClusterConfig cluster = whole.withNodes(whole.nodes().stream()
                .filter(node -> !node.name().equals(missing))
                .toList());

        assertThatThrownBy(() -> writtenAndRead(cluster)).hasMessageContaining(message);
    }

    @Test
    void soIsAThirdSiteOrANodeWithoutOne() {
        assertThatThrownBy(() -> writtenAndRead(withSites("east", "west", "West")))
                .hasMessageContaining("east, west, West, but there can be only two");
        assertThatThrownBy(() -> writtenAndRead(withSites("east", "")))
                .hasMessageContaining("'site' must be given for every node or for none");
    }

    private ClusterConfig withSites(String... sites) {
        ClusterConfig one = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 4)
                .basePort(9000)
                .build();
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 0; i < sites.length; i++) {
            String host = "127.0.0." + (i + 1);
            for (NodeConfig node : one.nodes()) {
                String name = sites[i].isEmpty() ? node.name() : sites[i] + "-" + node.name();
                nodes.add(new NodeConfig(
                        nodes.size() + 1,
                        name,
                        node.roles(),
                        host,
                        host,
                        host,
                        node.port(),
                        node.directory(),
                        "",
                        sites[i]));
            }
        }
        return one.withNodes(nodes);
    }

    private ClusterConfig writtenAndRead(ClusterConfig cluster) throws IOException {
        Path file = directory.resolve("cluster.toml");
        ClusterFile.write(cluster, file);
        return ClusterFile.read(file);
    }
}
