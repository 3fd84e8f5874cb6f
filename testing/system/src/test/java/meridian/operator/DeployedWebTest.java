package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.Keys;
import meridian.platform.config.DatabaseFile;
import meridian.platform.net.Pem;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The web server as docs/web-server.md deploys it: over HTTPS, with only the files and the rights in PostgreSQL that the page lists. */
class DeployedWebTest {
    private static final Path AUTHORITY = Path.of("keys/authorities/nodes.pem");

    private static final String CERTIFICATE = "web.pem";
    private static final String KEY = "web.key";
    private static final String UPGRADE =
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";

    /** The server would close a silent connection after a minute anyway. */
    private static final int CLOSING_MILLIS = 50_000;

    @TempDir
    private Path home;

    @Test
    void theReleasedCcxtTradesAndReadsTheHistory() throws Exception {
        Ccxt.node();
        Path venue = home.resolve("venue");
        Shell.succeed(venue, "up --tls --base-port 0 --nodes sequencer=1,relay=1,matching=1,risk=1");
        try (LocalCluster cluster = LocalCluster.attach(venue, any -> Launch.supervised())) {
            Keys.Identity identity = cluster.config().keys().orElseThrow().node("history-1");
            try (Postgres postgres = new Postgres(identity)) {
                postgres.start();
                Files.writeString(venue.resolve("history.toml"), postgres.settings(AUTHORITY));
                cluster.process("history-1").kill();
                Shell.succeed(venue, "up");
                Shell.succeed(venue, "await-ready history-1");
                makeReader(venue);
                Files.copy(identity.certificate(), home.resolve(CERTIFICATE));
                Files.copy(identity.privateKey(), home.resolve(KEY));
                trade(
                        venue,
                        Ccxt.webCommand(
                                install(venue),
                                "--certificate=" + home.resolve(CERTIFICATE),
                                "--key=" + home.resolve(KEY)),
                        cluster.config().keys().orElseThrow().node("relay-1"));
            }
        } finally {
            Shell.on(venue, "down --erase");
        }
    }

    private static void makeReader(Path venue) throws IOException, SQLException {
        String page = Files.readString(Path.of("../../docs/web-server.md"));
        try (Sql sql =
                Database.of(DatabaseFile.read(venue.resolve("history.toml"))).connectToMaintain()) {
            for (String statement :
                    page.split("```(sql)?", -1)[1].strip().lines().toList()) {
                sql.update(statement.replace("...", "reader"));
            }
            sql.commit();
        }
    }

    private Path install(Path venue) throws IOException {
        Path server = home.resolve("server");
        Files.createDirectories(server.resolve(AUTHORITY).getParent());
        for (String file :
                List.of("cluster.toml", "api-keys.master", AUTHORITY.toString(), "keys/authorities/revoked")) {
            Files.copy(venue.resolve(file), server.resolve(file));
        }
        Files.write(
                server.resolve("passwords"),
                Files.readAllLines(venue.resolve("passwords")).stream()
                        .filter(line -> line.startsWith("10="))
                        .toList());
        Files.writeString(
                server.resolve("history.toml"),
                Files.readString(venue.resolve("history.toml"))
                        .replace("\"meridian\"", "\"web\"")
                        .replace(Postgres.PASSWORD, "reader"));
        return server;
    }

    private static SSLContext trusting(Path venue) throws Exception {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream pem = Files.newInputStream(venue.resolve(AUTHORITY))) {
            trusted.setCertificateEntry(
                    "nodes", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    /** A renewal writes one file before the other. */
    private void renewCertificate(Path venue, URI url, Keys.Identity next) throws Exception {
        Certificate old = certificateAt(venue, url);
        Files.write(home.resolve(CERTIFICATE), Files.readAllBytes(next.certificate()));
        awaitInLog(venue, "the key is not the certificate's");
        assertThat(certificateAt(venue, url)).isEqualTo(old);

        Files.write(home.resolve(KEY), Files.readAllBytes(next.privateKey()));
        awaitInLog(venue, "new connections get the certificate");
        assertThat(certificateAt(venue, url))
                .isEqualTo(Pem.certificates(next.certificate()).get(0));
    }

    private static void awaitInLog(Path venue, String words) {
        Await.until(
                words,
                Duration.ofMinutes(1),
                () -> Await.unless(
                        Assertions.contentOf(venue.resolve("logs/web.log").toFile())
                                .contains(words),
                        "it is not in the log"));
    }

    private static Certificate certificateAt(Path venue, URI url) throws Exception {
        try (SSLSocket tls =
                (SSLSocket) trusting(venue).getSocketFactory().createSocket(url.getHost(), url.getPort())) {
            return tls.getSession().getPeerCertificates()[0];
        }
    }

    /** As Python's asyncio does, it ends TLS and keeps TCP open until the server has closed. */
    private static String answerUntilClosed(Path venue, URI url, String path, String headers) throws Exception {
        SSLContext context = trusting(venue);
        try (Socket tcp = new Socket(url.getHost(), url.getPort())) {
            tcp.setSoTimeout(CLOSING_MILLIS);
            Socket tls = context.getSocketFactory().createSocket(tcp, url.getHost(), url.getPort(), false);
            tls.getOutputStream()
                    .write(("GET " + path + " HTTP/1.1\r\nHost: web\r\n" + headers + "\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            String begun =
                    new String(tls.getInputStream().readNBytes(headers.isEmpty() ? 0 : 1), StandardCharsets.UTF_8);
            tls.shutdownOutput();
            return begun + new String(tls.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private void trade(Path venue, List<String> webCommand, Keys.Identity renewed) throws Exception {
        Path address = home.resolve("address");
        Process server = new ProcessBuilder(Stream.concat(webCommand.stream(), Stream.of("--address-file=" + address))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        venue.resolve("logs/web.log").toFile()))
                .start();
        try {
            Await.until(
                    "the web server",
                    Duration.ofMinutes(1),
                    () -> Await.unless(address.toFile().length() > 0, "it has no address"));
            Ccxt ccxt = new Ccxt(venue, Files.readString(address), webCommand);
            URI url = URI.create(Files.readString(address));
            assertThat(answerUntilClosed(venue, url, "/v5/market/time", "")).startsWith("HTTP/1.1 ");
            assertThat(answerUntilClosed(venue, url, "/v5/market/kline?category=spot&symbol=BTC-USD&interval=1", ""))
                    .startsWith("HTTP/1.1 ");
            assertThat(answerUntilClosed(venue, url, "/v5/public/spot", UPGRADE))
                    .startsWith("HTTP/1.1 101");
            renewCertificate(venue, url, renewed);
            ccxt.run("private.test.js");
            ccxt.run("public.test.js");
        } finally {
            server.destroyForcibly();
        }
    }
}
