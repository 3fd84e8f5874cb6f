package meridian.harness.agreement;

import static meridian.harness.agreement.RunningVenue.PATIENCE;
import static meridian.harness.agreement.RunningVenue.quietBid;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.client.TraderClient;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Layout;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ArchivedOutputTest {
    private static final int SNAPSHOT_EVERY = 1_000;

    @Test
    void aTraderGetsEveryResponseAgainAfterTheOnlySnapshotterCrashedAndTheGatewayWasWiped(@TempDir Path directory) {
        try (RunningVenue venue = new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 1)
                .count("frontend", 1)
                .nodes(NodeRole.SNAPSHOTTER, 1)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, SNAPSHOT_EVERY))) {
            List<Response> outcomes = new ArrayList<>(trade(venue));
            awaitSnapshotAfter(venue, outcomes);
            outcomes.addAll(trade(venue));
            venue.cluster.process("snapshotter-1").kill();
            outcomes.addAll(trade(venue));
            venue.cluster.start("snapshotter-1");
            venue.awaitReady();
            awaitSnapshotAfter(venue, outcomes);

            expectReplayFromTheArchive(venue, outcomes);
            assertThat(venue.status("snapshotter-1").number("archive_reads")).isPositive();
        }
    }

    @Test
    void onceHistoryIsDroppedNoOutputIsLostByWipingEachSnapshotterInTurn(@TempDir Path directory) {
        try (RunningVenue venue = new RunningVenue(Layout.SPREAD
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.GATEWAY, 1)
                .count("frontend", 1)
                .nodes(NodeRole.RISK, 1)
                .nodes(NodeRole.MARKETDATA, 0)
                .nodes(NodeRole.DROPCOPY, 0)
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 0)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, SNAPSHOT_EVERY))) {
            List<Response> outcomes = new ArrayList<>(trade(venue));
            venue.cluster.wipe("snapshotter-2");
            outcomes.addAll(trade(venue));
            long last = outcomes.get(outcomes.size() - 1).header().sequence();
            venue.cluster.start("snapshotter-2");
            venue.await("history to be dropped", () -> {
                venue.churn(SNAPSHOT_EVERY);
                return venue.status("relay-1").number("stream_oldest") > last;
            });

            for (String wiped : List.of("snapshotter-2", "snapshotter-1")) {
                venue.cluster.wipe(wiped);
                venue.cluster.start(wiped);
                venue.await(wiped + " to copy the archive", () -> {
                    NodeStatus status = venue.status(wiped);
                    return status.number("archived") > last && status.number("archived_after") == 0;
                });
            }

            Path standInCopies = venue.directory("risk-1").resolve("snapshots");
            venue.await(
                    "the stand-in to keep only its reserve",
                    () -> standInCopies.toFile().list().length == 1);
            expectReplayFromTheArchive(venue, outcomes);
        }
    }

    private static void expectReplayFromTheArchive(RunningVenue venue, List<Response> outcomes) {
        // It starts from a later snapshot, and so has none of these responses in memory.
        venue.cluster.wipe("gateway-1");
        venue.cluster.start("gateway-1");
        venue.awaitReady();

        List<Response> replayed = new CopyOnWriteArrayList<>();
        SessionConfig fromTheStart = new SessionConfig(
                        venue.cluster.cluster().addresses(NodeRole.ORDERS),
                        ALICE,
                        venue.cluster.passwords().of(ALICE))
                .resumingFrom(1);
        TraderClient.connect(fromTheStart, PATIENCE, replayed::add).close();

        assertThat(replayed).containsSubsequence(outcomes);
        assertThat(replayed.stream().map(response -> (int) response.header().number()))
                .isEqualTo(IntStream.rangeClosed(1, replayed.size()).boxed().toList());
    }

    private static List<Response.OrderAccepted> trade(RunningVenue venue) {
        try (TraderClient alice = venue.trader(ALICE)) {
            var orders = IntStream.range(0, 100)
                    .mapToObj(order -> alice.place(quietBid(10 + order)))
                    .toList();
            return orders.stream().map(Venue::outcome).toList();
        }
    }

    private static void awaitSnapshotAfter(RunningVenue venue, List<Response> outcomes) {
        long sequence = outcomes.get(outcomes.size() - 1).header().sequence();
        venue.churn(SNAPSHOT_EVERY);
        venue.await("a snapshot", () -> venue.status("snapshotter-1").number("snapshot") > sequence);
    }
}
