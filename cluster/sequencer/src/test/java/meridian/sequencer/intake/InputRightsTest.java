package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.node.LiveNode;
import meridian.protocol.links.PresentDecoder;
import meridian.protocol.links.PresentEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputRightsTest implements LinkHandler {
    private final LinkMessages messages = new LinkMessages();
    private int presentAs;

    @Test
    void aNodeIsPresentOnlyInItsOwnRoles(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .build();
        int relay = cluster.nodes(NodeRole.RELAY).get(0).id();
        Link link = (Link) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Link.class}, (proxy, peerId, none) -> relay);
        UnsafeBuffer everyRole = new UnsafeBuffer(new byte[LinkMessages.HEADER_BYTES + PresentEncoder.BLOCK_LENGTH]);
        messages.begin(new PresentEncoder(), everyRole, 0).roles(-1);

        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            new InputRights(node, this).onFrame(link, everyRole, 0, everyRole.capacity());
        }

        assertThat(presentAs).isEqualTo(1 << NodeRole.RELAY.ordinal());
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        messages.read(frame, offset, length);
        presentAs = messages.as(new PresentDecoder()).roles();
    }

    @Override
    public void onClose(Link link, String reason) {}
}
