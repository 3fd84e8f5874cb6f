package meridian.platform.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SupersededFrontEndTest implements LinkHandler {
    private final List<Link> opened = new ArrayList<>();
    private NodeConfig east;
    private NodeConfig west;
    private LiveNode frontEnd;

    @BeforeEach
    void start(@TempDir Path directory) {
        ClusterConfig plan = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 2)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS), 1)
                .build();
        east = at("east", plan.nodes(NodeRole.SEQUENCER).get(0));
        west = at("west", plan.nodes(NodeRole.SEQUENCER).get(1));
        NodeConfig own = at("east", plan.nodes(NodeRole.ORDERS).get(0));
        frontEnd = LiveNode.embedded(plan.withNodes(List.of(east, own, west)), own.name());
    }

    @AfterEach
    void stop() {
        frontEnd.close();
    }

    @Test
    void itOutlivesAMoveButHaltsAtAPromotedLeader() {
        frontEnd.onLeaderHeard(east, 3);
        frontEnd.onLeaderHeard(west, 4);
        frontEnd.onLeaderHeard(east, 5);
        assertThat(frontEnd.haltReason()).isNotDone();

        frontEnd.onLeaderHeard(west, Node.TERMS_PER_PROMOTION + 1);

        assertThat(frontEnd.haltReason().getNow("")).contains("the other site has been promoted");
    }

    @Test
    void afterItsRestartItStandsBy() {
        frontEnd.onLeaderHeard(west, Node.TERMS_PER_PROMOTION + 1);

        assertThat(frontEnd.haltReason()).isNotDone();
        assertThat(frontEnd.standsBy()).isTrue();
    }

    @Test
    void itsRolesSeeOnlyTheClientsThatHaveBeenAdmitted() throws IOException {
        List<CompletableFuture<Boolean>> verdicts = new ArrayList<>();
        frontEnd.admitClientsBy(() -> {
            verdicts.add(new CompletableFuture<>());
            return verdicts.get(verdicts.size() - 1);
        });
        try (Network network = frontEnd.newNetwork();
                Socket refused = new Socket();
                Socket admitted = new Socket()) {
            network.listen(frontEnd.config().serviceAddress(), Wire.SOUP, this);
            refused.connect(frontEnd.config().serviceAddress());
            admitted.connect(frontEnd.config().serviceAddress());
            while (verdicts.size() + opened.size() < 2) {
                network.poll(1_000_000);
            }
            assertThat(opened).isEmpty();

            verdicts.get(0).complete(false);
            verdicts.get(1).complete(true);
            while (opened.isEmpty()) {
                network.poll(1_000_000);
            }

            assertThat(opened)
                    .extracting(link -> link.remoteAddress().getPort())
                    .containsExactly(admitted.getLocalPort());
            assertThat(refused.getInputStream().read()).isNegative();
        }
    }

    private static NodeConfig at(String site, NodeConfig node) {
        String host = node.host();
        return new NodeConfig(
                node.id(), node.name(), node.roles(), host, host, host, node.port(), node.directory(), "", site);
    }

    @Override
    public void onOpen(Link link) {
        opened.add(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

    @Override
    public void onClose(Link link, String reason) {}
}
