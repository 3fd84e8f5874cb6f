package meridian.platform.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Whom a network trusts, and who it claims to be. */
public final class Tls {
    /** Plain TCP, over which a client connects only to loopback, unless {@code MERIDIAN_INSECURE} is 1. */
    public static final Tls NONE = new Tls(() -> null);

    /** Plain TCP to any address. Whoever can watch the network can read the passwords. */
    public static final Tls INSECURE = new Tls(() -> null);

    // Lets a client do without keys beyond loopback. It is off because the passwords then cross the network in plain
    // text. Set it only for a test on a closed network (journal/bugs/U14).
    static final String INSECURE_VARIABLE = "MERIDIAN_INSECURE";

    /** A client's handshake may wait behind thousands, at both ends. Giving it up would waste what has been done, and add another. */
    static final long CLIENT_HANDSHAKE_MILLIS = 30_000;

    /** The default adds ML-KEM, which makes a crowd's handshakes dearer at both ends (journal/343). Ports and nodes still use it. */
    private static final String[] CLIENTS_GROUPS = {"x25519", "secp256r1"};

    private static final String PROTOCOL = "TLSv1.3";

    /** Netty passes each key through a store in memory, with no password. The default kind would stretch that 10,000 times, twice. */
    private static final String KEY_STORE = "JKS";

    private final Supplier<? extends Trust> trust;

    Tls(Supplier<? extends Trust> trust) {
        this.trust = trust;
    }

    /** For a client, which checks the venue's certificate and proves itself with a password. */
    public static Tls trusting(Path nodeAuthorityCertificate) {
        SslContext connecting = forClients(client(nodeAuthorityCertificate));
        Trust fixed = () -> connecting;
        return new Tls(() -> fixed);
    }

    /** Closes a connection from below TLS, which would wait to say goodbye. */
    public static void drop(Channel channel) {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }

    boolean isOn() {
        return this != NONE && this != INSECURE;
    }

    boolean isOnlyForLoopback() {
        return this == NONE && !"1".equals(System.getenv(INSECURE_VARIABLE));
    }

    /** The same object until the keys change. Null without TLS. */
    /** Does nothing unless these keys come with a list of revoked ones. */
    public void requireUnrevoked(X509Certificate server) throws CertificateException {
        trust().requireUnrevoked(server);
        if (!trust().trustsSignerOf(server)) {
            throw new CertificateException("its key is from a retired authority");
        }
    }

    Trust trust() {
        return trust.get();
    }

    /** For any thread. */
    SSLEngine newEngine(FramedLink link) {
        InetSocketAddress peer = link.remoteAddress();
        return link.accepted
                ? newServerEngine(link.wire)
                : trust().connecting().newEngine(Buffers.ALLOCATOR, peer.getHostString(), peer.getPort());
    }

    /**
     * BoringSSL sends its session tickets together with the first answer, and QuickFIX/J leaves what follows a ticket unread until more comes.
     * So the port for FIX issues none (journal/450).
     */
    private SSLEngine newServerEngine(Wire wire) {
        SSLEngine engine = trust().accepting(wire).newEngine(Buffers.ALLOCATOR);
        if (wire == Wire.RAW && engine instanceof ReferenceCountedOpenSslEngine boring) {
            SSL.setOptions(boring.sslPointer(), SSL.SSL_OP_NO_TICKET);
        }
        return engine;
    }

    static SslContextBuilder client(Path authority) {
        return client().trustManager(Pem.certificates(authority));
    }

    static SslContextBuilder client() {
        return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    }

    static SslContext forClients(SslContextBuilder builder) {
        return forLinks(builder.option(OpenSslContextOption.GROUPS, CLIENTS_GROUPS));
    }

    /** BoringSSL is several times cheaper, but we ship it for Linux on x86-64 only. */
    static SslContext forLinks(SslContextBuilder builder) {
        // To compress one short certificate would add a sixth to a server's part of a handshake.
        builder.option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build());
        return build(builder, OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK);
    }

    static JdkSslContext forAdminPorts(SslContextBuilder builder) {
        return (JdkSslContext) build(builder, SslProvider.JDK);
    }

    /**
     * For an admin port itself, which asks callers for a certificate and lets them do without. Netty's own context for a server starts
     * Bouncy Castle for a probe, which takes a third of a second. The JDK's serves both ends.
     */
    static SslContext forAdminServer(SslContextBuilder asForAClient) {
        return new JdkSslContext(
                forAdminPorts(asForAClient).context(),
                false,
                null,
                IdentityCipherSuiteFilter.INSTANCE,
                null,
                ClientAuth.OPTIONAL,
                new String[] {PROTOCOL},
                false);
    }

    private static SslContext build(SslContextBuilder builder, SslProvider provider) {
        try {
            return builder.sslProvider(provider)
                    .protocols(PROTOCOL)
                    .keyStoreType(KEY_STORE)
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot use the keys: " + e.getMessage(), e);
        }
    }
}
