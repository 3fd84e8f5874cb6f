package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import meridian.operator.cluster.Await;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class LateStandbyTest {
    @Test
    void aSnapshotterThatStartsLastStillArchivesAllThatTheVenueKeeps(@TempDir Path directory) throws IOException {
        try (TwoSites sites = TwoSites.unstarted(TwoSites.smallLayout(directory)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 1_000)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 4_000))) {
            sites.openAtEast();
            tradeUntilRecordsHaveExpired(sites);
            sites.succeed(EAST, "set-retention 1d");
            sites.succeed(EAST, "deposit 11 5 USD --reference kept");
            long kept = sites.at(EAST).venue().presentSequence();
            sites.succeed(EAST, "snapshot");

            List<NodeConfig> early = sites.nodesOf(WEST).stream()
                    .filter(node -> !node.has(NodeRole.SNAPSHOTTER) && !node.isFrontEnd())
                    .toList();
            early.forEach(node -> sites.at(WEST).start(node.name()));
            sites.at(WEST).cluster().awaitReady(early, PATIENCE, () -> {});
            sites.startUntilReady(WEST);
            sites.succeed(WEST, "move west");

            assertThat(sites.status("west-risk-1").number("archived_after"))
                    .isLessThan(kept)
                    .as("with what no replay can make")
                    .isEqualTo(sites.status("east-risk-1").number("archived_after"));
        }
    }

    private static void tradeUntilRecordsHaveExpired(TwoSites sites) {
        try (RecordedTraders traders = new RecordedTraders(sites.at(EAST), 1)) {
            ScheduledFuture<?> trading = traders.trade(1_000);
            Await.until(
                    "history to be dropped",
                    PATIENCE,
                    () -> Await.unless(sites.status("east-relay-1").number("stream_oldest") > 1, "it is all there"));
            trading.cancel(false);
        }
    }
}
