package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.NORTH;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import meridian.client.Response;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two sites under {@code max_loss_ms}, with a relay at a third place, as real processes. */
class BoundedLossTest {
    private static final Duration BOUND = Duration.ofSeconds(2);

    @Test
    void aSiteThatIsCutOffStopsWithinTheBoundAndAPromotionLosesNoMore(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        ClusterLayout layout = TwoSites.smallLayout(directory).set(Setting.MAX_LOSS_MS, BOUND.toMillis());
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        try (TwoSites sites = new TwoSites(layout, Duration.ofMillis(2), launch, true)) {
            sites.startAllUntilReady();
            sites.openAtEast();
            try (RecordedTraders traders = new RecordedTraders(sites.at(EAST), 1)) {
                sites.sharePasswords();
                var unused = traders.trade(100);

                sites.link.cut();
                awaitAcceptedOverLongerThanTheBound(traders);
                sites.linkToNorth(EAST).cut();
                awaitEastToStop(sites);
                // West's relay will hear no sequencer when it is back, and so take nothing from the arbiter by itself.
                sites.at(WEST).process("west-relay-1").kill();
                sites.linkToNorth(EAST).mend();
                awaitAcceptedOverLongerThanTheBound(traders);
                sites.linkToNorth(EAST).cut();
                awaitEastToStop(sites);
                sites.start(WEST);
                Await.until(
                        "west's relay",
                        PATIENCE,
                        () -> Await.unless(sites.status("west-relay-1").sequence() > 0, "it is starting"));
                sites.promote(WEST);

                long lastKept = sites.at(WEST).cluster().awaitLeader(PATIENCE).number("promoted_after");
                assertThat(spanOfAcceptedAfter(lastKept, traders)).isPositive().isLessThanOrEqualTo(BOUND);
                assertThat(sites.status(NORTH + "-relay-1").text("timeline"))
                        .isEqualTo(sites.status("west-relay-1").text("timeline"));
            }
        }
    }

    @Test
    void aLeaderThatAloneIsCutOffFromTheOtherPlacesHandsOver(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        ClusterLayout layout = TwoSites.smallLayout(directory).set(Setting.MAX_LOSS_MS, BOUND.toMillis());
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        try (TwoSites sites = new TwoSites(layout, Duration.ofMillis(2), launch, true)) {
            String cutOff = "east-sequencer-2";
            sites.startCutOffAtEast(cutOff);
            List.of(WEST, NORTH, EAST).forEach(sites::start);
            Cluster cluster = sites.at(EAST).cluster();

            Await.until("it to be given the lead, and to hand that on", PATIENCE, () -> {
                boolean handedOn =
                        cluster.status(cluster.node(cutOff)).toString().contains("it reaches no relay");
                if (!handedOn) {
                    offerTheLead(cutOff, cluster);
                }
                return Await.unless(handedOn, "it has not");
            });

            assertThat(cluster.awaitLeader(PATIENCE).name()).isNotEqualTo(cutOff);
        }
    }

    private static void offerTheLead(String successor, Cluster cluster) {
        try {
            cluster.action(cluster.awaitLeader(BOUND).node(), "transfer", Map.of("to", successor));
        } catch (OperatorException notYet) {
            // Nobody takes input, or the successor is still starting.
        }
    }

    private static void awaitEastToStop(TwoSites sites) {
        Cluster cluster = sites.at(EAST).cluster();
        Await.until(
                "east to stop",
                PATIENCE,
                () -> Await.unless(
                        cluster.statuses(cluster.config().site(EAST).nodes(NodeRole.SEQUENCER)).stream()
                                .anyMatch(status ->
                                        status.whyNotReady().orElse("").contains("max_loss_ms")),
                        "it takes input"));
    }

    private static void awaitAcceptedOverLongerThanTheBound(RecordedTraders traders) {
        long newest =
                accepted(traders).stream().mapToLong(Response::sequence).max().orElse(0);
        Await.until(
                "trading",
                PATIENCE,
                () -> Await.unless(
                        spanOfAcceptedAfter(newest, traders).compareTo(BOUND.multipliedBy(2)) > 0, "it has stopped"));
    }

    private static Duration spanOfAcceptedAfter(long sequence, RecordedTraders traders) {
        LongSummaryStatistics times = accepted(traders).stream()
                .filter(order -> order.sequence() > sequence)
                .mapToLong(Response::timeNanos)
                .summaryStatistics();
        return times.getCount() == 0 ? Duration.ZERO : Duration.ofNanos(times.getMax() - times.getMin());
    }

    private static List<Response> accepted(RecordedTraders traders) {
        return traders.all.get(0).responses.stream()
                .filter(Response.OrderAccepted.class::isInstance)
                .toList();
    }
}
