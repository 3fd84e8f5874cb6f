package meridian.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import meridian.client.query.QueryClient;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.NettyClientNetwork;
import org.junit.jupiter.api.Test;

class PlainTcpTest {
    /** The wildcard address is not loopback, and yet a client that dialled it would reach only this test's port. */
    @Test
    void oneAddressBeyondLoopbackIsRefusedAtOnceWithTheWayOut() throws IOException {
        try (ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                ClientNetwork network = new NettyClientNetwork()) {
            List<InetSocketAddress> servers = List.of(
                    new InetSocketAddress(port.getInetAddress(), port.getLocalPort()),
                    new InetSocketAddress(port.getLocalPort()));

            assertThatThrownBy(() -> TraderClient.connect(
                            new SessionConfig(servers, 7, "password"), Duration.ofSeconds(20), response -> {}))
                    .isInstanceOf(SessionException.class)
                    .hasMessageContainingAll("TLS", "MERIDIAN_INSECURE");
            assertThatThrownBy(() -> new QueryClient(network, Clock.SYSTEM, servers, 7, "password"))
                    .hasMessageContainingAll("TLS", "MERIDIAN_INSECURE");
        }
    }
}
