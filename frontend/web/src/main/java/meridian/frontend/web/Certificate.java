package meridian.frontend.web;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509KeyManager;
import meridian.platform.Keys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's certificate and key. Each run reads their files again, and new connections get the newest pair that was sound. */
public final class Certificate implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Certificate.class);

    private record Loaded(List<Buffer> files, SslContext context, Instant expiry) {}

    private final Keys.Identity identity;
    private volatile Loaded loaded;
    private String complaint = "";

    /** @throws IllegalArgumentException with the files' names and the cause */
    public Certificate(Keys.Identity identity) {
        this.identity = identity;
        load();
    }

    /** For any thread. */
    SSLEngine newEngine(ByteBufAllocator allocator) {
        return loaded.context().newEngine(allocator);
    }

    /** For a server of Vert.x's. */
    public PemKeyCertOptions pem() {
        return pemOf(loaded.files());
    }

    private static PemKeyCertOptions pemOf(List<Buffer> files) {
        return new PemKeyCertOptions().setCertValue(files.get(0)).setKeyValue(files.get(1));
    }

    Instant expiry() {
        return loaded.expiry();
    }

    @Override
    public void run() {
        try {
            Loaded before = loaded;
            load();
            complaint = "";
            if (!loaded.equals(before)) {
                LOG.info("new connections get the certificate that expires at {}", expiry());
            }
        } catch (IllegalArgumentException e) {
            if (!complaint.equals(e.getMessage())) {
                complaint = e.getMessage();
                LOG.warn("the old certificate stays in use, since {}", complaint);
            }
        }
    }

    private void load() {
        try {
            List<Buffer> files = List.of(
                    Buffer.buffer(Files.readAllBytes(identity.certificate())),
                    Buffer.buffer(Files.readAllBytes(identity.privateKey())));
            if (loaded == null || !loaded.files().equals(files)) {
                loaded = parse(files);
            }
        } catch (Exception e) { // Vert.x declares no narrower kind.
            throw new IllegalArgumentException(
                    identity.certificate() + " and " + identity.privateKey() + " cannot be used: " + e, e);
        }
    }

    /** Vert.x reads the forms of key that OpenSSL writes for RSA and EC, as well as PKCS #8. */
    private static Loaded parse(List<Buffer> files) throws Exception {
        PemKeyCertOptions pem = pemOf(files);
        String alias = pem.loadKeyStore(null).aliases().nextElement();
        X509KeyManager keys = (X509KeyManager) pem.getKeyManagerFactory(null).getKeyManagers()[0];
        X509Certificate[] chain = keys.getCertificateChain(alias);
        requirePair(keys.getPrivateKey(alias), chain[0]);
        return new Loaded(
                files,
                contextFor(keys.getPrivateKey(alias), chain),
                chain[0].getNotAfter().toInstant());
    }

    /** A renewal writes one file before the other. */
    private static void requirePair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new GeneralSecurityException("the key is not the certificate's");
        }
    }

    /** BoringSSL is several times cheaper, but we ship it for Linux on x86-64 only. */
    private static SslContext contextFor(PrivateKey key, X509Certificate[] chain) throws IOException {
        return SslContextBuilder.forServer(key, chain)
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .protocols("TLSv1.3", "TLSv1.2")
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .build();
    }
}
