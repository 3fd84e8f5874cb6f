package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.version.KnownVersions;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two releases with different cluster versions, under clients of release 0.2.0. testing/upgrade/run sets the properties. */
class ReleaseUpgradeTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Long LONGEST_WAIT_MILLIS = Long.getLong("upgrade.longestWaitMillis");
    private static final boolean IN_FULL = LONGEST_WAIT_MILLIS != null;
    private static final String STRAGGLER = "risk-2";

    /** Null if the newer release is this checkout, as the test runs it. */
    private Path newerHome;

    private Distribution older;
    private Distribution newer;
    private int version;
    private LocalCluster cluster;
    private OldCluster outside;

    @Test
    @Timeout(1_200)
    void theVenueMovesToTheNextClusterVersionAndBackWhileItTrades(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        start(directory, lastRelease());
        outside.startSteadyClients(Integer.getInteger("upgrade.rate", 50));

        roll(newer);
        if (IN_FULL) {
            anOldReplicaFirstPreventsTheSwitchAndThenStopsBeforeIt();
        } else {
            meridian("cluster-version --activate " + version);
        }
        try (NewOrderTypes trader = new NewOrderTypes(cluster.venue())) {
            assertThatThrownBy(() -> roll(older)).hasMessageContainingAll("nothing was stopped", "--roll-back");
            expectAgreement();

            meridian("cluster-version --roll-back");
            if (IN_FULL) {
                roll(older);
            } else {
                restartAllOn(older);
            }
            trader.expectTheOlderReleaseToHaveKeptAll();
        }
        expectAgreement();

        goForwardForGood();
        String summary = outside.finishSteadyClients();
        System.out.println(summary);
        if (IN_FULL) {
            assertThat(Long.valueOf(summary.substring(0, summary.indexOf(' '))))
                    .isLessThanOrEqualTo(LONGEST_WAIT_MILLIS);
        }
        onNewerRelease("reconcile");
        if (version > KnownVersions.ALL.newest()) {
            assertThat(Shell.on(directory, "reconcile").output())
                    .contains(version + " is final, and this release lacks it");
        }
        expectNoDispute();
    }

    /** A roll is over too soon for most of this to happen in it by chance. */
    @ParameterizedTest
    @MethodSource("olderReleases")
    @Timeout(600)
    void theTwoReleasesMakeTheSameBytesSideBySide(String olderRelease, @TempDir Path directory) throws IOException {
        start(directory, olderRelease);
        cluster.stop();
        for (NodeConfig node : cluster.config().nodes()) {
            cluster.start(node.name(), node.name().endsWith("-1") ? newer : older); // This begins a timeline.
        }
        cluster.awaitReady(PATIENCE);

        meridian("disable-session " + ExampleVenue.BOB);
        assertThat(Shell.succeedInTime(directory, "order buy 0.01 BTC-USD 50000"))
                .isNotEmpty();
        for (NodeConfig frontEnd : cluster.config().frontEnds()) {
            cluster.process(frontEnd.name()).kill();
            assertThat(Shell.succeed(directory, "book BTC-USD --depth 100")).containsPattern("50,?000");
            assertThat(Shell.succeed(directory, "account")).contains("BTC");
            cluster.start(frontEnd.name());
            cluster.awaitReady(PATIENCE);
        }
        expectAgreement();
        expectNoDispute();
    }

    @Test
    @Timeout(600)
    @ExpectedToFail(
            value = "X27: links refuse an old binary only once the version is final",
            withExceptions = AssertionError.class)
    void anOldRelayThatStartsAfterTheActivationStops(@TempDir Path directory) throws IOException {
        start(directory, lastRelease());
        restartAllOn(newer);
        Await.until("the activation", PATIENCE, () -> Await.unless(activate().status() == 0, "it is refused"));
        NodeConfig relay = cluster.cluster().node("relay-1");

        cluster.process(relay.name()).stop();
        cluster.start(relay.name(), older);

        Await.until(
                "it to stop or serve",
                PATIENCE,
                () -> Await.unless(
                        !cluster.process(relay.name()).isAlive()
                                || cluster.cluster().status(relay).ready(),
                        "it does neither"));
        assertThat(cluster.process(relay.name()).isAlive())
                .as("the old relay runs")
                .isFalse();
    }

    private void expectNoDispute() throws IOException {
        for (NodeConfig node : cluster.config().nodes()) {
            assertThat(Files.readString(cluster.process(node.name()).log()))
                    .doesNotContain(": fence: ", "copies_differ", "sequencer_dissent", ": diverged: ");
        }
    }

    /** This checkout must also be fit to be the older one, since it cannot be mended once it has been released. */
    static List<String> olderReleases() throws IOException {
        return IN_FULL ? List.of(lastRelease()) : List.of(lastRelease(), "current");
    }

    private static String lastRelease() throws IOException {
        String named = System.getProperty("upgrade.old");
        return named != null
                ? named
                : OldCluster.builtBy("../../.ci/old-release", "previous").toString();
    }

    private void start(Path directory, String olderRelease) throws IOException {
        older = Distribution.named(olderRelease);
        newerHome = newerRelease();
        newer = newerHome == null ? Distribution.current() : Distribution.at(newerHome);
        version = newer.newestClusterVersion();
        assertThat(older.newestClusterVersion())
                .as("the older release's cluster version")
                .isEqualTo(version - 1);

        Launch launch = Launch.supervised().with(older);
        ClusterLayout layout = Layout.COMPACT
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.HISTORY, 1)
                .withKeys();
        cluster = LocalCluster.create(layout, node -> IN_FULL ? launch : launch.withFlags("-XX:TieredStopAtLevel=1"));
        outside = new OldCluster(directory);
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
    }

    /** A checkout that has no new cluster version yet is given one. */
    private Path newerRelease() throws IOException {
        String named = System.getProperty("upgrade.new");
        if (Distribution.named(named == null ? "current" : named).newestClusterVersion()
                <= older.newestClusterVersion()) {
            return OldCluster.builtBy("../../testing/upgrade/next-version");
        }
        return named == null ? null : Path.of(named);
    }

    @AfterEach
    void stop() {
        CloseHelper.closeAll(cluster, outside);
    }

    private void anOldReplicaFirstPreventsTheSwitchAndThenStopsBeforeIt() {
        cluster.process(STRAGGLER).stop();
        cluster.start(STRAGGLER, older);
        cluster.awaitReady(PATIENCE);
        assertThat(activate().output()).contains("not known to have cluster version " + version + ": " + STRAGGLER);
        assertThatThrownBy(() -> cluster.venue().request(operator -> operator.setVersion(version)))
                .hasMessageContaining("NodeLacksVersion");

        cluster.process(STRAGGLER).kill();
        Await.until("it to count as dead", PATIENCE, () -> {
            Shell.Result activation = activate();
            return Await.unless(activation.status() == 0, activation.output());
        });
        killTheLeader();

        cluster.start(STRAGGLER, older);
        Await.until(
                "it to stop",
                PATIENCE,
                () -> Await.unless(!cluster.process(STRAGGLER).isAlive(), "it runs"));
        assertThat(cluster.process(STRAGGLER).lastWords()).contains("the venue needs cluster version " + version);
        cluster.start(STRAGGLER, newer);
        cluster.awaitReady(PATIENCE);
    }

    private void finaliseOnlyOnceTheOldBackupHasGone() throws IOException {
        String finalise = "cluster-version --finalise " + version;
        Path place = cluster.directory().resolve("old-backup");
        Process backup = Jvm.process(
                        older,
                        List.of("-XX:TieredStopAtLevel=1"),
                        Main.class,
                        List.of(
                                "backup",
                                "--continuous",
                                "--every=1",
                                "--to=" + place,
                                "--cluster=" + cluster.directory()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            Await.until(
                    "the backup",
                    PATIENCE,
                    () -> Await.unless(Files.exists(place.resolve("stream")), "it has stored nothing"));
            assertThat(Shell.on(cluster.directory(), finalise).output())
                    .contains("tool of the older release is connected");
        } finally {
            backup.destroyForcibly();
        }
        Await.until(
                "its links to close",
                PATIENCE,
                () -> cluster.cluster().statuses(cluster.config().nodes()).stream()
                        .flatMap(node -> node.texts("older_tools").stream())
                        .findAny());
        meridian(finalise);
    }

    private void goForwardForGood() throws IOException {
        if (IN_FULL) {
            new RollingUpgrade(cluster, newer, line -> {
                        if (line.startsWith("[5/")) {
                            killTheLeader();
                        }
                    })
                    .run();
        } else {
            restartAllOn(newer);
        }
        assertThat(activate().status()).isZero();
        new NewOrderTypes(cluster.venue()).close();
        finaliseOnlyOnceTheOldBackupHasGone();
        if (newerHome != null && newerHome.endsWith("next-version")) {
            outside.run(newerHome, "badge-account " + ExampleVenue.ALICE + " 7");
        }
        meridian("order buy 0.01 BTC-USD 59000 --tag final");
        meridian("snapshot");
        expectAgreement();
        assertThatThrownBy(() -> roll(older)).hasMessageContaining("there is no way back");
    }

    private void roll(Distribution target) {
        assertThat(new RollingUpgrade(cluster, target, System.out::println).run())
                .isEqualTo(cluster.config().nodes().size());
    }

    /** Much quicker than a roll, and the older release has only the files to go by. */
    private void restartAllOn(Distribution target) {
        Maintenance maintenance = new Maintenance(cluster.cluster(), PATIENCE);
        maintenance.awaitHistoryThrough(maintenance.takeSnapshot());
        cluster.stop();
        cluster.config().nodes().forEach(node -> cluster.start(node.name(), target));
        cluster.awaitReady(PATIENCE);
    }

    private void killTheLeader() {
        String leader = cluster.cluster().awaitLeader(PATIENCE).name();
        cluster.process(leader).kill();
        cluster.start(leader);
    }

    private void expectAgreement() throws IOException {
        assertThat(onNewerRelease("hashes --replay")).contains("all that answered agree");
    }

    /** Only the newer release can replay all of it. */
    private String onNewerRelease(String command) throws IOException {
        return newerHome == null ? Shell.succeed(cluster.directory(), command) : outside.run(newerHome, command);
    }

    private Shell.Result activate() {
        return Shell.on(cluster.directory(), "cluster-version --activate " + version);
    }

    private void meridian(String command) {
        Shell.succeed(cluster.directory(), command);
    }
}
