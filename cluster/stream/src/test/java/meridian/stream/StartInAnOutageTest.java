package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica loads nothing until its files have been judged. Here all nodes are sound and level, but no new record comes. */
class StartInAnOutageTest {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    @TempDir
    Path directory;

    @Test
    void aReplicaNeedNotWaitForTheElectionToJudgeItsFiles() {
        try (var cluster = new StreamCluster(directory, 3, 1);
                var replica = new RelayTail(cluster.node("matching-1"), cluster.network())) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            long endNanos = System.nanoTime() + PATIENCE_NANOS;

            cluster.await(
                    "its file is judged, or has long not been",
                    () -> replica.timelines().isPresent() || System.nanoTime() - endNanos > 0);

            assertThat(replica.timelines()).isPresent();
        }
    }
}
