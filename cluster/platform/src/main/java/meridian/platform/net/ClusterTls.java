package meridian.platform.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.config.ConfigException;

/** Makes TLS from a cluster's keys. */
public final class ClusterTls {
    private ClusterTls() {}

    public static Tls forClient(ClusterConfig cluster) {
        return cluster.keys()
                .map(keys -> Tls.trusting(
                        readable(keys.nodeAuthority().certificate()).toPath()))
                .orElse(Tls.NONE);
    }

    public static Tls forNode(ClusterConfig cluster, String name) {
        try {
            return cluster.keys()
                    .map(keys -> forNode(keys.node(name), keys.nodeAuthority().certificate()))
                    .orElse(Tls.NONE);
        } catch (IllegalArgumentException unparsable) {
            throw new ConfigException(unparsable.getMessage() + "; copy it to this machine again");
        }
    }

    private static Tls forNode(Keys.Identity node, Path authority) {
        return new Tls(
                Tls.build(client(authority).keyManager(privateKey(node), certificate(node))),
                Tls.build(server(node).trustManager(readable(authority)).clientAuth(ClientAuth.REQUIRE)),
                Tls.build(server(node)));
    }

    /** For a node's admin port, which knows operators by their certificates. */
    public static SslContext forAdminServer(Keys keys, String nodeName) {
        return Tls.build(server(keys.node(nodeName))
                .trustManager(readable(keys.operatorAuthority().certificate()))
                .clientAuth(ClientAuth.OPTIONAL)); // Anybody may read the status.
    }

    /** An operator without a key on this machine can still read. */
    public static SSLContext forAdminClient(Keys keys, String operatorName) {
        SslContextBuilder builder = client(keys.nodeAuthority().certificate());
        Keys.Identity operator = keys.operator(operatorName);
        if (Files.exists(operator.privateKey())) {
            builder.keyManager(privateKey(operator), certificate(operator));
        }
        return ((JdkSslContext) Tls.build(builder)).context();
    }

    private static SslContextBuilder client(Path authority) {
        return Tls.client(readable(authority));
    }

    private static SslContextBuilder server(Keys.Identity identity) {
        return SslContextBuilder.forServer(privateKey(identity), certificate(identity));
    }

    private static PrivateKey privateKey(Keys.Identity identity) {
        return Pem.privateKey(readable(identity.privateKey()));
    }

    private static X509Certificate certificate(Keys.Identity identity) {
        return Pem.certificate(readable(identity.certificate()));
    }

    private static File readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "cannot read " + file + "; make it with 'meridian keys' and copy it to this machine");
        }
        return file.toFile();
    }
}
