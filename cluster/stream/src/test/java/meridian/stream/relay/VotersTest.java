package meridian.stream.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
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

    @Test
    void aRelayThatCannotSaveThemGoesOnAndSavesThemLater(@TempDir Path directory) throws IOException {
        try (StreamCluster cluster = new StreamCluster(directory, 3, 1)) {
            Path home = cluster.config("relay-1").directory();
            Path obstacle = Files.createDirectory(home.resolve("voters.new"));
            cluster.commit(1_000);
            cluster.awaitRelay("relay-1");
            cluster.awaitEvent("relay-1", "voters_unsaved");

            Files.delete(obstacle);

            cluster.await("the file", () -> {
                cluster.commit(1);
                return Files.exists(home.resolve("voters"));
            });
            assertThat(home.resolve("voters")).hasContent("1\n2\n3");
        }
    }
}
