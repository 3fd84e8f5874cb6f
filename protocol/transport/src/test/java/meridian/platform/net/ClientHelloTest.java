package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClientHelloTest implements LinkHandler {
    private final Set<Thread> keyMakers = ConcurrentHashMap.newKeySet();

    @Test
    void theThreadThatServesAClientsOtherConnectionsMakesNoKeys() throws Exception {
        SslContext context = contextThatNotesKeyMakers();
        Trust trust = () -> context;
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ClientNetwork network = new NettyClientNetwork(new Tls(() -> trust))) {
            network.connect((InetSocketAddress) port.getLocalSocketAddress(), Wire.SOUP, this);
            while (keyMakers.isEmpty() && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
            }
        }

        assertThat(keyMakers).isNotEmpty().doesNotContain(Thread.currentThread());
    }

    private SslContext contextThatNotesKeyMakers() throws Exception {
        SSLContext jdk = SSLContext.getInstance("TLS");
        jdk.init(null, null, new SecureRandom() {
            @Override
            public void nextBytes(byte[] bytes) {
                keyMakers.add(Thread.currentThread());
                super.nextBytes(bytes);
            }
        });
        keyMakers.clear();
        return new JdkSslContext(
                jdk, true, null, IdentityCipherSuiteFilter.INSTANCE, null, ClientAuth.NONE, null, false);
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {}

    @Override
    public void onClose(Link link, String reason) {}
}
