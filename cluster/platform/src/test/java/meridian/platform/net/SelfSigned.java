package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One key for both ends of every link on loopback. */
record SelfSigned(SslContext connecting, SslContext accepting) implements Trust {
    private static final String PASSWORD = "password";

    static Tls tls(Path directory, Function<SslContextBuilder, SslContext> engine) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
        command.addAll(List.of(
                ("-genkeypair -alias own -keyalg EC -dname CN=own -ext SAN=ip:127.0.0.1 -keystore keys -storepass "
                                + PASSWORD)
                        .split(" ")));
        assertThat(new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        KeyStore store = KeyStore.getInstance(directory.resolve("keys").toFile(), PASSWORD.toCharArray());
        var key = (PrivateKey) store.getKey("own", PASSWORD.toCharArray());
        var own = (X509Certificate) store.getCertificate("own");
        Trust trust = new SelfSigned(
                engine.apply(SslContextBuilder.forClient().keyManager(key, own).trustManager(own)),
                engine.apply(
                        SslContextBuilder.forServer(key, own).trustManager(own).clientAuth(ClientAuth.REQUIRE)));
        return new Tls(() -> trust);
    }

    @Override
    public SslContext accepting(Wire wire) {
        return accepting;
    }
}
