package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.SessionException;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.sequencer.standby.Promotion;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The rarer things that can happen to two sites, with keys and an SQL history. testing/standby/faults runs it, and no build does. */
class StandbyFaults {
    private TwoSites sites;
    private RecordedTraders traders;
    private Map<String, Long> sessionsAtFirst;

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void theVenueOutlastsThem(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        ClusterLayout layout = Layout.COMPACT
                .withTwoFrontEnds(directory)
                .nodes(NodeRole.HISTORY, 1)
                .withKeys()
                .set(Setting.SEGMENT_MB, 1)
                .set(Setting.INITIAL_RETENTION_S, 1)
                .set(Setting.RETAIN_MESSAGES, 10_000)
                .set(Setting.SNAPSHOT_EVERY_MESSAGES, 4_000);
        sites = new TwoSites(layout, Duration.ofMillis(80), Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        try {
            sites.startUntilReady(EAST);
            ExampleVenue.seed(sites.at(EAST).venue());
            traders = new RecordedTraders(sites.at(EAST), 1);
            sites.sharePasswords();
            ScheduledFuture<?> trading = traders.trade(500);

            theStandbyJoinsAfterHistoryHasBeenDropped();
            sessionsAtFirst = sessionsAtEast();
            tradingGoesOnWhileItIsFrozenOrCutOff();
            nodesOfBothSitesAreRestartedAsInARoll();
            sessionsGoBackToAFrontEndThatWasKilled();
            trading.cancel(false);
            aPromotionThatReachedOneSequencerIsGivenUp();
            aSiteIsLostInTheMiddleOfAMove(WEST, EAST);
            aSiteIsLostInTheMiddleOfAMove(EAST, WEST);
            aSequencerOfTheSecondSiteLosesItsDisk();
            bothSitesAreRestoredFromABackup(directory.resolve("backup"));
        } finally {
            CloseHelper.closeAll(traders, sites);
        }
    }

    private void theStandbyJoinsAfterHistoryHasBeenDropped() {
        Await.until(
                "history to be dropped",
                PATIENCE,
                () -> Await.unless(sites.status("east-relay-1").number("stream_oldest") > 1, "it is all there"));
        sites.succeed(EAST, "set-retention 1d");
        sites.startUntilReady(WEST);
    }

    private void tradingGoesOnWhileItIsFrozenOrCutOff() {
        sites.nodesOf(WEST).forEach(node -> sites.at(WEST).process(node.name()).pause());
        traders.awaitOutcomes(2_000);
        sites.nodesOf(WEST).forEach(node -> sites.at(WEST).process(node.name()).resume());
        sites.link.cut();
        sites.at(EAST)
                .process(sites.at(EAST).cluster().awaitLeader(PATIENCE).name())
                .kill();
        traders.awaitOutcomes(2_000);
        requireTradingAt(EAST);
        sites.link.mend();
        sites.startUntilReady(EAST);
        sites.startUntilReady(WEST);
    }

    private void nodesOfBothSitesAreRestartedAsInARoll() {
        for (String site : List.of(WEST, EAST)) {
            for (String kind : List.of("sequencer", "relay", "matching", "risk", "frontend")) {
                String name = site + "-" + kind + "-1";
                sites.succeed(site, "drain " + name);
                sites.succeed(site, "ready-to-stop " + name);
                sites.at(site).process(name).stop();
                sites.at(site).start(name);
                sites.succeed(site, "await-ready " + name);
            }
        }
    }

    private void sessionsGoBackToAFrontEndThatWasKilled() {
        String home = sessionsAtFirst.get("east-frontend-1") > 0 ? "east-frontend-1" : "east-frontend-2";
        sites.at(EAST).process(home).kill();
        traders.awaitOutcomes(500);
        sites.startUntilReady(EAST);

        Await.until(
                "the sessions to spread",
                PATIENCE.multipliedBy(2),
                () -> Await.unless(sessionsAtEast().equals(sessionsAtFirst), "they have not"));
        traders.all.forEach(trader -> assertThat(trader.failures)
                .noneMatch(failure ->
                        failure.getCause() instanceof SessionException || failure instanceof SessionException));
    }

    private Map<String, Long> sessionsAtEast() {
        return Stream.of("east-frontend-1", "east-frontend-2")
                .collect(Collectors.toMap(
                        name -> name, name -> sites.status(name).number("sessions")));
    }

    private void aPromotionThatReachedOneSequencerIsGivenUp() {
        sites.kill(EAST);
        sites.at(WEST).process("west-sequencer-1").kill();
        sites.start(WEST);
        Await.until(
                "west-sequencer-1",
                PATIENCE,
                () -> Await.unless(
                        sites.status("west-sequencer-1")
                                .texts("not_ready")
                                .equals(List.of("it stands by, and hears no leader")),
                        "it says otherwise"));
        assertThat(Shell.on(sites.at(WEST).directory(), "override west-sequencer-1 --reason drill --accept-data-loss")
                        .output())
                .contains("it stands by");
        Cluster cluster = sites.at(WEST).cluster();
        NodeConfig alone = cluster.node("west-sequencer-1");
        JsonNode plan = cluster.action(alone, "plan-promotion", Map.of()).path("promotion");
        Map<String, String> promotion = new HashMap<>(
                Promotion.of(name -> plan.path(name).asText()).renamed().fields());
        promotion.put("reason", "drill");
        cluster.action(alone, "promote", promotion);

        sites.startUntilReady(EAST);

        requireTradingAt(EAST);
        sites.at(WEST).wipe("west-sequencer-1");
        sites.startUntilReady(WEST);
    }

    private void aSiteIsLostInTheMiddleOfAMove(String lost, String survivor) {
        sites.succeed(EAST, "members --set " + namesOf(sites.at(EAST).config().nodes(NodeRole.SEQUENCER)));
        sites.kill(lost);
        Await.until(
                "the lead to lapse",
                PATIENCE,
                () -> Await.unless(sites.at(survivor).cluster().leader().isEmpty(), "somebody leads"));

        sites.succeed(survivor, "promote " + survivor + " --reason drill --old-site-is-stopped");

        sites.startUntilReady(survivor);
        sites.succeed(survivor, "confirm-access --changes-are-repeated");
        sites.succeed(survivor, "resume --all");
        requireTradingAt(survivor);
        sites.startUntilReady(lost);
        sites.succeed(survivor, "hashes");
    }

    private void aSequencerOfTheSecondSiteLosesItsDisk() {
        sites.kill(EAST);
        sites.at(WEST).wipe("west-sequencer-1");
        sites.startUntilReady(WEST);
        sites.kill(WEST);
        sites.at(WEST).wipe("west-sequencer-2");
        sites.startUntilReady(WEST);
        requireTradingAt(WEST);
        sites.succeed(WEST, "reconcile");
    }

    private void bothSitesAreRestoredFromABackup(Path backup) {
        sites.succeed(WEST, "backup --to " + backup);
        for (String site : List.of(EAST, WEST)) {
            sites.nodesOf(site).forEach(node -> sites.at(site).wipe(node.name()));
        }

        Matcher end = Pattern.compile("--sequence \\d+")
                .matcher(Shell.on(sites.at(WEST).directory(), "restore --from " + backup)
                        .output());
        assertThat(end.find()).isTrue();
        for (String site : List.of(EAST, WEST)) {
            sites.succeed(
                    site, "restore --from " + backup + " " + end.group() + " --nodes " + namesOf(sites.nodesOf(site)));
        }

        sites.start(EAST);
        sites.startUntilReady(WEST);
        sites.startUntilReady(EAST);
        sites.succeed(EAST, "move east");
        sites.succeed(EAST, "confirm-access --changes-are-repeated");
        sites.succeed(EAST, "resume --all");
        requireTradingAt(EAST);
    }

    private static String namesOf(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::name).collect(Collectors.joining(","));
    }

    private void requireTradingAt(String site) {
        Shell.succeedInTime(sites.at(site).directory(), "order buy 0.001 BTC-USD");
        assertThat(sites.at(site).cluster().awaitLeader(PATIENCE).node().site()).isEqualTo(site);
    }
}
