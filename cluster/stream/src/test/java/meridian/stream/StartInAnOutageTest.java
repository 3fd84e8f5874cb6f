package meridian.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica loads nothing until its files have been judged. Here all nodes are sound and level, but no new record comes. */
class StartInAnOutageTest {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(value = "P25: files are judged only after a new block", withExceptions = AssertionError.class)
    void aReplicaNeedNotWaitForTheElectionToJudgeItsFiles() {
        try (var cluster = new StreamCluster(directory, 3, 1);
                var replica = new RelayTail(cluster.node("matching-1"), cluster.network())) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            long digest = cluster.log("sequencer-1").lastDigest();
            long endNanos = System.nanoTime() + PATIENCE_NANOS;

            cluster.await(
                    "its file is judged, or has long not been",
                    () -> replica.judge(1_000, digest, 9) != Verdict.NOT_YET || System.nanoTime() - endNanos > 0);

            assertThat(replica.judge(1_000, digest, 9)).isEqualTo(Verdict.SAME_HISTORY);
        }
    }

    /** The same, but for the ticks of a leader. */
    @Test
    void itJudgesThemOnceTheSequenceMoves() {
        try (var cluster = new StreamCluster(directory, 3, 1);
                var replica = new RelayTail(cluster.node("matching-1"), cluster.network())) {
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            long digest = cluster.log("sequencer-1").lastDigest();

            cluster.await("its file is judged", () -> {
                boolean judged = replica.judge(1_000, digest, 9) == Verdict.SAME_HISTORY;
                cluster.commit(History.BLOCK_RECORDS);
                return judged;
            });
        }
    }
}
