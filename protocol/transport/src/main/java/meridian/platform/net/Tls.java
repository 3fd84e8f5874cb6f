package meridian.platform.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.config.ConfigException;

/** Whom a network trusts, and who it claims to be. */
public final class Tls {
    /** Plain TCP. */
    public static final Tls NONE = new Tls(null, null, null);

    private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 100;

    private final SslContext connecting;
    private final SslContext acceptingPeers;
    private final SslContext acceptingClients;

    private Tls(SslContext connecting, SslContext acceptingPeers, SslContext acceptingClients) {
        this.connecting = connecting;
        this.acceptingPeers = acceptingPeers;
        this.acceptingClients = acceptingClients;
    }

    /** For a client, which checks the venue's certificate and proves itself with a password. */
    public static Tls trusting(Path nodeAuthorityCertificate) {
        return new Tls(build(client(nodeAuthorityCertificate)), null, null);
    }

    public static Tls forClient(ClusterConfig cluster) {
        return cluster.keys()
                .map(keys -> trusting(keys.nodeAuthority().certificate()))
                .orElse(NONE);
    }

    public static Tls forNode(ClusterConfig cluster, String name) {
        try {
            return cluster.keys()
                    .map(keys -> forNode(keys.node(name), keys.nodeAuthority().certificate()))
                    .orElse(NONE);
        } catch (IllegalArgumentException unparsable) {
            throw new ConfigException(unparsable.getMessage() + "; copy it to this machine again");
        }
    }

    private static Tls forNode(Keys.Identity node, Path authority) {
        return new Tls(
                build(client(authority).keyManager(readable(node.certificate()), readable(node.privateKey()))),
                build(server(node).trustManager(readable(authority)).clientAuth(ClientAuth.REQUIRE)),
                build(server(node)));
    }

    /** For a node's admin port, which knows operators by their certificates. */
    public static SslContext forAdminServer(Keys keys, String nodeName) {
        return build(server(keys.node(nodeName))
                .trustManager(readable(keys.operatorAuthority().certificate()))
                .clientAuth(ClientAuth.OPTIONAL)); // Anybody may read the status.
    }

    /** An operator without a key on this machine can still read. */
    public static SSLContext forAdminClient(Keys keys, String operatorName) {
        SslContextBuilder builder = client(keys.nodeAuthority().certificate());
        Keys.Identity operator = keys.operator(operatorName);
        if (Files.exists(operator.privateKey())) {
            builder.keyManager(readable(operator.certificate()), readable(operator.privateKey()));
        }
        return ((JdkSslContext) build(builder)).context();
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

    ChannelHandler accepting(Wire wire, Newcomers.Place place, BooleanSupplier paused) {
        return accepting(wire == Wire.PEER ? acceptingPeers : acceptingClients, place, paused);
    }

    static ChannelHandler accepting(SslContext context, Newcomers.Place place, BooleanSupplier paused) {
        return new TlsAcceptor(
                threads -> closingPromptly(new RationedTls(context.newEngine(Buffers.ALLOCATOR), threads)),
                place,
                paused);
    }

    private static SslHandler closingPromptly(SslHandler handler) {
        handler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
        return handler;
    }

    private static SslContextBuilder client(Path authority) {
        return SslContextBuilder.forClient().trustManager(readable(authority)).endpointIdentificationAlgorithm("HTTPS");
    }

    private static SslContextBuilder server(Keys.Identity identity) {
        return SslContextBuilder.forServer(readable(identity.certificate()), readable(identity.privateKey()));
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.sslProvider(SslProvider.JDK).protocols("TLSv1.3").build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot use the keys: " + e.getMessage(), e);
        }
    }

    private static File readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "cannot read " + file + "; make it with 'meridian keys' and copy it to this machine");
        }
        return file.toFile();
    }
}
