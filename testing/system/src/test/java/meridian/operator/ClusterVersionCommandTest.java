package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.client.RejectedException;
import meridian.core.Core;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.disk.DataFormat;
import meridian.protocol.version.KnownVersions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A trading cluster goes to the next version and back. The next release is this one with one more line in {@code KnownVersions}. */
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterVersionCommandTest {
    private static final int THIS = KnownVersions.ALL.newest();
    private static final int NEXT = THIS + 1;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final String SPARE = "matching-4";

    @TempDir
    Path home;

    @Test
    void theVersionIsActivatedRolledBackAndFinalisedAroundAnOldReplica() throws IOException {
        Path directory = home.resolve("venue");
        Distribution next = nextRelease(home);
        ClusterLayout layout = Layout.COMPACT.withTwoFrontEnds(directory).count("matching", 4);
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        // A witness proposes the Genesis, so the venue begins on this release's version.
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> node.has(NodeRole.MATCHING) ? launch : launch.with(next))) {
            cluster.form(Set.of());
            cluster.awaitReady(TIMEOUT);
            ExampleVenue.seed(cluster.venue());
            for (String witness : List.of("matching-1", "matching-2", "matching-3")) {
                cluster.process(witness).stop();
                cluster.start(witness, next);
                cluster.awaitReady(TIMEOUT);
            }

            assertThat(Shell.on(directory, "cluster-version --activate " + NEXT).output())
                    .contains("not known to have cluster version " + NEXT + ": " + SPARE + ".");
            assertThat(askForTheNextVersion(cluster))
                    .contains(
                            "NodeLacksVersion " + cluster.cluster().node(SPARE).id());

            cluster.process(SPARE).stop();
            Await.until("the activation", TIMEOUT, () -> askForTheNextVersion(cluster));
            awaitVersion(directory, NEXT + " is active, and can be rolled back to " + THIS);
            trade(directory);
            assertThat(Shell.on(directory, "upgrade").output()).contains("nothing was stopped", "--roll-back");
            assertThatTheSpareStopsAndSaysWhy(cluster);

            Shell.succeed(directory, "cluster-version --roll-back");
            awaitVersion(directory, THIS + " is active, and final");
            Shell.succeed(directory, "snapshot");
            cluster.start(SPARE);
            cluster.awaitReady(TIMEOUT);
            trade(directory);
            Shell.succeed(directory, "hashes");

            cluster.process(SPARE).stop();
            Await.until("the activation", TIMEOUT, () -> askForTheNextVersion(cluster));
            Shell.succeed(directory, "cluster-version --activate " + NEXT);
            assertThatAnOldSequencerHoldsBackTheFinalisation(cluster, directory, next);
            Shell.succeed(directory, "cluster-version --finalise " + NEXT);
            awaitVersion(directory, NEXT + " is active, and final");
            assertThatTheOldReleaseStartsNowhere(cluster, next);
            assertThat(CompletableFuture.supplyAsync(
                            () -> Shell.on(directory, "backup --continuous --to " + home.resolve("backup"))
                                    .output()))
                    .succeedsWithin(TIMEOUT)
                    .asString()
                    .contains("cluster version " + NEXT + " is final, and this release lacks it");
            Shell.succeed(directory, "snapshot");
            assertThat(Shell.on(directory, "cluster-version --roll-back").output())
                    .contains("nothing to roll back");
            assertThat(Shell.on(directory, "upgrade").output()).contains("no way back");
            assertThatTheSpareStopsAndSaysWhy(cluster);
            trade(directory);

            assertThat(cluster.cluster().statuses(cluster.config().replicas()))
                    .filteredOn(NodeStatus::answered)
                    .hasSize(5)
                    .allMatch(replica -> replica.number("times_fenced") == 0 && replica.number("refused_records") == 0);
        }
    }

    private static void assertThatAnOldSequencerHoldsBackTheFinalisation(
            LocalCluster cluster, Path directory, Distribution next) {
        restartASequencer(cluster, Distribution.current());
        assertThat(Shell.on(directory, "cluster-version --finalise " + NEXT).output())
                .contains("not known to have cluster version " + NEXT + ": sequencer-1.");
        restartASequencer(cluster, next);
    }

    private static void assertThatTheOldReleaseStartsNowhere(LocalCluster cluster, Distribution next) {
        for (NodeConfig node : cluster.running()) {
            Await.until(
                    node.name(),
                    TIMEOUT,
                    () -> Await.unless(DataFormat.finalVersion(node.directory()) == NEXT, "it is not marked"));
            assertThatThrownBy(() -> DataFormat.check(node.directory()))
                    .hasMessageContaining("cluster version " + NEXT + ", which is final");
        }
        restartASequencer(cluster, next); // It reads entries of both versions.
    }

    private static void restartASequencer(LocalCluster cluster, Distribution release) {
        cluster.process("sequencer-1").stop();
        cluster.start("sequencer-1", release);
        Await.until(
                "the sequencers",
                TIMEOUT,
                () -> Await.unless(
                        cluster.cluster().statuses(cluster.config().nodes(NodeRole.SEQUENCER)).stream()
                                .allMatch(NodeStatus::ready),
                        "one is not ready"));
    }

    /** Goes straight to the sequence, and returns its rejection. */
    private static Optional<String> askForTheNextVersion(LocalCluster cluster) {
        try {
            cluster.venue().request(operator -> operator.setVersion(NEXT));
            return Optional.empty();
        } catch (RejectedException e) {
            return Optional.of(e.rejection().reason() + " " + e.rejection().detail());
        }
    }

    private static void awaitVersion(Path directory, String words) {
        Await.until(
                words,
                TIMEOUT,
                () -> Optional.of(Shell.on(directory, "cluster-version").output())
                        .filter(shown -> !shown.contains(words)));
    }

    private static void assertThatTheSpareStopsAndSaysWhy(LocalCluster cluster) throws IOException {
        LocalProcess spare = cluster.process(SPARE);
        Files.delete(spare.log());
        cluster.start(SPARE);
        Await.until("the old replica to stop", TIMEOUT, () -> Await.unless(!spare.isAlive(), "it runs"));
        assertThat(spare.lastWords()).contains("the venue needs cluster version " + NEXT, "run a newer release");
    }

    private static void trade(Path directory) {
        assertThat(Shell.succeed(directory, "order buy 0.01 BTC-USD")).containsIgnoringCase("filled");
    }

    static Distribution nextRelease(Path home) throws IOException {
        return PatchedRelease.of(
                home,
                "protocol/messages/src/main/java/meridian/protocol/version/KnownVersions.java",
                "(?s)(ALL =.*?)\\);",
                "$1, new ClusterVersion(" + NEXT + ", " + Core.newestRules() + "));");
    }
}
