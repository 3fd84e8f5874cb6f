package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeTest {
    @Test
    void aLinkIsHandshakingFromWhenTcpHasConnectedUntilTlsIsDone() throws IOException {
        SslContext context = SslContextBuilder.forClient().build();
        Trust trust = () -> context;
        Recorder dialler = new Recorder();
        try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                NettyNetwork network = new NettyNetwork(
                        Transport.best(), new Tls(() -> trust), () -> false, address -> address, any -> false)) {
            Link link = network.connect((InetSocketAddress) silent.getLocalSocketAddress(), Wire.PEER, dialler);
            assertThat(link.isHandshaking()).isFalse();

            while (!link.isHandshaking()) {
                assertThat(dialler.heard).isEmpty();
                network.poll(1_000_000);
            }

            silent.accept().close();
            while (!dialler.heard.contains("close")) {
                network.poll(1_000_000);
            }
            assertThat(link.isHandshaking()).isFalse();
        }
    }
}
