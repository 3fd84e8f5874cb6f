package meridian.harness.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.operator.local.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One forgotten reference, in any role, would keep a whole core in memory for good. */
@Tag("slow")
class FencedMemoryTest {
    private static final List<String> ONE_OF_EACH_ROLE =
            List.of("matching-1", "gateway-1", "risk-1", "marketdata-1", "dropcopy-1", "snapshotter-1");

    @Test
    void everyRoleLetsGoOfAFencedCore(@TempDir Path directory) {
        try (RunningVenue venue = new RunningVenue(Layout.SPREAD.withTwoFrontEnds(directory))) {
            venue.churn(100);
            ONE_OF_EACH_ROLE.forEach(
                    node -> venue.fault(node, "corrupt", Map.of("record", "balance 11/3", "field", "balance")));

            for (String node : ONE_OF_EACH_ROLE) {
                venue.awaitFenceAndRebuild(node);
                venue.await(
                        "a second collection on " + node,
                        () -> venue.status(node).number("heap_collections") >= 2);
                assertThat(venue.status(node).number("old_core_held")).as(node).isZero();
            }
        }
    }
}
