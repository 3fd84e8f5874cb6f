package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each member reaches the others through proxies, so that what it sends them can be held to a rate. */
@Timeout(180)
@Tag("slow")
class SlowLinkTest {
    /** To each follower. The traders offer three times as much. */
    private static final int SLOW_BYTES_PER_SECOND = 3 << 20;

    /** Otherwise an entry that is long on its way passes for silence, and the leader is replaced by chance. */
    private static final long ELECTION_TIMEOUT_MS = 1_000;

    private record Way(String from, SlowProxy proxy) {}

    private final List<Way> ways = new ArrayList<>();
    private Cluster cluster;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        cluster = new Cluster(directory, 3, 3, Map.of(Setting.ELECTION_TIMEOUT_MS, ELECTION_TIMEOUT_MS));
        ClusterConfig file = cluster.file();
        // Only a restart is sure to end the direct links. A starved member can sleep through a cut and keep them.
        List<String> members = cluster.names();
        members.forEach(cluster::crash);
        for (String name : members) {
            List<NodeConfig> nodes = new ArrayList<>();
            for (NodeConfig node : file.nodes()) {
                boolean peer = node.has(NodeRole.SEQUENCER) && !node.name().equals(name);
                nodes.add(peer ? behindAProxy(name, node) : node);
            }
            cluster.useFile(new ClusterConfig(file.name(), "", nodes, file.settings()));
            cluster.start(name);
        }
        cluster.await(
                "new links", () -> ways.stream().allMatch(way -> way.proxy().isUsed()));
        cluster.trade(100);
        cluster.awaitAllReady();
    }

    @AfterEach
    void stop() {
        cluster.close();
        ways.forEach(way -> CloseHelper.quietClose(way.proxy()));
    }

    @Test
    void aLeaderWithASlowLinkHandsOver() {
        String slow = cluster.leader();
        ways.stream()
                .filter(way -> way.from().equals(slow))
                .forEach(way -> way.proxy().limit(SLOW_BYTES_PER_SECOND));
        cluster.traders().forEach(Trader::keepSending);

        cluster.await("it to hand over", () -> handoversForASlowLink(slow) > 0);

        assertThat(cluster.leader()).isNotEqualTo(slow);
        cluster.awaitProgress();
        cluster.stopAndCheckStreams();
    }

    @Test
    void aLoadThatIsTooMuchForEveryLinkMovesTheLeadOnlyOnce() {
        ways.forEach(way -> way.proxy().limit(SLOW_BYTES_PER_SECOND));
        cluster.traders().forEach(Trader::keepSending);

        cluster.await("a handover", () -> handoversForASlowLink() > 0);
        Cluster.pause(5_000);

        assertThat(handoversForASlowLink()).isOne();
        ways.forEach(way -> way.proxy().lift());
        cluster.stopAndCheckStreams();
    }

    private long handoversForASlowLink() {
        return cluster.names().stream().mapToLong(this::handoversForASlowLink).sum();
    }

    private long handoversForASlowLink(String name) {
        String events = cluster.status(name).get("events").toString();
        return Pattern.compile(": its link is slow").matcher(events).results().count();
    }

    private NodeConfig behindAProxy(String from, NodeConfig to) throws IOException {
        SlowProxy proxy = new SlowProxy(to.extraAddress());
        ways.add(new Way(from, proxy));
        int port = proxy.port() - (to.extraAddress().getPort() - to.port());
        return new NodeConfig(to.id(), to.name(), to.roles(), to.host(), port, to.directory());
    }
}
