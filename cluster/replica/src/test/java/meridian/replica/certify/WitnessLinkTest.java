package meridian.replica.certify;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WitnessLinkTest implements LinkHandler {
    private final List<String> heard = new ArrayList<>();
    private int questions;

    @Test
    void aGatewayHearsAWitnessOnlyUnderItsOwnName(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 3)
                .build();
        List<NodeConfig> witnesses = cluster.nodes(NodeRole.MATCHING).subList(0, 2);
        int honestId = witnesses.get(0).id();
        AttestationServer honest = new AttestationServer(honestId, this);
        AttestationServer misnamed = new AttestationServer(honestId, this);
        try (LiveNode gateway = LiveNode.embedded(cluster, "matching-3");
                Network network = gateway.newNetwork()) {
            network.listen(witnesses.get(0).peerAddress(), Wire.PEER, honest);
            network.listen(witnesses.get(1).peerAddress(), Wire.PEER, misnamed);
            List<WitnessLink> links = witnesses.stream()
                    .map(witness -> new WitnessLink(
                            gateway,
                            network,
                            witness,
                            (id, sequence, chain) -> heard.add(id + " " + sequence + " " + chain)))
                    .toList();

            while (heard.size() < 100 && !Thread.currentThread().isInterrupted()) {
                links.forEach(link -> link.keepOpen(gateway.clock().nanoTime()));
                misnamed.attest(7, 666);
                honest.attest(7, 42);
                network.poll(1_000_000);
            }
        }
        assertThat(heard).containsOnly(honestId + " 7 42");
        assertThat(questions).isZero();
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        questions++;
    }

    @Override
    public void onClose(Link link, String reason) {}
}
