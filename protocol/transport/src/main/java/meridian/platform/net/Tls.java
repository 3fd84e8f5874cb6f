package meridian.platform.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLException;

/** Whom a network trusts, and who it claims to be. */
public final class Tls {
    /** Plain TCP. */
    public static final Tls NONE = new Tls(null, null, null);

    private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 100;

    private final SslContext connecting;
    private final SslContext acceptingPeers;
    private final SslContext acceptingClients;

    Tls(SslContext connecting, SslContext acceptingPeers, SslContext acceptingClients) {
        this.connecting = connecting;
        this.acceptingPeers = acceptingPeers;
        this.acceptingClients = acceptingClients;
    }

    /** For a client, which checks the venue's certificate and proves itself with a password. */
    public static Tls trusting(Path nodeAuthorityCertificate) {
        return new Tls(build(client(nodeAuthorityCertificate.toFile())), null, null);
    }

    /** Closes a connection from below TLS, which would wait to say goodbye. */
    public static void drop(Channel channel) {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }

    boolean isOn() {
        return connecting != null;
    }

    /** Handshakes do their arithmetic on other threads, so that a wave of logins does not hold up orders. */
    SslHandler connectingTo(InetSocketAddress address, ByteBufAllocator allocator) {
        return closingPromptly(connecting.newHandler(
                allocator, address.getHostString(), address.getPort(), ForkJoinPool.commonPool()));
    }

    SslContext accepting(Wire wire) {
        return wire == Wire.PEER ? acceptingPeers : acceptingClients;
    }

    static SslHandler closingPromptly(SslHandler handler) {
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
        return handler;
    }

    static SslContextBuilder client(File authority) {
        return SslContextBuilder.forClient().trustManager(authority).endpointIdentificationAlgorithm("HTTPS");
    }

    static SslContext build(SslContextBuilder builder) {
        try {
            return builder.sslProvider(SslProvider.JDK).protocols("TLSv1.3").build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot use the keys: " + e.getMessage(), e);
        }
    }
}
