package meridian.operator.keys;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import meridian.platform.Keys.Identity;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Signs certificates for P-256 keys. */
record Authority(X500Name name, PrivateKey privateKey) {
    private static final Duration LIFETIME = Duration.ofDays(825);
    private static final Duration CLOCK_SLACK = Duration.ofDays(1);
    private static final int SERIAL_BITS = 120;

    static Authority loadOrCreate(Identity files, String commonName) throws IOException, GeneralSecurityException {
        if (Files.exists(files.certificate())) {
            return new Authority(
                    ((X509CertificateHolder) readPem(files.certificate())).getSubject(),
                    new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) readPem(files.privateKey())));
        }
        KeyPair pair = newKeyPair();
        Authority authority = new Authority(nameOf(commonName), pair.getPrivate());
        X509v3CertificateBuilder certificate = authority
                .draft(commonName, pair)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        authority.signAndSave(certificate, pair, files);
        return authority;
    }

    /** A certificate that names no host cannot serve. */
    void issue(Identity files, String commonName, String... hosts) throws IOException, GeneralSecurityException {
        KeyPair pair = newKeyPair();
        X509v3CertificateBuilder certificate = draft(commonName, pair)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        if (hosts.length > 0) {
            certificate.addExtension(Extension.subjectAlternativeName, false, hostNames(hosts));
        }
        signAndSave(certificate, pair, files);
    }

    static boolean isIssuedFor(Identity files, String... hosts) throws IOException {
        return Files.exists(files.certificate())
                && hostNames(hosts)
                        .equals(GeneralNames.fromExtensions(
                                ((X509CertificateHolder) readPem(files.certificate())).getExtensions(),
                                Extension.subjectAlternativeName));
    }

    static BigInteger serialNumber(Identity files) throws IOException {
        return ((X509CertificateHolder) readPem(files.certificate())).getSerialNumber();
    }

    private static GeneralNames hostNames(String... hosts) {
        return new GeneralNames(Stream.of(hosts)
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private X509v3CertificateBuilder draft(String commonName, KeyPair pair) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                name,
                new BigInteger(SERIAL_BITS, new SecureRandom()),
                Date.from(now.minus(CLOCK_SLACK)),
                Date.from(now.plus(LIFETIME)),
                nameOf(commonName),
                pair.getPublic());
    }

    /** The certificate is written last: its presence means that the pair is complete. */
    private void signAndSave(X509v3CertificateBuilder certificate, KeyPair pair, Identity files)
            throws IOException, GeneralSecurityException {
        try {
            var signed = certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(privateKey));
            writePem(files.privateKey(), new JcaPKCS8Generator(pair.getPrivate(), null), "rw-------");
            writePem(files.certificate(), signed, "rw-r--r--");
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X500Name nameOf(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static Object readPem(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            return parser.readObject();
        }
    }

    private static void writePem(Path file, Object content, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        Files.createDirectories(file.getParent());
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.writeString(file, text.toString());
    }
}
