package meridian.operator.keys;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import meridian.platform.Keys.Identity;
import meridian.platform.disk.SharedDisk;
import meridian.platform.net.Pem;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes the files of keys. Running nodes read them too, so each is replaced in one step. */
final class KeyFiles {
    static final String SECRET = "rw-------";
    static final String PUBLIC = "rw-r--r--";

    private KeyFiles() {}

    /** None if there is no such file. */
    static List<X509CertificateHolder> certificates(Path file) throws IOException {
        List<X509CertificateHolder> all = new ArrayList<>();
        if (Files.exists(file)) {
            try {
                for (X509Certificate certificate : Pem.certificates(file)) {
                    all.add(new JcaX509CertificateHolder(certificate));
                }
            } catch (IllegalArgumentException | CertificateEncodingException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
        return all;
    }

    static PrivateKey privateKey(Path file) throws IOException {
        try {
            return Pem.privateKey(file);
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** The certificate is written last: its presence means that the pair is complete. */
    static void save(Identity files, PrivateKey key, List<X509CertificateHolder> certificates) throws IOException {
        writePem(files.privateKey(), List.of(new JcaPKCS8Generator(key, null)), SECRET);
        writePem(files.certificate(), certificates, PUBLIC);
    }

    /** A certificate that is replaced stays good until its end, so whoever revokes the name must still find its number. */
    static void noteReplaced(Identity files) throws IOException {
        for (X509CertificateHolder certificate : certificates(files.certificate())) {
            Files.writeString(
                    replaced(files), certificate.getSerialNumber().toString(16) + "\n", CREATE, APPEND, DSYNC);
        }
    }

    /** Lists the serial numbers of a name's earlier certificates. */
    static Path replaced(Identity files) {
        return files.certificate().resolveSibling(files.certificate().getFileName() + ".replaced");
    }

    static void writePem(Path file, List<?> contents, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object content : contents) {
                writer.writeObject(content);
            }
        }
        write(file, text.toString(), permissions);
    }

    static void write(Path file, String text, String permissions) throws IOException {
        Path draft = file.resolveSibling("." + file.getFileName() + ".new");
        Files.createDirectories(file.getParent());
        Files.deleteIfExists(draft);
        Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.writeString(draft, text, WRITE, DSYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        SharedDisk.forceDirectory(file.getParent());
    }
}
