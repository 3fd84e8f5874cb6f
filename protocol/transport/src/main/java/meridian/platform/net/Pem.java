package meridian.platform.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one reader of the files that {@code meridian keys} makes. As RFC 7468 allows, it ignores white space, and text between
 * the blocks. Netty's reader refuses a pasted file, and starts Bouncy Castle, which takes a third of a second.
 *
 * <p>Each method throws an {@link IllegalArgumentException} that names the file and the cause.
 */
public final class Pem {
    private static final Pattern BLANKS = Pattern.compile("(?U)\\s+");

    private Pem() {}

    public static PrivateKey privateKey(Path file) {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(blocks(file, "PRIVATE KEY").get(0)));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " does not hold a valid private key: " + e.getMessage(), e);
        }
    }

    static X509Certificate certificate(Path file) {
        return certificates(file).get(0);
    }

    /** At least one, in the file's order. */
    public static List<X509Certificate> certificates(Path file) {
        try {
            CertificateFactory factory = CertificateFactory.getInstance("X.509");
            List<X509Certificate> all = new ArrayList<>();
            for (byte[] block : blocks(file, "CERTIFICATE")) {
                all.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
            }
            return List.copyOf(all);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " does not hold a valid certificate: " + e.getMessage(), e);
        }
    }

    /** A block that has lost its first or last line is an error, or an authority would silently cease to be trusted. */
    private static List<byte[]> blocks(Path file, String label) throws IOException {
        if (!Files.isReadable(file)) {
            throw new IOException("it is missing, or may not be read");
        }
        String text = BLANKS.matcher(new String(Files.readAllBytes(file), StandardCharsets.UTF_8))
                .replaceAll(" ");
        String begin = "-----BEGIN " + label + "-----";
        String end = "-----END " + label + "-----";
        List<byte[]> blocks = new ArrayList<>();
        Matcher boundary = Pattern.compile(begin + "|" + end).matcher(text);
        while (boundary.find()) {
            int start = boundary.end();
            if (!boundary.group().equals(begin)) {
                throw new IOException("a line " + begin + " is missing");
            }
            if (!boundary.find() || !boundary.group().equals(end)) {
                throw new IOException("a line " + end + " is missing");
            }
            blocks.add(Base64.getDecoder()
                    .decode(text.substring(start, boundary.start()).replace(" ", "")));
        }
        if (blocks.isEmpty()) {
            throw new IOException("it has no line " + begin + " in ASCII or UTF-8");
        }
        return blocks;
    }
}
