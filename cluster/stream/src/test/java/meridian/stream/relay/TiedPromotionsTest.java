package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.stream.History;
import meridian.stream.StreamCluster;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both sites were promoted while apart, and a relay hears the sequencers of each in turn. */
class TiedPromotionsTest {
    private static final Timelines EARLIER = History.TIMELINES.then(-21, 1_001, 10);
    private static final Timelines LATER = History.TIMELINES.then(-22, 1_001, 20);

    @Test
    void aRelayGoesOverToTheLaterOneAndNeverBack(@TempDir Path directory) {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            cluster.commit(1_000);
            cluster.awaitReplica();
            for (Timelines table : List.of(EARLIER, LATER)) {
                allReport(table, cluster);
                cluster.await(
                        "the relay to follow",
                        () -> timelineOfTheRelay(cluster).equals(Timelines.nameOf(table.currentId())));
            }

            allReport(EARLIER, cluster);

            for (int look = 0; look < 3; look++) {
                cluster.expectReplicaStaysAt(1_000);
                assertThat(timelineOfTheRelay(cluster)).isEqualTo(Timelines.nameOf(LATER.currentId()));
            }
        }
    }

    private static void allReport(Timelines table, StreamCluster cluster) {
        List.of("sequencer-1", "sequencer-2", "sequencer-3").forEach(sequencer -> cluster.report(table, sequencer));
    }

    private static Object timelineOfTheRelay(StreamCluster cluster) {
        return cluster.node("relay-1").admin().status().get("timeline");
    }
}
