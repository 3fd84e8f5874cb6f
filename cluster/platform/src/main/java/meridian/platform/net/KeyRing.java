package meridian.platform.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.platform.Keys;

/**
 * One reading of a node's key and of the authorities that it trusts.
 *
 * @param expiry the first end of its certificate, of that one's authority, and of the operators' newest authority
 */
record KeyRing(
        SslContext connecting,
        SslContext acceptingPeers,
        SslContext acceptingClients,
        JdkSslContext connectingToAdminPorts,
        SslContext acceptingAtAdminPort,
        List<X509Certificate> nodeAuthorities,
        List<X509Certificate> operatorAuthorities,
        boolean trustsItself,
        Instant expiry) {

    /** @throws IllegalArgumentException if a file is damaged, or they do not belong together */
    static KeyRing read(Keys keys, String nodeName) {
        Keys.Identity files = keys.node(nodeName);
        PrivateKey key = Pem.privateKey(ClusterTls.readable(files.privateKey()));
        X509Certificate own = Pem.certificate(ClusterTls.readable(files.certificate()));
        List<X509Certificate> nodes = authorities(keys.nodeAuthority().certificate());
        List<X509Certificate> operators = authorities(keys.operatorAuthority().certificate());
        if (!isPair(key, own)) {
            throw new IllegalArgumentException(files.privateKey() + " is not the key of " + files.certificate());
        }
        Optional<X509Certificate> signer = nodes.stream()
                .filter(authority -> authority.getSubjectX500Principal().equals(own.getIssuerX500Principal()))
                .filter(authority -> hasSigned(authority, own))
                .findFirst();
        SslContextBuilder connecting = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm("HTTPS")
                .trustManager(nodes)
                .keyManager(key, own);
        return new KeyRing(
                Tls.forLinks(connecting),
                Tls.forLinks(SslContextBuilder.forServer(key, own)
                        .trustManager(nodes)
                        .clientAuth(ClientAuth.REQUIRE)),
                Tls.forLinks(SslContextBuilder.forServer(key, own)),
                Tls.forAdminPorts(connecting),
                // Anybody may ask whether a node is ready.
                Tls.forAdminServer(SslContextBuilder.forClient()
                        .keyManager(key, own)
                        .trustManager(Stream.concat(operators.stream(), nodes.stream())
                                .toList())),
                nodes,
                operators,
                signer.isPresent(),
                Stream.of(own, signer.orElse(own), operators.get(operators.size() - 1))
                        .map(certificate -> certificate.getNotAfter().toInstant())
                        .min(Instant::compareTo)
                        .orElseThrow());
    }

    /** By name only, since a handshake has checked the signature. No two authorities have the same name. */
    static boolean isFrom(List<X509Certificate> authorities, X509Certificate certificate) {
        return authorities.stream()
                .anyMatch(
                        authority -> authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()));
    }

    static List<X509Certificate> authorities(Path file) {
        return Pem.certificates(ClusterTls.readable(file));
    }

    private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** The two files are copied one after the other, so for a moment one of them is old. */
    private static boolean isPair(PrivateKey key, X509Certificate certificate) {
        try {
            Signature signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
