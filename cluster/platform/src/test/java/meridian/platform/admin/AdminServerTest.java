package meridian.platform.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.platform.Admin;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class AdminServerTest {
    private final AtomicInteger drains = new AtomicInteger();
    private final List<Socket> sockets = new ArrayList<>();
    private ClusterConfig cluster;
    private LiveNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = new ClusterLayout(directory).nodes(NodeRole.RELAY, 2).build();
        node = LiveNode.embedded(cluster, "relay-1");
        node.admin().action("drain", parameters -> drains.incrementAndGet());
    }

    @AfterEach
    void stop() {
        CloseHelper.closeAll(sockets);
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1:OWN,    ,                        200",
        "127.0.0.1:OWN,    http://127.0.0.1:OWN,    200",
        "127.0.0.1:OWN,    http://localhost:OTHER,  200",
        "localhost:9,      http://localhost:9,      200", // Through a tunnel.
        "evil.example:OWN, http://evil.example:OWN, 403", // Its name has been made to resolve to this node.
        "evil.example:OWN, ,                        403",
        "localhost.evil.example, ,                  403",
        "127.0.0.1:OWN,    http://evil.example,     403",
        "127.0.0.1:OWN,    http://127.0.0.1:9,      403",
        "127.0.0.1:OWN,    null,                    403",
    })
    void onlyTheClustersOwnNamesAndPagesMayPost(String host, String origin, int status) throws IOException {
        String reply = ask("POST /admin/drain", host, origin == null ? "" : "Origin: " + origin + "\r\n");

        assertThat(reply).startsWith("HTTP/1.1 " + status);
        assertThat(drains).hasValue(status == 200 ? 1 : 0);
    }

    @Test
    void aPasswordReachesTheActionAndIsNotRecorded() throws IOException {
        List<String> recorded = new CopyOnWriteArrayList<>();
        node.admin().recordActionsWith((operator, action) -> recorded.add(action));
        node.admin().action("unlock", parameters -> "sesame".equals(parameters.get(Admin.Action.PASSWORD)));

        assertThat(ask("POST /admin/unlock?door=1", "127.0.0.1", "Meridian-Password: sesame\r\n"))
                .endsWith("true");
        assertThat(recorded).containsExactly("unlock {door=1}");
        assertThat(ask("GET /status", "127.0.0.1", "")).contains("door=1").doesNotContain("sesame");
    }

    @Test
    void withoutKeysAForeignNameCannotReadEither() throws IOException {
        node.admin().view("book", parameters -> "prices");

        assertThat(ask("GET /view/book", "127.0.0.1:OWN", "")).endsWith("\"prices\"");
        assertThat(ask("GET /view/book", "evil.example:OWN", "")).startsWith("HTTP/1.1 403");
    }

    @Test
    void aCrowdAtASlowViewHoldsUpNeitherStatusNorActions() throws IOException {
        CountDownLatch never = new CountDownLatch(1);
        node.admin().publicView("slow", parameters -> {
            never.await();
            return "at last";
        });
        for (int i = 0; i < 40; i++) {
            send("GET /view/slow", "127.0.0.1", "");
        }
        try {
            assertThat(ask("GET /status", "127.0.0.1", "")).startsWith("HTTP/1.1 200");
            assertThat(new AdminClient()
                            .action(node.config(), "drain", Map.of())
                            .asInt())
                    .isOne();
        } finally {
            never.countDown();
        }
    }

    private String ask(String request, String host, String moreHeaders) throws IOException {
        return new String(send(request, host, moreHeaders).getInputStream().readAllBytes(), US_ASCII);
    }

    private Socket send(String request, String host, String moreHeaders) throws IOException {
        Socket socket = new Socket("127.0.0.1", node.config().port());
        sockets.add(socket);
        socket.setSoTimeout(20_000);
        String text = request + " HTTP/1.1\r\nHost: " + host + "\r\n" + moreHeaders
                + "Meridian-Operator: alice\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
        socket.getOutputStream()
                .write(text.replace("OWN", "" + node.config().port())
                        .replace("OTHER", "" + cluster.nodes().get(1).port())
                        .getBytes(US_ASCII));
        return socket;
    }
}
