package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import meridian.platform.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class BackfillTest {
    /** Its peers send history so slowly that the whole stream takes several seconds. */
    @Test
    void anEmptiedMemberServesBeforeItHasAllHistoryAndThenFetchesTheRest(@TempDir Path directory) throws Exception {
        var settings = Map.of(Setting.SNAPSHOT_EVERY_MESSAGES, 1_000L, Setting.HISTORY_MB_PER_S, 1L);
        try (Cluster cluster = new Cluster(directory, 3, 3, settings)) {
            cluster.trade(20_000);
            String emptied = cluster.followers().get(0);
            cluster.crash(emptied);
            cluster.wipe(emptied);

            cluster.start(emptied);

            cluster.awaitAllReady();
            assertThat(cluster.gauge(emptied, "stream_oldest")).isGreaterThan(1);
            cluster.await("the rest", () -> cluster.gauge(emptied, "stream_oldest") == 1);
            cluster.stopAndCheckStreams();
        }
    }
}
