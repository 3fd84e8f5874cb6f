package meridian.operator;

import static meridian.operator.TwoSites.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.stream.LongStream;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.version.KnownVersions;
import org.agrona.CloseHelper;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The steps of docs/standby.md, on two sites with keys that the release before has founded, and then the rarer faults of a venue with an
 * arbiter. It trades throughout. testing/standby/arbiter runs it.
 */
class AddingAnArbiter {
    private static final Launch LAUNCH = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");

    /** A late step fails the drill at its end, so that the later ones are still tried. */
    private final SoftAssertions waits = new SoftAssertions();

    private ClusterConfig withArbiter;
    private LocalCluster twoSites;
    private LocalCluster threePlaces;
    private RecordedTraders traders;

    @Test
    @Timeout(3_600)
    void twoSitesGainAnArbiter(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try {
            Distribution older = Distribution.at(OldCluster.builtBy("../../.ci/old-release", "0.5.0"));
            found(directory, older);
            ScheduledFuture<?> trading = traders.trade(200);
            step("upgrading", () -> new RollingUpgrade(twoSites, Distribution.current(), line -> {}).run());
            step("finalising", this::finalise);
            assertThat(meridian("status")).contains("the two sites have no arbiter");
            ClusterFile.write(withArbiter, twoSites.clusterFile());
            threePlaces = LocalCluster.attach(directory, node -> LAUNCH);
            meridian("keys");
            step("restarting with the new file", this::restartInTurn);
            assertThat(Shell.on(directory, "status").output()).contains("losing the site east would leave no majority");
            step("the arbiter joined", this::startTheArbiter);
            assertThat(meridian("status")).doesNotContain("Warning");

            step("east was lost", () -> lose(withArbiter.site("east").nodes(), "west"));
            step(
                    "most machines of west were lost",
                    () -> lose(
                            named("west-sequencer-1", "west-sequencer-2", "west-matching-1", "west-matching-2"),
                            "east"));
            step("the arbiter's disk was lost", () -> {
                threePlaces.wipe("arbiter");
                startAll();
            });
            step("east was lost again", () -> lose(withArbiter.site("east").nodes(), "west"));
            ClusterFile.write(twoSites.config(), twoSites.clusterFile());
            step("the arbiter left the file", this::restartInTurn);
            step("its vote was ended", () -> meridian("move east"));
            assertThat(twoSites.cluster().awaitLeader(PATIENCE).number("voters"))
                    .isEqualTo(3);
            ClusterFile.write(withArbiter, twoSites.clusterFile());
            threePlaces.process("arbiter").stop();
            step("it was back in the file", this::restartInTurn);
            step("it joined again", this::startTheArbiter);
            trading.cancel(false);
            expectEveryOutcomeOnce();

            traders.close();
            threePlaces.stop();
            startAll();
            assertThat(Shell.succeedInTime(directory, "order buy 0.01 BTC-USD")).contains("filled");
            assertThat(meridian("hashes")).contains("all that answered agree");
            waits.assertAll();
        } finally {
            CloseHelper.closeAll(traders, threePlaces, twoSites);
        }
    }

    private void found(Path directory, Distribution release) throws IOException {
        ClusterLayout layout = Layout.COMPACT
                .withTwoFrontEnds(directory)
                .atTwoSites()
                .withKeys()
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 30)
                .set(Setting.RETAIN_MESSAGES, 10_000)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 4_000);
        try (LocalCluster planned = LocalCluster.create(layout, node -> LAUNCH)) {
            withArbiter = planned.config();
            List<NodeConfig> atSites = withArbiter.nodes().stream()
                    .filter(node -> !withArbiter.isArbiter(node))
                    .toList();
            ClusterFile.write(withArbiter.withNodes(atSites), planned.clusterFile());
        }
        twoSites = LocalCluster.attach(directory, node -> LAUNCH.with(release));
        twoSites.form(Set.of());
        twoSites.awaitReady(PATIENCE);
        ExampleVenue.seed(twoSites.venue());
        traders = new RecordedTraders(twoSites, 1);
    }

    private void step(String name, Runnable work) {
        work.run();
        traders.awaitOutcomes(50);
        Duration longestWait = traders.longestWait();
        System.out.println("The longest wait while " + name + " was " + longestWait.toMillis() + " ms.");
        waits.assertThat(longestWait).as(name).isLessThanOrEqualTo(Duration.ofSeconds(name.contains("lost") ? 10 : 2));
    }

    private void finalise() {
        meridian("cluster-version --activate " + KnownVersions.ALL.newest());
        meridian("cluster-version --finalise " + KnownVersions.ALL.newest());
    }

    private void restartInTurn() {
        for (NodeConfig node : twoSites.config().nodes()) {
            meridian("drain " + node.name());
            threePlaces.process(node.name()).stop();
            threePlaces.start(node.name());
            meridian("await-ready " + node.name());
        }
    }

    private void startTheArbiter() {
        threePlaces.start("arbiter");
        Await.until(
                "all to vote",
                PATIENCE,
                () -> Await.unless(threePlaces.cluster().awaitLeader(PATIENCE).number("voters") == 7, "some do not"));
        threePlaces.awaitReady(PATIENCE);
    }

    private void lose(List<NodeConfig> nodes, String successor) {
        nodes.forEach(node -> threePlaces.process(node.name()).handle().ifPresent(ProcessHandle::destroyForcibly));
        nodes.forEach(node -> threePlaces.process(node.name()).kill());
        List<NodeConfig> witnesses = withArbiter.site(successor).nodes(NodeRole.MATCHING);
        Await.until(
                successor + " to take over",
                PATIENCE,
                () -> Await.unless(
                        threePlaces.cluster().status(witnesses.get(0)).witnesses(), "it has not"));
        traders.awaitOutcomes(500);
        startAll();
    }

    private void startAll() {
        withArbiter.nodes().stream()
                .filter(node -> !threePlaces.process(node.name()).isAlive())
                .forEach(node -> threePlaces.start(node.name()));
        threePlaces.awaitReady(PATIENCE);
    }

    private List<NodeConfig> named(String... names) {
        return List.of(names).stream().map(threePlaces.cluster()::node).toList();
    }

    private void expectEveryOutcomeOnce() {
        for (RecordedTraders.Trader trader : traders.all) {
            trader.client.awaitOutcomes(PATIENCE);
            assertThat(trader.failures).allMatch(RejectedException.class::isInstance);
            long[] answered = trader.responses.stream()
                    .mapToLong(Response::clientOrderId)
                    .filter(id -> id != 0)
                    .toArray();
            assertThat(answered)
                    .isEqualTo(LongStream.rangeClosed(1, answered.length).toArray());
        }
    }

    private String meridian(String command) {
        return Shell.succeed(twoSites.directory(), command);
    }
}
