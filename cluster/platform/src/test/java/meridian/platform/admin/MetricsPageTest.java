package meridian.platform.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import meridian.platform.net.RequestPort;
import org.junit.jupiter.api.Test;

class MetricsPageTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void aCallerThatNeverFinishesItsRequestIsDroppedAndOthersAreServed() throws IOException {
        int port;
        try (ServerSocket probe = new ServerSocket(0, 1, LOOPBACK)) {
            port = probe.getLocalPort();
        }
        RequestPort served =
                new MetricsPage().gauge("up", "Always 1.", () -> 1).serve(new InetSocketAddress(LOOPBACK, port));
        try (served;
                Socket slow = new Socket(LOOPBACK, port)) {
            slow.setSoTimeout(60_000);
            slow.getOutputStream().write('G');

            assertThat(isEnded(slow)).isTrue();
            try (InputStream page =
                    URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
                assertThat(new String(page.readAllBytes(), UTF_8)).endsWith("up 1\n");
            }
        }
    }

    private static boolean isEnded(Socket socket) throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }
}
