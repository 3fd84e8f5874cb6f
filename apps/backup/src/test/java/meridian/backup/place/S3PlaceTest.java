package meridian.backup.place;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class S3PlaceTest {
    @Test
    void anUploadToAStoreThatStopsReadingFails() throws IOException {
        try (ServerSocket store = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                Place place = new S3Place(
                        "s3://bucket", environmentAt(store.getLocalPort()), bytes -> Duration.ofSeconds(4))) {
            new Daemons("store").newThread(() -> acceptAndStopReading(store)).start();
            FutureTask<Void> upload = new FutureTask<>(() -> {
                place.write("large", new byte[32 << 20]);
                return null;
            });

            new Daemons("upload").newThread(upload).start();

            assertThat(upload)
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withCauseInstanceOf(IOException.class);
        }
    }

    /** The store demands a checksum, as a bucket with Object Lock does, and then refuses the second part. */
    @Test
    void everyUploadHasAChecksumAndOneThatFailsIsAborted(@TempDir Path directory) throws IOException {
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        store.createContext("/", exchange -> {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            String method = exchange.getRequestMethod();
            boolean refused = method.equals("PUT")
                    && (!exchange.getRequestHeaders().containsKey("Content-MD5")
                            || exchange.getRequestURI().toString().contains("partNumber=2"));
            requests.add(method + (refused ? " refused" : ""));
            byte[] body = method.equals("POST")
                    ? "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
                            .getBytes(US_ASCII)
                    : new byte[0];
            exchange.sendResponseHeaders(refused ? 400 : 200, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        store.start();
        try (Place place =
                new S3Place("s3://bucket", environmentAt(store.getAddress().getPort()))) {
            Path large = Files.write(directory.resolve("large"), new byte[33 << 20]);

            place.write("small", new byte[10]);
            assertThatThrownBy(() -> place.upload("large", large)).isInstanceOf(IOException.class);

            assertThat(requests).containsExactly("PUT", "POST", "PUT", "PUT refused", "DELETE");
        } finally {
            store.stop(0);
        }
    }

    private static Map<String, String> environmentAt(int port) {
        return Map.of(
                "AWS_ACCESS_KEY_ID", "key",
                "AWS_SECRET_ACCESS_KEY", "secret",
                "AWS_REGION", "us-east-1",
                "AWS_ENDPOINT_URL", "http://localhost:" + port);
    }

    private static void acceptAndStopReading(ServerSocket store) {
        List<Socket> clients = new ArrayList<>();
        try {
            while (true) {
                Socket client = store.accept();
                clients.add(client);
                client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
            }
        } catch (IOException closed) {
            CloseHelper.quietCloseAll(clients);
        }
    }
}
