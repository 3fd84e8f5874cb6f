package meridian.platform.net;

import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeConfig;
import meridian.platform.config.ConfigException;

/** Makes TLS from a cluster's keys. */
public final class ClusterTls {
    private ClusterTls() {}

    public static Tls forClient(ClusterConfig cluster) {
        return cluster.keys().map(ClusterTls::forClient).orElse(Tls.NONE);
    }

    public static Tls forClient(Keys keys) {
        return new Tls(new ToolKeys(keys));
    }

    /** For a tool that borrows a node's key. It has that node's rights, and does not follow the files. */
    public static Tls forNode(ClusterConfig cluster, String name) {
        return cluster.keys().isEmpty()
                ? Tls.NONE
                : new NodeKeys(cluster, cluster.node(name).orElseThrow(), (kind, detail) -> {}).tls();
    }

    /** For a tool with a node's key. Like that node, it ends its links to keys that are revoked while it runs. */
    public static Tls forToolAs(ClusterConfig cluster, NodeConfig node) {
        return cluster.keys().isEmpty()
                ? Tls.NONE
                : new NodeKeys(cluster, node, (kind, detail) -> {}).tlsThatRefreshesItself();
    }

    /** An operator without a key on this machine can still read. */
    public static SSLContext forAdminClient(Keys keys, String operatorName) {
        SslContextBuilder builder = client(keys.nodeAuthority().certificate());
        Keys.Identity operator = keys.operator(operatorName);
        if (Files.exists(operator.privateKey())) {
            builder.keyManager(privateKey(operator), certificate(operator));
        }
        return Tls.forAdminPorts(builder).context();
    }

    /** Nothing if this machine lacks the certificate. */
    public static Optional<Instant> expiryOf(Keys.Identity identity) {
        return Files.exists(identity.certificate())
                ? Optional.of(certificate(identity).getNotAfter().toInstant())
                : Optional.empty();
    }

    private static SslContextBuilder client(Path authority) {
        return Tls.client(readable(authority));
    }

    private static PrivateKey privateKey(Keys.Identity identity) {
        return Pem.privateKey(readable(identity.privateKey()));
    }

    private static X509Certificate certificate(Keys.Identity identity) {
        return Pem.certificate(readable(identity.certificate()));
    }

    static Path readable(Path file) {
        if (!Files.isReadable(file)) {
            throw new ConfigException(
                    "cannot read " + file + "; make it with 'meridian keys' and copy it to this machine");
        }
        return file;
    }
}
