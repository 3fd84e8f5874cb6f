package meridian.operator;

import static meridian.operator.TwoSites.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import meridian.client.Response;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import meridian.protocol.version.KnownVersions;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/standby.md, on a venue that the release before has founded and that trades throughout. testing/standby/add runs it. */
class AddingAStandby {
    private static final Launch LAUNCH = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");

    private LocalCluster east;
    private LocalCluster bothSites;
    private RecordedTraders traders;

    @Test
    @Timeout(1_800)
    void theVenueGainsASiteAndMovesThere(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try {
            found(directory);
            ScheduledFuture<?> trading = traders.trade(500);
            step("upgrading", this::upgrade);
            addWestToTheFile();
            meridian("keys");
            step("restarting east", this::restartEast);
            step("starting west", this::startWest);
            trading.cancel(false);
            expectEveryOutcomeOnce();

            traders.close();
            meridian("move west");
            east.config().nodes().forEach(node -> east.process(node.name()).kill());
            assertThat(Shell.succeedInTime(directory, "order buy 0.01 BTC-USD")).contains("filled");
        } finally {
            CloseHelper.closeAll(traders, bothSites, east);
        }
    }

    private void found(Path directory) throws IOException {
        ClusterLayout layout = Layout.COMPACT
                .withTwoFrontEnds(directory)
                .withKeys()
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 30)
                .set(Setting.RETAIN_MESSAGES, 10_000)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 4_000);
        Distribution older = Distribution.at(OldCluster.builtBy("../../.ci/old-release", "previous"));
        east = LocalCluster.create(layout, node -> LAUNCH.with(older));
        east.form(Set.of());
        east.awaitReady(PATIENCE);
        ExampleVenue.seed(east.venue());
        traders = new RecordedTraders(east, 1);
    }

    private void step(String name, Runnable work) {
        work.run();
        Duration longestWait = traders.longestWait();
        System.out.println("The longest wait while " + name + " was " + longestWait.toMillis() + " ms.");
        assertThat(longestWait).isLessThanOrEqualTo(Duration.ofSeconds(2));
    }

    private void upgrade() {
        new RollingUpgrade(east, Distribution.current(), line -> {}).run();
        meridian("cluster-version --activate " + KnownVersions.ALL.newest());
        meridian("cluster-version --finalise " + KnownVersions.ALL.newest());
    }

    private void addWestToTheFile() throws IOException {
        StringBuilder text = new StringBuilder(
                Files.readString(east.clusterFile()).replace("[[node]]\n", "[[node]]\nsite = \"east\"\n"));
        for (NodeConfig twin : east.config().nodes()) {
            String roles =
                    twin.roles().stream().map(role -> '"' + role.label() + '"').collect(Collectors.joining(", "));
            text.append("""

                    [[node]]
                    id = %d
                    name = "west-%s"
                    roles = [%s]
                    site = "west"
                    host = "127.0.0.3"
                    port = %d
                    directory = "west-%2$s"
                    """.formatted(twin.id() + 100, twin.name(), roles, FreePorts.next()));
        }
        Files.writeString(east.clusterFile(), text);
    }

    private void restartEast() {
        for (NodeConfig node : east.config().nodes()) {
            meridian("drain " + node.name());
            east.process(node.name()).stop();
            east.start(node.name());
            meridian("await-ready " + node.name());
        }
    }

    private void startWest() {
        NodeConfig relay = east.cluster().node("relay-1");
        Await.until(
                "history to be dropped",
                PATIENCE,
                () -> Await.unless(east.cluster().status(relay).number("stream_oldest") > 1, "it is all there"));
        bothSites = LocalCluster.attach(east.directory(), node -> LAUNCH);
        List<NodeConfig> west = bothSites.config().site("west").nodes();
        west.forEach(node -> bothSites.start(node.name()));
        bothSites.awaitReady(west, PATIENCE);
        assertThat(meridian("status")).contains("24 of 24 nodes are ready");
        assertThat(meridian("hashes")).contains("all that answered agree", "west-matching-3");
    }

    private void expectEveryOutcomeOnce() {
        for (RecordedTraders.Trader trader : traders.all) {
            trader.client.awaitOutcomes(PATIENCE);
            assertThat(trader.failures).isEmpty();
            long[] answered = trader.responses.stream()
                    .mapToLong(Response::clientOrderId)
                    .filter(id -> id != 0)
                    .toArray();
            assertThat(answered)
                    .isEqualTo(LongStream.rangeClosed(1, trader.outcomes.get()).toArray());
        }
    }

    private String meridian(String command) {
        return Shell.succeed(east.directory(), command);
    }
}
