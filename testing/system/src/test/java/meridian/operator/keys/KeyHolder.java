package meridian.operator.keys;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedKeyManager;
import meridian.platform.Keys;
import meridian.protocol.links.HelloEncoder;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Holds one key in memory, and shows it at any port, even one that asks for another authority's. */
final class KeyHolder extends X509ExtendedKeyManager {
    private static final int PATIENCE_MILLIS = 30_000;

    private final PrivateKey key;
    private final X509Certificate certificate;
    private final SSLContext context = SSLContext.getInstance("TLSv1.3");

    interface Talk {
        boolean over(Call call) throws IOException;
    }

    record Call(Socket socket) {
        void send(DirectBuffer frame, int length) throws IOException {
            byte[] bytes = new byte[Integer.BYTES + length];
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(length);
            frame.getBytes(0, bytes, Integer.BYTES, length);
            socket.getOutputStream().write(bytes);
        }

        void send(DirectBuffer frame) throws IOException {
            send(frame, frame.capacity());
        }

        /** As a tool does. */
        void exchangeHellos() throws IOException {
            send(Burglary.linkMessage(new HelloEncoder(), hello -> hello.newestVersion(KnownVersions.ALL.newest())));
            next();
        }

        DirectBuffer next() throws IOException {
            return new UnsafeBuffer(read(new UnsafeBuffer(read(Integer.BYTES)).getInt(0)));
        }

        private byte[] read(int length) throws IOException {
            byte[] bytes = socket.getInputStream().readNBytes(length);
            if (bytes.length < length) {
                throw new IOException("the node has hung up");
            }
            return bytes;
        }
    }

    /** @param files null for somebody without a key */
    KeyHolder(Keys venue, Keys.Identity files) throws IOException, GeneralSecurityException {
        certificate = files == null ? null : certificateOf(files);
        key = files == null ? null : keyOf(files);
        KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        authorities.setCertificateEntry("nodes", certificateOf(venue.nodeAuthority()));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(authorities);
        context.init(new KeyManager[] {this}, trust.getTrustManagers(), null);
    }

    /** False if the node hangs up. Silence is no refusal, and fails the test. */
    boolean call(InetSocketAddress port, Talk talk) {
        try (Socket socket = context.getSocketFactory().createSocket(port.getAddress(), port.getPort())) {
            socket.setSoTimeout(PATIENCE_MILLIS);
            socket.setTcpNoDelay(true);
            return talk.over(new Call(socket));
        } catch (SocketTimeoutException | ConnectException e) {
            throw new AssertionError(port + " neither answered nor hung up", e);
        } catch (IOException hungUp) {
            return false;
        }
    }

    private static X509Certificate certificateOf(Keys.Identity files) throws IOException, GeneralSecurityException {
        try (InputStream bytes = Files.newInputStream(files.certificate())) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(bytes);
        }
    }

    private static PrivateKey keyOf(Keys.Identity files) throws IOException, GeneralSecurityException {
        String base64 = Files.readString(files.privateKey()).replaceAll("-----[A-Z ]+-----|\\s", "");
        return KeyFactory.getInstance("EC")
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getDecoder().decode(base64)));
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
        return key == null ? null : "key";
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return new X509Certificate[] {certificate};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return key;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
        return null;
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
        return null;
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
        return null;
    }
}
