package meridian.operator.keys;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSocketFactory;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.admin.AdminClient;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What somebody without a key can take of a node's ports. The cluster is on 127.0.0.1. */
@Timeout(60)
class StrangersTest {
    private static final int FLOOD = 1_300;

    @TempDir
    Path directory;

    private final Stranger stranger = new Stranger();
    private final List<AutoCloseable> toClose = new ArrayList<>(List.of(stranger));
    private ClusterConfig cluster;
    private LiveNode node;
    private Network callers;

    enum Port {
        ADMIN,
        PEER,
        CLIENT
    }

    enum Says {
        NOTHING,
        HALF_A_MESSAGE,
        HELLO
    }

    @AfterEach
    void stop() {
        assertThat(node.haltReason()).isNotDone();
        CloseHelper.closeAll(toClose);
    }

    /** The node takes connections in order, so it has seen the whole flood by the time that it answers the caller. */
    @ParameterizedTest
    @CsvSource({
        "PEER,   true,  127.0.0.2, NOTHING,        128",
        "PEER,   true,  127.0.0.2, HELLO,          128",
        "PEER,   true,  127.0.0.1, HALF_A_MESSAGE, 256",
        "PEER,   true,  127.0.0.1, HELLO,          256",
        "PEER,   false, 127.0.0.2, NOTHING,        128",
        "PEER,   false, 127.0.0.1, HALF_A_MESSAGE, 256",
        "CLIENT, true,  127.0.0.1, NOTHING,        1024",
        "ADMIN,  true,  127.0.0.2, HELLO,          128",
        "ADMIN,  true,  127.0.0.1, HALF_A_MESSAGE, 256",
        "ADMIN,  false, 127.0.0.1, HALF_A_MESSAGE, 256",
        "ADMIN,  false, 127.0.0.2, NOTHING,        128",
    })
    void aFloodHoldsFewPlacesAndKeepsNobodyOut(Port port, boolean keys, String from, Says says, int places)
            throws Exception {
        start(keys);
        byte[] bytes = bytes(says, port, keys);
        for (int i = 0; i < FLOOD; i++) {
            stranger.connect(from, address(port), bytes);
        }

        if (port == Port.ADMIN) {
            await(() -> new AdminClient(cluster.keys()).status(node.config()).isPresent());
        } else {
            Caller caller = new Caller(port);
            await(() -> caller.open || caller.closed);
            assertThat(caller.isEchoed()).isTrue();
        }
        assertThat(stranger.placesHeld()).isLessThanOrEqualTo(places);
    }

    @Test
    void strangersFromAnyNumberOfAddressesCannotPushOutAPeerInMidHandshake() throws Exception {
        start(true);
        try (Stranger peer = new Stranger()) {
            peer.connect("127.0.0.1", address(Port.PEER), Stranger.clientHello());
            for (int i = 0; i < FLOOD; i++) {
                stranger.connect("127.1." + i / 250 + "." + (i % 250 + 1), address(Port.PEER), new byte[0]);
            }
            Caller last = new Caller(Port.PEER);
            await(() -> last.open);

            assertThat(stranger.placesHeld()).isLessThanOrEqualTo(128);
            assertThat(peer.placesHeld()).isOne();
        }
    }

    @Test
    void withoutKeysTooOnlyThoseWhoNeverFinishRunOutOfTime() throws Exception {
        start(false);
        Caller quietPeer = new Caller(Port.PEER);
        await(() -> quietPeer.open);
        stranger.connect("127.0.0.1", address(Port.PEER), new byte[] {0, 100, 0, 0});
        stranger.connect("127.0.0.1", address(Port.ADMIN), "GET /".getBytes(US_ASCII));

        await(() -> {
            stranger.sendOnEach(new byte[] {'x'});
            return stranger.placesHeld() == 0;
        });
        assertThat(quietPeer.isEchoed()).isTrue();
    }

    /** Each asks for more than a socket holds, in one reply or in many. */
    @ParameterizedTest
    @CsvSource({"false, 6000000, 1", "true, 60000, 100"})
    void callersWhoNeverReadDoNotDisableTheAdminPort(boolean keys, int replyBytes, int requests) throws Exception {
        start(keys);
        String reply = "x".repeat(replyBytes);
        String request = "GET /view/large HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";
        node.admin().publicView("large", parameters -> reply);
        SSLSocketFactory tls = cluster.keys()
                .map(present -> ClusterTls.forAdminClient(present, "stranger").getSocketFactory())
                .orElse(null);
        for (int i = 0; i < 12; i++) {
            Socket socket = new Socket();
            toClose.add(0, socket);
            socket.setReceiveBufferSize(32 << 10);
            socket.setSoTimeout(20_000);
            socket.connect(address(Port.ADMIN));
            Socket slow = keys ? tls.createSocket(socket, "127.0.0.1", socket.getPort(), false) : socket;
            slow.getOutputStream().write(request.repeat(requests).getBytes(US_ASCII));
            assertThat(slow.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 200");
        }

        assertThat(new AdminClient(cluster.keys()).status(node.config())).isPresent();
    }

    private static byte[] bytes(Says says, Port port, boolean keys) throws Exception {
        if (says == Says.NOTHING) {
            return new byte[0];
        }
        if (!keys) {
            return port == Port.ADMIN ? "GET /status HT".getBytes(US_ASCII) : new byte[] {100, 0, 0, 0, 1};
        }
        byte[] hello = Stranger.clientHello();
        return says == Says.HELLO ? hello : Arrays.copyOf(hello, hello.length / 2);
    }

    private void start(boolean keys) throws IOException {
        ClusterLayout layout = new ClusterLayout(directory).nodes(NodeRole.RELAY, 2);
        cluster = (keys ? layout.withKeys() : layout).build();
        if (keys) {
            KeyMaker.makeMissing(cluster, List.of());
        }
        node = LiveNode.embedded(cluster, "relay-1");
        Network network = node.newNetwork();
        network.listen(address(Port.PEER), Wire.PEER, new Echo());
        network.listen(address(Port.CLIENT), Wire.SOUP, new Echo());
        node.run("echo", network, nowNanos -> 0);
        callers = new NettyNetwork(ClusterTls.forNode(cluster, "relay-2"));
        toClose.addAll(List.of(callers, node));
    }

    private InetSocketAddress address(Port port) {
        return switch (port) {
            case ADMIN -> node.config().adminAddress();
            case PEER -> node.config().peerAddress();
            case CLIENT -> node.config().serviceAddress();
        };
    }

    private void await(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            callers.poll(10_000_000);
        }
    }

    private final class Caller implements LinkHandler {
        private final Link link;
        private boolean open;
        private boolean echoed;
        private boolean closed;

        Caller(Port port) {
            link = callers.connect(address(port), port == Port.PEER ? Wire.PEER : Wire.SOUP, this);
        }

        boolean isEchoed() {
            link.send(new UnsafeBuffer(new byte[8]), 0, 8);
            link.flush();
            await(() -> echoed || closed);
            return echoed;
        }

        @Override
        public void onOpen(Link opened) {
            open = true;
        }

        @Override
        public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
            echoed = true;
        }

        @Override
        public void onClose(Link ended, String reason) {
            closed = true;
        }
    }

    private static final class Echo implements LinkHandler {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            link.send(frame, offset, length);
            link.flush();
        }

        @Override
        public void onClose(Link link, String reason) {}
    }
}
