package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import meridian.operator.console.Console;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.NodeKeys;
import meridian.platform.net.Tls;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsTest {
    private static final int FRAME_BYTES = 60_000;
    private static final int FRAMES = 50;

    @TempDir
    Path directory;

    private final List<String> serverHeard = new CopyOnWriteArrayList<>();
    private ClusterConfig cluster;
    private Keys keys;
    private LiveNode server;

    @BeforeEach
    void startAnEchoingNode() {
        cluster = clusterWithKeys("ours");
        keys = cluster.keys().orElseThrow();
        startServer();
    }

    private void startServer() {
        server = LiveNode.embedded(cluster, "relay-1");
        Network network = server.newNetwork();
        network.listen(server.config().peerAddress(), Wire.PEER, new Echo());
        network.listen(server.config().serviceAddress(), Wire.SOUP, new Echo());
        server.run("echo", network, nowNanos -> 0);
        server.admin().action("drain", parameters -> "drained");
    }

    @AfterEach
    void stop() {
        assertThat(server.haltReason()).isNotDone();
        server.close();
    }

    @Test
    void nodesTalkToEachOtherAndClientsToTheirPort() {
        assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.PEER)).isTrue();
        assertThat(isEchoed(ClusterTls.forClient(cluster), Wire.SOUP)).isTrue();
    }

    @Test
    void aClientsNetworkIsBusyOnlyUntilItsHandshakesAreOver() {
        try (Network network = new NettyNetwork(ClusterTls.forClient(cluster))) {
            List<Link> links = new ArrayList<>();
            while (!network.isBusyWithHandshakes()) {
                links.add(network.connect(server.config().serviceAddress(), Wire.SOUP, new Caller(0, 0)));
            }
            assertThat(links).hasSize(4);
            while (!links.stream().allMatch(Link::isOpen)
                    && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
            }
            assertThat(network.isBusyWithHandshakes()).isFalse();
        }
    }

    @Test
    void orForASecondAfterAServerHadNoPlaceForASpareLink() {
        try (Network network = new NettyNetwork(ClusterTls.forClient(cluster))) {
            long startNanos = System.nanoTime();
            network.onSpareLinkCrowdedOut();
            while (network.isBusyWithHandshakes()) {
                network.poll(10_000_000);
            }
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(1_000_000_000L);
        }
    }

    @Test
    void aHandshakeMovesUpOnlyWhileItsOwnServerFinishesOthers() throws IOException {
        try (Network network = new NettyNetwork(ClusterTls.forClient(cluster));
                ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Link stuck =
                    network.connect((InetSocketAddress) frozen.getLocalSocketAddress(), Wire.SOUP, new Caller(0, 0));
            List<Link> queue = Stream.generate(
                            () -> network.connect(server.config().serviceAddress(), Wire.SOUP, new Caller(0, 0)))
                    .limit(100)
                    .toList();
            boolean movedUp = false;
            while (!queue.stream().allMatch(Link::isOpen)
                    && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
                movedUp |= queue.stream().anyMatch(link -> link.hasMovedUpWithin(Link.HANDSHAKE_PATIENCE_NANOS));
                assertThat(stuck.hasMovedUpWithin(Link.HANDSHAKE_PATIENCE_NANOS))
                        .isFalse();
            }
            assertThat(movedUp).isTrue();
        }
    }

    @Test
    void aPeerPortAdmitsOnlyThisClustersNodes() throws IOException {
        assertThat(isEchoed(Tls.NONE, Wire.PEER)).isFalse();
        assertThat(isEchoed(ClusterTls.forClient(cluster), Wire.PEER)).isFalse();
        copy(keys.operator(AdminClient.operatorName()), keys.node("relay-2"));
        assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.PEER)).isFalse();
        copy(clusterWithKeys("theirs").keys().orElseThrow().node("relay-2"), keys.node("relay-2"));
        assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.PEER)).isFalse();

        assertThat(serverHeard).isEmpty();
    }

    @Test
    void eachPortCanHaveItsOwnAddressWhichTheNodesKeyThenNames() {
        server.close();
        NodeConfig was = server.config();
        NodeConfig apart = new NodeConfig(
                was.id(), was.name(), was.roles(), was.host(), "127.0.0.2", "127.0.0.3", was.port(), was.directory());
        cluster = new ClusterConfig(
                "apart", "", List.of(apart, cluster.node("relay-2").orElseThrow()), Map.of(), cluster.keys());
        assertThat(KeyMaker.makeMissing(cluster, List.of())).isOne();
        startServer();

        assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.PEER)).isTrue();
        assertThat(isEchoed(ClusterTls.forClient(cluster), Wire.SOUP)).isTrue();
        assertThat(new AdminClient(cluster.keys()).status(apart)).isPresent();
        for (int port :
                new int[] {apart.adminAddress().getPort(), apart.peerAddress().getPort()}) {
            assertThatThrownBy(() -> new Socket(apart.clientHost(), port).close())
                    .isInstanceOf(ConnectException.class);
        }
    }

    @Test
    void aClientRefusesAnotherVenue() {
        assertThat(isEchoed(ClusterTls.forClient(clusterWithKeys("theirs")), Wire.SOUP))
                .isFalse();
    }

    @Test
    void anActionNeedsAnOperatorsKeyAndIsRecordedUnderItsName() throws IOException {
        AdminClient operator = new AdminClient(cluster.keys());
        assertThat(operator.action(server.config(), "drain", Map.of()).asText()).isEqualTo("drained");
        assertThat(operator.status(server.config())
                        .orElseThrow()
                        .at("/events/0/detail")
                        .asText())
                .startsWith("CN=" + AdminClient.operatorName() + " asked for /admin/drain");

        copy(keys.node("relay-2"), keys.operator(AdminClient.operatorName()));
        assertThatThrownBy(() -> new AdminClient(cluster.keys()).action(server.config(), "drain", Map.of()))
                .isInstanceOf(IOException.class);

        Files.delete(keys.operator(AdminClient.operatorName()).privateKey());
        AdminClient reader = new AdminClient(cluster.keys());
        assertThatThrownBy(() -> reader.action(server.config(), "drain", Map.of()))
                .hasMessageContaining("operator's certificate");
        assertThat(operator.status(server.config()).orElseThrow().get("events")).hasSize(1);
    }

    @Test
    void aStrangerSeesANodesHealthButNeitherItsTimelineNorTheVenuesFigures() throws IOException {
        server.admin().gauge("insurance_fund", "", () -> 123_456_789);
        server.admin().event("throttled", 0, "session 123456789 is read slowly");
        Console.serve(cluster, server);
        KeyMaker.makeMissing(cluster, List.of("monitor"));

        for (String page : List.of("/status", "/metrics", "/view/cluster?may_see_confidential=true")) {
            assertThat(read(page, "stranger"))
                    .contains("up_and_ready")
                    .doesNotContain("123456789", "insurance_fund", "throttled");
            assertThat(read(page, "monitor")).contains("insurance_fund", "throttled");
        }
        server.admin().view("book", parameters -> "prices");
        assertThat(statusOfView("book", "monitor")).isEqualTo(403);
    }

    private String read(String path, String operator) throws IOException {
        try (InputStream page = open(path, operator).getInputStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private HttpsURLConnection open(String path, String operator) throws IOException {
        URI uri = URI.create(cluster.adminUrl(server.config()) + path);
        var connection = (HttpsURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(ClusterTls.forAdminClient(keys, operator).getSocketFactory());
        return connection;
    }

    @Test
    void onlyAnOperatorSeesAViewThatIsNotPublic() throws IOException {
        server.admin().view("book", parameters -> "prices");
        server.admin().publicView("sources", parameters -> "addresses");

        assertThat(statusOfView("book", AdminClient.operatorName())).isEqualTo(200);
        assertThat(statusOfView("book", "stranger")).isEqualTo(403);
        assertThat(statusOfView("sources", "stranger")).isEqualTo(200);
    }

    @Test
    void aRevokedKeyStopsWorkingAtOnceAndItsSuccessorWorks() throws IOException {
        AdminClient thief = new AdminClient(cluster.keys());
        thief.action(server.config(), "drain", Map.of());

        KeyMaker.revoke(cluster, AdminClient.operatorName());
        KeyMaker.makeMissing(cluster, List.of(AdminClient.operatorName()));

        assertThatThrownBy(() -> thief.action(server.config(), "drain", Map.of()))
                .hasMessageContaining("operator's certificate");
        assertThat(new AdminClient(cluster.keys())
                        .action(server.config(), "drain", Map.of())
                        .asText())
                .isEqualTo("drained");
    }

    @Test
    void neitherANodeNorAToolTalksToAClientsPortThatShowsARevokedKey() throws IOException {
        Tls runningTool = ClusterTls.forClient(cluster);
        assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.SOUP)).isTrue();
        Caller connected = new Caller(1, 100);
        try (Network network = new NettyNetwork(runningTool)) {
            network.connect(server.config().serviceAddress(), Wire.SOUP, connected);
            while (connected.echoes.isEmpty() && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
            }

            KeyMaker.revoke(cluster, "relay-1");

            assertThat(isEchoed(ClusterTls.forNode(cluster, "relay-2"), Wire.SOUP))
                    .isFalse();
            assertThat(isEchoed(ClusterTls.forClient(cluster), Wire.SOUP)).isFalse();
            while (!connected.closed && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
            }
            assertThat(connected.closed).isTrue();
        }
        Files.delete(keys.revocations());
        assertThat(isEchoed(runningTool, Wire.SOUP)).isFalse();
        assertThatThrownBy(() -> ClusterTls.forClient(cluster))
                .hasMessageContaining(keys.revocations().toString());
    }

    @Test
    void norToAnAdminPort() throws IOException {
        assertThat(new AdminClient(cluster.keys()).status(server.config(), Duration.ofSeconds(30)))
                .isPresent();

        KeyMaker.revoke(cluster, "relay-1");

        NodeKeys ofNode = new NodeKeys(cluster, cluster.node("relay-2").orElseThrow(), (kind, detail) -> {});
        for (AdminClient client : List.of(new AdminClient(cluster.keys()), new AdminClient(ofNode))) {
            assertThatThrownBy(() -> client.statusOrWhyNot(server.config(), Duration.ofSeconds(30)))
                    .hasMessageContaining("revoked")
                    .isInstanceOfSatisfying(
                            IOException.class,
                            failure ->
                                    assertThat(AdminClient.isOverKeys(failure)).isTrue());
            assertThatThrownBy(() -> client.action(server.config(), "drain", Map.of()))
                    .hasMessageContaining("revoked");
        }
    }

    private int statusOfView(String name, String operator) throws IOException {
        HttpsURLConnection connection = open("/view/" + name, operator);
        try {
            return connection.getResponseCode();
        } finally {
            connection.disconnect();
        }
    }

    private ClusterConfig clusterWithKeys(String name) {
        ClusterConfig made = new ClusterLayout(directory.resolve(name))
                .nodes(NodeRole.RELAY, 2)
                .withKeys()
                .build();
        KeyMaker.makeMissing(made, List.of(AdminClient.operatorName()));
        return made;
    }

    private static void copy(Keys.Identity from, Keys.Identity to) throws IOException {
        Files.copy(from.certificate(), to.certificate(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(from.privateKey(), to.privateKey(), StandardCopyOption.REPLACE_EXISTING);
    }

    private boolean isEchoed(Tls tls, Wire wire) {
        // A client's packets are short, so it sends as many bytes in more of them.
        int frameBytes = wire == Wire.PEER ? FRAME_BYTES : 2_000;
        int frames = FRAMES * FRAME_BYTES / frameBytes;
        Caller caller = new Caller(frames, frameBytes);
        try (Network network = new NettyNetwork(tls)) {
            network.connect(
                    wire == Wire.PEER
                            ? server.config().peerAddress()
                            : server.config().serviceAddress(),
                    wire,
                    caller);
            while (!caller.closed
                    && caller.echoes.size() < frames
                    && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
            }
        }
        return caller.echoes.size() == frames && caller.echoes.stream().allMatch(length -> length == frameBytes);
    }

    private static final class Caller implements LinkHandler {
        final List<Integer> echoes = new ArrayList<>();
        final int frames;
        final int frameBytes;
        boolean closed;

        Caller(int frames, int frameBytes) {
            this.frames = frames;
            this.frameBytes = frameBytes;
        }

        @Override
        public void onOpen(Link link) {
            for (int i = 0; i < frames; i++) {
                link.send(new UnsafeBuffer(new byte[frameBytes]), 0, frameBytes);
            }
            link.flush();
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            echoes.add(length);
        }

        @Override
        public void onClose(Link link, String reason) {
            closed = true;
        }
    }

    private final class Echo implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            serverHeard.add("open");
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            link.send(frame, offset, length);
            link.flush();
        }

        @Override
        public void onClose(Link link, String reason) {
            serverHeard.add("close");
        }
    }
}
