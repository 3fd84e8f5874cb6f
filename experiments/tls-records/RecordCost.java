package meridian.platform.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.SplittableRandom;

/** Times handshakes and small records among many connections, with no sockets: RecordCost KEYSTORE CONNECTIONS. */
public final class RecordCost {
    private static final int MESSAGES = 300_000;

    public static void main(String[] arguments) throws Exception {
        char[] password = "password".toCharArray();
        KeyStore store = KeyStore.getInstance(new File(arguments[0]), password);
        var own = (X509Certificate) store.getCertificate("own");
        SslContext client = Tls.forLinks(SslContextBuilder.forClient()
                .option(io.netty.handler.ssl.OpenSslContextOption.GROUPS, System.getProperty("groups", "X25519MLKEM768,x25519").split(","))
                .trustManager(own).endpointIdentificationAlgorithm("HTTPS"));
        SslContext server = Tls.forLinks(SslContextBuilder.forServer((PrivateKey) store.getKey("own", password), own));
        int count = Integer.parseInt(arguments[1]);
        TlsRecords[] clients = new TlsRecords[count];
        TlsRecords[] servers = new TlsRecords[count];
        ByteBuf up = Buffers.ALLOCATOR.directBuffer();
        ByteBuf down = Buffers.ALLOCATOR.directBuffer();
        ByteBuf plain = Buffers.ALLOCATOR.directBuffer(1 << 16);
        long clientNanos = 0;
        long serverNanos = 0;
        for (int i = 0; i < count; i++) {
            clientNanos = i == count / 2 ? 0 : clientNanos;
            serverNanos = i == count / 2 ? 0 : serverNanos;
            long at = cpu();
            clients[i] = new TlsRecords(client.newEngine(Buffers.ALLOCATOR, "127.0.0.1", 1), up.clear());
            clientNanos += -at + (at = cpu());
            servers[i] = new TlsRecords(server.newEngine(Buffers.ALLOCATOR), down.clear());
            while (up.isReadable()) {
                servers[i].decrypt(up, plain.clear(), down);
                serverNanos += -at + (at = cpu());
                clients[i].decrypt(down, plain.clear(), up);
                clientNanos += -at + (at = cpu());
            }
        }
        System.out.printf("a handshake: client %d us, server %d us; %s; %s%n", clientNanos / 500 / count, serverNanos / 500 / count,
                servers[0].session().getCipherSuite(),
                Files.readAllLines(Path.of("/proc/self/status")).stream().filter(line -> line.startsWith("VmRSS")).findFirst().orElse(""));
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5; round++) {
            long start = cpu();
            for (int message = 0; message < MESSAGES; message++) {
                int i = random.nextInt(count);
                servers[i].encrypt(plain.clear().writerIndex(80), down.clear());
                clients[i].decrypt(down, plain.clear(), up.clear());
                if (plain.readableBytes() != 80) {
                    throw new AssertionError();
                }
            }
            System.out.printf("%.2f ", (cpu() - start) / 1e3 / MESSAGES);
        }
        System.out.println("us to encrypt and decrypt a record");
    }

    private static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
