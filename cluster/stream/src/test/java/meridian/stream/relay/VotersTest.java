package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.stream.StreamCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VotersTest {
    @Test
    void aListInALaterTimelineCountsAlthoughItsEntryIsAnEarlierOne(@TempDir Path directory) {
        try (StreamCluster cluster = new StreamCluster(directory, 5, 1)) {
            cluster.report(List.of(1, 2, 3), 9_000, "sequencer-1", "sequencer-2", "sequencer-3");
            cluster.report(List.of(), 0, "sequencer-4", "sequencer-5");
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");

            cluster.beginTimelineAfter(1_000);
            cluster.stop("sequencer-1", "sequencer-2");
            cluster.report(List.of(3, 4, 5), 50, "sequencer-3", "sequencer-4", "sequencer-5");
            cluster.commit(1_000);

            cluster.awaitRelay("relay-1");
            assertThat(cluster.number("relay-1", "stream_abandoned")).isZero();
        }
    }
}
