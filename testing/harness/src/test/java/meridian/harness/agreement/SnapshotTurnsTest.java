package meridian.harness.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.operator.local.Layout;
import meridian.platform.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The compact layout's two replicas for risk and snapshots, on real processes. */
@Tag("slow")
class SnapshotTurnsTest {
    private static final List<String> BOTH = List.of("risk-1", "risk-2");

    @Test
    void eachSnapshotIsSavedByOneAndHeldByBothAndHistoryIsDropped(@TempDir Path directory) {
        try (RunningVenue venue = new RunningVenue(Layout.COMPACT
                .withTwoFrontEnds(directory)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 5_000)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 5_000))) {
            venue.await("both to have had turns, and history to be dropped", () -> {
                venue.churn(1_000);
                return BOTH.stream().allMatch(node -> saved(venue, node).size() >= 2)
                        && venue.status("relay-1").number("stream_oldest") > 1;
            });
            long before = venue.status("matching-1").sequence();
            venue.meridian(0, "snapshot");

            assertThat(saved(venue, "risk-1")).doesNotContainAnyElementsOf(saved(venue, "risk-2"));
            long newest = BOTH.stream()
                    .mapToLong(node -> venue.status(node).number("snapshot"))
                    .max()
                    .orElseThrow();
            assertThat(newest).isGreaterThan(before);
            for (String node : BOTH) {
                Path file = venue.directory(node).resolve("snapshots/%019d.snapshot".formatted(newest));
                venue.await(node + " to hold it", () -> Files.exists(file));
                venue.await(node + " to have archived", () -> venue.status(node).number("archived") >= newest);
                assertThat(venue.status(node).number("archived_after")).isZero();
            }
        }
    }

    private static List<Long> saved(RunningVenue venue, String node) {
        List<Long> sequences = new ArrayList<>();
        for (JsonNode event : venue.status(node).json().path("events")) {
            if (event.path("kind").asText().equals("snapshot")) {
                sequences.add(event.path("sequence").asLong());
            }
        }
        return sequences;
    }
}
