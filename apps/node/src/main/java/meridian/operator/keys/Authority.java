package meridian.operator.keys;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import meridian.operator.OperatorException;
import meridian.platform.Keys.Identity;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Signs certificates for P-256 keys. Its file holds the authorities that are trusted, and the last of them signs. Every
 * certificate has the two key identifiers of RFC 5280, without which a strict client refuses it.
 */
record Authority(X500Name name, SubjectPublicKeyInfo publicKey, PrivateKey privateKey, Instant now) {
    static final Duration LIFETIME = Duration.ofDays(825);

    /** Clients hold a copy of this one, so replacing it is work for all of them. */
    private static final Duration OWN_LIFETIME = Duration.ofDays(20 * 365);

    private static final Duration CLOCK_SLACK = Duration.ofDays(1);
    private static final int SERIAL_BITS = 120;
    private static final int SUFFIX_BITS = 32;

    static Authority loadOrCreate(Identity files, String commonName, Instant now)
            throws IOException, GeneralSecurityException {
        if (!Files.exists(files.certificate())) {
            return add(files, commonName, now);
        }
        X509CertificateHolder newest = newestOf(files);
        Authority authority = new Authority(
                newest.getSubject(), newest.getSubjectPublicKeyInfo(), KeyFiles.privateKey(files.privateKey()), now);
        if (!hasSigned(newest, authority.sign(authority.draft("trial", newKeyPair(), LIFETIME)))) {
            throw new OperatorException(
                    files.privateKey() + " is not the key of the newest authority in " + files.certificate()
                            + "; copy it from where 'meridian keys --new-authority' was run, or run that again if it was interrupted");
        }
        if (newest.getExtension(Extension.subjectKeyIdentifier) == null) {
            authority.addIdentifiersTo(newest, files);
        }
        return authority;
    }

    /** For an authority from before 0.6.0. Its name and key stay, so both forms vouch for all that either has signed (journal/940). */
    private void addIdentifiersTo(X509CertificateHolder own, Identity files)
            throws IOException, GeneralSecurityException {
        X509v3CertificateBuilder again =
                new X509v3CertificateBuilder(name, newSerial(), own.getNotBefore(), own.getNotAfter(), name, publicKey);
        List<X509CertificateHolder> trusted = new ArrayList<>(KeyFiles.certificates(files.certificate()));
        trusted.set(trusted.size() - 1, sign(asAnAuthority(withIdentifiers(again, publicKey))));
        KeyFiles.writePem(files.certificate(), trusted, KeyFiles.PUBLIC);
    }

    static X509CertificateHolder newestOf(Identity files) throws IOException {
        return KeyFiles.certificates(files.certificate()).stream()
                .reduce((older, newer) -> newer)
                .orElseThrow(() -> new IOException("there is no " + files.certificate()));
    }

    static boolean hasSigned(X509CertificateHolder authority, X509CertificateHolder certificate) {
        try {
            return certificate.getIssuer().equals(authority.getSubject())
                    && certificate.isSignatureValid(new JcaContentVerifierProviderBuilder().build(authority));
        } catch (CertException | GeneralSecurityException | OperatorCreationException unreadable) {
            return false;
        }
    }

    /** Makes an authority, which is trusted beside any others in the file. Its name is unlike theirs. */
    static Authority add(Identity files, String commonName, Instant now) throws IOException, GeneralSecurityException {
        KeyPair pair = newKeyPair();
        String uniqueName = commonName + " " + new BigInteger(SUFFIX_BITS, new SecureRandom()).toString(16);
        Authority authority = new Authority(nameOf(uniqueName), publicKeyOf(pair), pair.getPrivate(), now);
        X509v3CertificateBuilder certificate = asAnAuthority(authority.draft(uniqueName, pair, OWN_LIFETIME));
        List<X509CertificateHolder> trusted = new ArrayList<>(KeyFiles.certificates(files.certificate()));
        trusted.add(authority.sign(certificate));
        KeyFiles.save(files, pair.getPrivate(), trusted);
        return authority;
    }

    /** A certificate that names no host cannot serve. */
    void issue(Identity files, String commonName, String... hosts) throws IOException, GeneralSecurityException {
        KeyPair pair = newKeyPair();
        X509v3CertificateBuilder certificate = draft(commonName, pair, LIFETIME)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        if (hosts.length > 0) {
            certificate.addExtension(Extension.subjectAlternativeName, false, hostNames(hosts));
        }
        KeyFiles.noteReplaced(files);
        KeyFiles.save(files, pair.getPrivate(), List.of(sign(certificate)));
    }

    /** Whether the newest of the authorities has signed the certificate for these hosts, with identifiers, and it is not near its end. */
    static boolean stillVouchesFor(Identity authorities, Identity files, Instant now, String... hosts)
            throws IOException {
        X509CertificateHolder newest = newestOf(authorities);
        return KeyFiles.certificates(files.certificate()).stream()
                .anyMatch(certificate -> hasSigned(newest, certificate)
                        && certificate.getExtension(Extension.authorityKeyIdentifier) != null
                        && certificate.getNotAfter().toInstant().isAfter(now.plus(KeyMaker.RENEWAL))
                        && Objects.equals(
                                hosts.length == 0 ? null : hostNames(hosts),
                                GeneralNames.fromExtensions(
                                        certificate.getExtensions(), Extension.subjectAlternativeName)));
    }

    private static GeneralNames hostNames(String... hosts) {
        return new GeneralNames(Stream.of(hosts)
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private X509v3CertificateBuilder draft(String commonName, KeyPair pair, Duration lifetime)
            throws IOException, GeneralSecurityException {
        X509v3CertificateBuilder certificate = new X509v3CertificateBuilder(
                name,
                newSerial(),
                Date.from(now.minus(CLOCK_SLACK)),
                Date.from(now.plus(lifetime)),
                nameOf(commonName),
                publicKeyOf(pair));
        return withIdentifiers(certificate, publicKeyOf(pair));
    }

    private X509v3CertificateBuilder withIdentifiers(X509v3CertificateBuilder certificate, SubjectPublicKeyInfo subject)
            throws IOException, GeneralSecurityException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return certificate
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subject))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, identifiers.createAuthorityKeyIdentifier(publicKey));
    }

    private static X509v3CertificateBuilder asAnAuthority(X509v3CertificateBuilder certificate) throws IOException {
        return certificate
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }

    private static BigInteger newSerial() {
        return new BigInteger(SERIAL_BITS, new SecureRandom());
    }

    private static SubjectPublicKeyInfo publicKeyOf(KeyPair pair) {
        return SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded());
    }

    private X509CertificateHolder sign(X509v3CertificateBuilder certificate) throws GeneralSecurityException {
        try {
            return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(privateKey));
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
}
