package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.operator.Main;
import meridian.operator.cluster.Await;
import meridian.operator.history.Past;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ToolRevocationTest implements LinkHandler {
    private int opened;
    private boolean closed;

    @Test
    void aBackupsLinkEndsWhenTheRelaysKeyIsRevoked(@TempDir Path directory) throws IOException {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys()
                .build();
        ClusterFile.write(cluster, directory.resolve("cluster.toml"));
        KeyMaker.makeMissing(cluster, List.of());
        InetSocketAddress port = cluster.node("relay-1").orElseThrow().peerAddress();
        try (Network relay = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"));
                Network backup = new NettyNetwork(Past.nodeIdentity(cluster))) {
            relay.listen(port, Wire.PEER, this);
            backup.connect(port, Wire.PEER, this);
            pollUntil(() -> opened == 2, relay, backup);
            assertThat(closed).isFalse();

            String[] revoke = {"keys", "--revoke", "relay-1", "--cluster", directory.toString()};
            assertThat(Main.commandLine(revoke).execute(revoke)).isZero();

            pollUntil(() -> closed, relay, backup);
        }
    }

    @Test
    void aWebServerFollowsTheAuthoritiesAndRefusesAKeyOfARetiredOne(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys()
                .build();
        KeyMaker.makeMissing(cluster, List.of());
        InetSocketAddress oldPort = cluster.node("relay-1").orElseThrow().peerAddress();
        InetSocketAddress newPort = cluster.node("matching-1").orElseThrow().peerAddress();
        try (Network thief = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"));
                Network web = new NettyNetwork(ClusterTls.forClient(cluster))) {
            thief.listen(oldPort, Wire.SOUP, this);
            Link before = web.connect(oldPort, Wire.SOUP, this);
            pollUntil(() -> opened == 2, thief, web);

            KeyMaker.addAuthorities(cluster);
            KeyMaker.makeMissing(cluster, List.of());
            KeyMaker.retireOldAuthorities(cluster);
            pollUntil(before::hasRetiredKey, thief, web);
            web.connect(oldPort, Wire.SOUP, this);
            pollUntil(() -> closed, thief, web);
            assertThat(opened).isEqualTo(2);

            try (Network renewed = new NettyNetwork(ClusterTls.forNode(cluster, "matching-1"))) {
                renewed.listen(newPort, Wire.SOUP, this);
                web.connect(newPort, Wire.SOUP, this);
                pollUntil(() -> opened == 4, renewed, web);
            }
        }
    }

    private static void pollUntil(BooleanSupplier done, Network... networks) {
        Await.until("the link", Duration.ofMinutes(1), () -> {
            Stream.of(networks).forEach(network -> network.poll(0));
            return Await.unless(done.getAsBoolean(), "it has not changed");
        });
    }

    @Override
    public void onOpen(Link link) {
        opened++;
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

    @Override
    public void onClose(Link link, String reason) {
        closed = true;
    }
}
