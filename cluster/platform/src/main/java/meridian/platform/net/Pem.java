package meridian.platform.net;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import meridian.platform.config.TextFile;

/**
 * Reads the files that {@code meridian keys} makes. Netty could, but it would start Bouncy Castle to do so, which
 * takes a third of a second of every node's start.
 */
final class Pem {
    private Pem() {}

    static PrivateKey privateKey(File file) {
        try {
            String base64 = TextFile.read(file.toPath()).replaceAll("-----[A-Z ]+-----|\\s", "");
            return KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " does not hold a valid private key", e);
        }
    }

    static X509Certificate certificate(File file) {
        return certificates(file).get(0);
    }

    /** At least one, in the file's order. */
    static List<X509Certificate> certificates(File file) {
        try (InputStream bytes = new FileInputStream(file)) {
            var all = CertificateFactory.getInstance("X.509").generateCertificates(bytes);
            if (all.isEmpty()) {
                throw new IOException("it is empty");
            }
            return all.stream().map(X509Certificate.class::cast).toList();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException(file + " does not hold a valid certificate", e);
        }
    }
}
