package meridian.operator.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import org.junit.jupiter.api.Test;

/** Admin ports stand in for the two snapshotters, since real ones would first need millions of records. */
class RestartSnapshotTest {
    private static final long HEAD = 9_000_000;

    private final Cluster cluster =
            new Cluster(Layout.COMPACT.in(Path.of("unused")).build());

    @Test
    void aSnapshotterSavesItsOwnAndStaysUntilItsArchiveHasReachedThat() throws IOException {
        try (Snapshotter other = new Snapshotter("risk-1", HEAD);
                Snapshotter own = new Snapshotter("risk-2", 1)) {
            new RestartSnapshot(cluster, cluster.node("risk-2")).take();

            assertThat(other.stage).isEqualTo(Stage.IDLE);
            assertThat(own.stage).isEqualTo(Stage.ARCHIVED);
        }
    }

    @Test
    void aWitnessWaitsForAnySnapshottersAndForNoArchive() throws IOException {
        try (Snapshotter only = new Snapshotter("risk-2", 1)) {
            new RestartSnapshot(cluster, cluster.node("matching-1")).take();

            assertThat(only.stage).isEqualTo(Stage.SAVED);
        }
    }

    @Test
    void noneIsAskedForIfTheLastIsRecent() throws IOException {
        try (Snapshotter only = new Snapshotter("risk-1", HEAD - 1_000)) {
            new RestartSnapshot(cluster, cluster.node("matching-1")).take();

            assertThat(only.stage).isEqualTo(Stage.IDLE);
        }
    }

    private enum Stage {
        IDLE,
        ASKED,
        SAVING,
        SAVED,
        ARCHIVED
    }

    /** Once asked, it gets one stage further with each look at its status. */
    private final class Snapshotter implements AutoCloseable {
        private final HttpServer port;
        private final long lastSnapshot;
        private volatile Stage stage = Stage.IDLE;

        Snapshotter(String name, long lastSnapshot) throws IOException {
            this.lastSnapshot = lastSnapshot;
            NodeConfig node = cluster.node(name);
            port = HttpServer.create(new InetSocketAddress(node.host(), node.port()), 0);
            port.createContext("/", this::answer);
            port.start();
            cluster.awaitReady(List.of(node), Duration.ofMinutes(1), () -> {});
        }

        private void answer(HttpExchange exchange) throws IOException {
            stage = switch (stage) {
                case IDLE -> exchange.getRequestURI().getPath().endsWith("/snapshot") ? Stage.ASKED : Stage.IDLE;
                case ASKED -> Stage.SAVING;
                case SAVING -> Stage.SAVED;
                case SAVED, ARCHIVED -> Stage.ARCHIVED;
            };
            long archived = stage == Stage.ARCHIVED ? HEAD : HEAD - 1;
            long snapshot = stage == Stage.SAVED || stage == Stage.ARCHIVED ? HEAD : lastSnapshot;
            byte[] status = "{\"ready\": true, \"sequence\": %d, \"snapshot\": %d, \"archived\": %d}"
                    .formatted(HEAD, snapshot, archived)
                    .getBytes(UTF_8);
            try (exchange) {
                exchange.sendResponseHeaders(200, status.length);
                exchange.getResponseBody().write(status);
            }
        }

        @Override
        public void close() {
            port.stop(0);
        }
    }
}
