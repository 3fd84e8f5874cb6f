package meridian.platform.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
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

    @Test
    void aThirdSiteWithOnlySequencersIsTheArbiterWhereverItIsListed() throws IOException {
        ClusterConfig cluster = writtenAndRead(withOnly("north-sequencer-1", withSites("north", "east", "west")));

        assertThat(cluster.sites()).containsExactly("east", "west");
        assertThat(cluster.firstSite().places()).containsExactly("east");
        assertThat(cluster.nodes().stream().filter(cluster::isArbiter))
                .extracting(NodeConfig::name)
                .containsExactly("north-sequencer-1");
        assertThat(cluster.firstVoters()).hasSize(7);
        assertThat(cluster.placesNeededBy(
                        cluster.firstVoters().stream().map(NodeConfig::id).toList()))
                .isEmpty();
    }

    @Test
    void twoSitesAloneBothVoteUnlessTheFileAcceptsALoss() throws IOException {
        ClusterConfig cluster = withSites("east", "west");
        ClusterConfig lossy = writtenAndRead(acceptingALoss(cluster));

        assertThat(cluster.firstVoters()).hasSize(6);
        assertThat(lossy.firstVoters()).extracting(NodeConfig::site).containsExactly("east", "east", "east");
        assertThatThrownBy(() -> writtenAndRead(
                        acceptingALoss(withOnly("north-sequencer-1", withSites("east", "west", "north")))))
                .hasMessageContaining("for two sites without an arbiter");
    }

    private static ClusterConfig acceptingALoss(ClusterConfig cluster) {
        return new ClusterConfig(cluster.name(), "", cluster.nodes(), Map.of(Setting.ACCEPT_UNBOUNDED_LOSS, 1L));
    }

    @Test
    void withAnArbiterNoSiteMayHaveMostOfTheSequencers() {
        ClusterConfig even = withOnly("north-sequencer-1", withSites("east", "west", "north"));
        List<NodeConfig> nodes = new ArrayList<>(even.nodes());
        for (int id = 100; id < 102; id++) {
            String host = "127.0.1." + id;
            nodes.add(new NodeConfig(
                    id,
                    "more-" + id,
                    Set.of(NodeRole.SEQUENCER),
                    host,
                    host,
                    host,
                    9000,
                    directory.resolve(host),
                    "",
                    "east"));
        }

        assertThatThrownBy(() -> writtenAndRead(even.withNodes(nodes)))
                .hasMessageContaining("has 5 of its 9 sequencers at the site east");
    }

    @ParameterizedTest
    @CsvSource({
        "north-sequencer-1, 1000, a third that has nothing but relays",
        "north-relay-1, 0, 'the role sequencer, or set max_loss_ms'",
        "north-relay-1, 499, under 500"
    })
    void theArbiterIsARelayExactlyIfALossIsAllowed(String atNorth, long millis, String message) {
        List<NodeConfig> nodes =
                withOnly(atNorth, withSites("east", "west", "north")).nodes();
        ClusterConfig cluster = new ClusterConfig("far", "", nodes, Map.of(Setting.MAX_LOSS_MS, millis));

        assertThatThrownBy(() -> writtenAndRead(cluster)).hasMessageContaining(message);
    }

    private static ClusterConfig withOnly(String atNorth, ClusterConfig cluster) {
        return cluster.withNodes(cluster.nodes().stream()
                .filter(node -> !node.site().equals("north") || node.name().equals(atNorth))
                .toList());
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
