package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class ReadyAfterAbsenceTest {
    /** Its disk is held, so it can be sent the few entries that it missed but cannot apply them. */
    @Test
    void aMemberIsNotReadyWhileItsStreamLacksWhatItMissed(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String away = cluster.followers().get(0);
            cluster.isolate(away, true);
            Cluster.pause(1_200);
            cluster.await("it to notice", () -> !cluster.whyNotReady(away).isEmpty());
            cluster.stall(away, 180_000);
            cluster.trade(10);
            long committed = cluster.gauge(cluster.leader(), "raft_committed");

            cluster.isolate(away, false);
            cluster.await("it to blame its disk", () -> {
                String reason = cluster.whyNotReady(away);
                assertThat(reason).as("why it is not ready").isNotEmpty();
                return reason.contains("disk is stuck");
            });

            cluster.stall(away, 0);
            cluster.awaitAllReady();
            assertThat(cluster.gauge(away, "raft_applied")).isGreaterThanOrEqualTo(committed);
        }
    }
}
