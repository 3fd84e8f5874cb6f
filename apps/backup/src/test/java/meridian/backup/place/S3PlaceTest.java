package meridian.backup.place;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import meridian.platform.Daemons;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class S3PlaceTest {
    @Test
    void anUploadToAStoreThatStopsReadingFails() throws IOException {
        try (ServerSocket store = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                Place place = new S3Place("s3://bucket", environmentOf(store), bytes -> Duration.ofSeconds(4))) {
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

    private static Map<String, String> environmentOf(ServerSocket store) {
        return Map.of(
                "AWS_ACCESS_KEY_ID", "key",
                "AWS_SECRET_ACCESS_KEY", "secret",
                "AWS_REGION", "us-east-1",
                "AWS_ENDPOINT_URL", "http://localhost:" + store.getLocalPort());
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
