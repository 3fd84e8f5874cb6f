package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.platform.node.LiveNode;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** TLS records that carry no data cost a port's thread time, and no role ever hears of them. */
@Timeout(60)
class EmptyRecordsTest {
    private static final byte[] WARNING = {21, 3, 3, 0, 2, 1, 90};
    private static final byte[] FRAME = {0, 1, 'R'};
    private static final int HEADER_BYTES = 5;

    @TempDir
    Path directory;

    private ClusterConfig cluster;
    private LiveNode node;

    @BeforeEach
    void start() throws IOException {
        cluster =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 1).withKeys().build();
        KeyMaker.makeMissing(cluster, List.of());
        node = LiveNode.embedded(cluster, "relay-1");
        Network network = node.newNetwork();
        network.listen(node.config().peerAddress(), Wire.PEER, new Echo());
        network.listen(node.config().serviceAddress(), Wire.SOUP, new Echo());
        node.run("echo", network, nowNanos -> 0);
    }

    @AfterEach
    void stop() {
        assertThat(node.haltReason()).isNotDone();
        node.close();
    }

    @ParameterizedTest
    @CsvSource({"0, 100, true", "1000, 100, false", "0, 1, false"})
    void aHandshakeMayTakeOnlyAFewRecords(int warnings, int bytesPerRecord, boolean answered) throws Exception {
        var bytes = new ByteArrayOutputStream();
        for (int i = 0; i < warnings; i++) {
            bytes.write(WARNING);
        }
        byte[] hello = Stranger.clientHello();
        for (int at = HEADER_BYTES; at < hello.length; at += bytesPerRecord) {
            int length = Math.min(bytesPerRecord, hello.length - at);
            bytes.write(new byte[] {22, 3, 3, 0, (byte) length});
            bytes.write(hello, at, length);
        }

        for (InetSocketAddress port :
                List.of(node.config().peerAddress(), node.config().adminAddress())) {
            try (Socket socket = new Socket(port.getAddress(), port.getPort())) {
                assertThat(firstByteOfReply(socket, bytes.toByteArray()) == 22).isEqualTo(answered);
            }
        }
    }

    /** Once a TLS 1.3 connection is up, starting a handshake sends a KeyUpdate. */
    @ParameterizedTest
    @CsvSource({"1000, 200, true", "1000, 1, false"})
    void dataDoesNotPayForKeyUpdates(int frames, int framesPerUpdate, boolean served) throws Exception {
        InetSocketAddress port = node.config().serviceAddress();
        try (SSLSocket socket = connect(port)) {
            socket.setTcpNoDelay(true);
            int echoed = 0;
            try {
                for (; echoed < frames && firstByteOfReply(socket, FRAME) == 0; echoed++) {
                    socket.getInputStream().readNBytes(FRAME.length - 1);
                    if (echoed % framesPerUpdate == 0) {
                        socket.startHandshake();
                    }
                }
            } catch (IOException closed) {
                assertThat(served).isFalse();
            }
            assertThat(echoed == frames).isEqualTo(served);
        }
    }

    /** Those with hardly any data cost as much, so one client's must not make a long poll. None has fewer than 25 bytes. */
    @Test
    void onePollTakesFewOfAClientsRecords() throws Exception {
        int records = 20_000;
        InetSocketAddress port = new InetSocketAddress("127.0.0.1", FreePorts.next());
        Echo echo = new Echo();
        try (Network network = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"))) {
            network.listen(port, Wire.SOUP, echo);
            try (SSLSocket socket = connect(port)) {
                var sent = new FutureTask<>(() -> {
                    for (int i = 0; i < records; i++) {
                        socket.getOutputStream().write(FRAME);
                    }
                    return null;
                });
                new Thread(sent).start();
                while (echo.frames < records) {
                    Thread.sleep(50); // So that records pile up.
                    int before = echo.frames;
                    network.poll(0);
                    assertThat(echo.frames - before).isLessThan((64 << 10) / 25);
                }
                sent.get();
            }
        }
    }

    /** A client that closes in the orderly way keeps its socket open until it has the answer. */
    @ParameterizedTest
    @CsvSource({"SOUP", "RAW"})
    void theOneThatSaysGoodbyeEndsTheLinkAfterAllThatCameBefore(Wire wire) throws Exception {
        InetSocketAddress port = new InetSocketAddress("127.0.0.1", FreePorts.next());
        Echo echo = new Echo();
        try (Network network = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"));
                Socket plain = new Socket()) {
            network.listen(port, wire, echo);
            plain.connect(port);
            var sent = new FutureTask<>(() -> {
                Socket secured = ClusterTls.forAdminClient(cluster.keys().orElseThrow(), "stranger")
                        .getSocketFactory()
                        .createSocket(plain, port.getHostString(), port.getPort(), false);
                for (int i = 0; i < 100; i++) {
                    secured.getOutputStream().write(FRAME);
                }
                secured.shutdownOutput();
                return secured;
            });
            new Thread(sent).start();
            long startNanos = System.nanoTime();
            while (!echo.closed && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(30)) {
                Thread.sleep(20); // So that the goodbye is read together with data.
                network.poll(0);
            }
            sent.get();

            assertThat(plain.isOutputShutdown()).isFalse();
            assertThat(echo.closed).isTrue();
            assertThat(echo.bytes).isEqualTo(wire == Wire.RAW ? 100 * FRAME.length : 100);
        }
    }

    /** A front end pauses a client that is over its rate limit, and cancels its orders once the link is ending. */
    @Test
    void aGoodbyeIsNoticedBehindRequestsThatMustWait() throws Exception {
        InetSocketAddress port = new InetSocketAddress("127.0.0.1", FreePorts.next());
        var backlog = new ByteArrayOutputStream();
        for (int i = 0; i < 30_000; i++) {
            backlog.write(FRAME);
        }
        Pauser pauser = new Pauser();
        try (Network network = new NettyNetwork(ClusterTls.forNode(cluster, "relay-1"));
                Socket plain = new Socket()) {
            network.listen(port, Wire.SOUP, pauser);
            plain.setSendBufferSize(1 << 20); // So that it can all be sent although little is read.
            plain.connect(port);
            var sent = new FutureTask<>(() -> {
                Socket secured = ClusterTls.forAdminClient(cluster.keys().orElseThrow(), "stranger")
                        .getSocketFactory()
                        .createSocket(plain, port.getHostString(), port.getPort(), false);
                secured.getOutputStream().write(FRAME);
                pauser.hasPaused.await(); // Or all might be read together with the handshake's end.
                backlog.writeTo(secured.getOutputStream());
                secured.shutdownOutput();
                return secured;
            });
            new Thread(sent).start();
            while (!sent.isDone()) {
                Thread.sleep(1);
                network.poll(0);
            }
            sent.get();

            for (int polls = 0; polls < 100 && !pauser.seesTheEnd(); polls++) {
                Thread.sleep(20);
                network.poll(0);
            }

            assertThat(pauser.seesTheEnd()).as("the link is ending").isTrue();
        }
    }

    private SSLSocket connect(InetSocketAddress port) throws IOException {
        return (SSLSocket) ClusterTls.forAdminClient(cluster.keys().orElseThrow(), "stranger")
                .getSocketFactory()
                .createSocket(port.getAddress(), port.getPort());
    }

    private static int firstByteOfReply(Socket socket, byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
            return socket.getInputStream().read();
        } catch (IOException reset) {
            return -1;
        }
    }

    private static final class Pauser implements LinkHandler {
        private final CountDownLatch hasPaused = new CountDownLatch(1);
        private Link paused;

        boolean seesTheEnd() {
            return paused.isEnding();
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            paused = link;
            link.pauseReading(true);
            hasPaused.countDown();
        }

        @Override
        public void onClose(Link link, String reason) {}
    }

    private static final class Echo implements LinkHandler {
        private int frames;
        private int bytes;
        private boolean closed;

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            frames++;
            bytes += length;
            link.send(frame, offset, length);
            link.flush();
        }

        @Override
        public void onClose(Link link, String reason) {
            closed = true;
        }
    }
}
