package meridian.stream.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.IntakeStatusEncoder;
import meridian.protocol.links.PresentDecoder;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A sequencer counts a submitter, and its complaints of hearing no leader, under the roles that it announces. */
@Timeout(60)
class SayInWhoLeadsTest {
    @TempDir
    Path directory;

    @Test
    void anOrdinaryClientSpeaksForItsNodesRoles() {
        assertThat(rolesAnnouncedBy(SequencerClient::new)).isEqualTo(1 << NodeRole.RELAY.ordinal());
    }

    @Test
    void oneForASingleMessageSpeaksForNone() {
        assertThat(rolesAnnouncedBy((node, network) -> SequencerClient.forMessage(node, network, 1)))
                .isZero();
    }

    private int rolesAnnouncedBy(BiFunction<Node, Network, SequencerClient> newClient) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .build();
        CompletableFuture<Integer> roles = new CompletableFuture<>();
        try (LiveNode relay = LiveNode.embedded(cluster, "relay-1");
                Network network = relay.newNetwork()) {
            network.listen(cluster.node("sequencer-1").orElseThrow().serviceAddress(), Wire.PEER, new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    LinkMessages messages = new LinkMessages();
                    messages.begin(new IntakeStatusEncoder())
                            .reign(IngressFrames.NO_REIGN)
                            .term(1);
                    messages.sendAndFlush(link);
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                    LinkMessages messages = new LinkMessages();
                    if (messages.read(frame, offset, length) == PresentDecoder.TEMPLATE_ID) {
                        roles.complete(messages.as(new PresentDecoder()).roles());
                    }
                }

                @Override
                public void onClose(Link link, String reason) {}
            });
            SequencerClient client = newClient.apply(relay, network);
            while (!roles.isDone() && !Thread.currentThread().isInterrupted()) {
                client.poll(relay.clock().nanoTime());
                network.poll(1_000_000);
            }
            return roles.getNow(-1);
        }
    }
}
