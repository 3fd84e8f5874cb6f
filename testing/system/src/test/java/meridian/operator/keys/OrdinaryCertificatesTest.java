package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import meridian.operator.Tools;
import meridian.platform.ClusterConfig;
import meridian.platform.Keys;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NodeKeys;
import meridian.platform.net.Pem;
import meridian.platform.net.Tls;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other programs take the venue's certificates, and the venue takes them back as people save them. */
class OrdinaryCertificatesTest {
    private static final String NODE = "relay-1";

    @TempDir
    Path directory;

    private ClusterConfig cluster;
    private Keys keys;
    private Path authority;
    private Path certificate;

    @BeforeEach
    void makeKeys() throws IOException {
        cluster =
                new ClusterLayout(directory).nodes(NodeRole.RELAY, 1).withKeys().build();
        keys = cluster.keys().orElseThrow();
        authority = keys.nodeAuthority().certificate();
        certificate = keys.node(NODE).certificate();
        KeyMaker.makeMissing(cluster, List.of());
    }

    @Test
    void aStrictClientTakesThem() throws Exception {
        assertThat(opensslSays(authority, certificate, "-x509_strict")).endsWith(": OK");
    }

    @Test
    void keysWithoutIdentifiersGetThemAndTheOldAndNewFilesWorkInAnyMixture() throws Exception {
        dropIdentifiers(authority);
        dropIdentifiers(certificate);
        Path oldAuthority = Files.copy(authority, directory.resolve("old-authority.pem"));
        Path oldCertificate = Files.copy(certificate, directory.resolve("old.pem"));
        List<String> events = new ArrayList<>();
        NodeKeys running = new NodeKeys(cluster, cluster.node(NODE).orElseThrow(), (kind, detail) -> events.add(kind));
        assertThat(opensslSays(authority, certificate, "-x509_strict")).contains("Missing Authority Key Identifier");

        assertThat(KeyMaker.makeMissing(cluster, List.of())).isOne();
        running.refresh();

        assertThat(events).containsExactly("keys_changed");
        assertThat(opensslSays(authority, certificate, "-x509_strict")).endsWith(": OK");
        for (Path trusted : List.of(oldAuthority, authority)) {
            for (Path shown : List.of(oldCertificate, certificate)) {
                assertThat(opensslSays(trusted, shown, "-check_ss_sig")).endsWith(": OK");
                javaTrusting(trusted)
                        .checkServerTrusted(Pem.certificates(shown).toArray(X509Certificate[]::new), "UNKNOWN");
            }
        }
        assertThat(KeyMaker.makeMissing(cluster, List.of())).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {" \n", "\r\n", "\r", "\u00A0\n", "\n    ", "\n\n", " "})
    void everyReaderTakesAPastedFile(String lineEnd) throws IOException {
        List<X509Certificate> expected = Pem.certificates(authority);
        for (Path file : List.of(
                authority,
                certificate,
                keys.nodeAuthority().privateKey(),
                keys.node(NODE).privateKey())) {
            Files.writeString(
                    file, "\uFEFFHere it is:\n" + Files.readString(file).replace("\n", lineEnd) + "Regards");
        }

        assertThat(Pem.certificates(authority)).isEqualTo(expected);
        assertThat(Tls.trusting(authority)).isNotNull();
        assertThat(ClusterTls.forAdminClient(keys, "stranger")).isNotNull();
        assertThat(ClusterTls.forNode(cluster, NODE)).isNotNull();
        assertThat(KeyMaker.makeMissing(cluster, List.of("alice"))).isOne();
    }

    @Test
    void aFileThatIsCutOrMiscodedIsRefusedWithItsCause() throws IOException {
        String whole = Files.readString(authority);

        Files.writeString(authority, whole + whole.substring(0, 200));
        assertThatThrownBy(() -> Tls.trusting(authority)).hasMessageContainingAll("nodes.pem", "END", "is missing");
        Files.writeString(authority, whole.substring(1) + whole);
        assertThatThrownBy(() -> Tls.trusting(authority)).hasMessageContainingAll("BEGIN", "is missing");
        Files.writeString(authority, whole, StandardCharsets.UTF_16);
        assertThatThrownBy(() -> Tls.trusting(authority)).hasMessageContaining("UTF-8");
    }

    /** Leaves the certificate as releases up to 0.5.0 made it. */
    private void dropIdentifiers(Path file) throws IOException, OperatorCreationException {
        PrivateKey signer = KeyFiles.privateKey(keys.nodeAuthority().privateKey());
        X509CertificateHolder bare = new X509v3CertificateBuilder(
                        KeyFiles.certificates(file).get(0))
                .removeExtension(Extension.subjectKeyIdentifier)
                .removeExtension(Extension.authorityKeyIdentifier)
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
        KeyFiles.writePem(file, List.of(bare), KeyFiles.PUBLIC);
    }

    private static String opensslSays(Path trusted, Path shown, String option) throws IOException {
        String openssl = Tools.findOrSkip("openssl", "strict clients").getPath();
        Process verify = new ProcessBuilder(openssl, "verify", option, "-CAfile", trusted.toString(), shown.toString())
                .redirectErrorStream(true)
                .start();
        return new String(verify.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }

    private static X509TrustManager javaTrusting(Path trusted) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        store.setCertificateEntry("venue", Pem.certificates(trusted).get(0));
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
