package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.NORTH;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalProcess;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.stream.log.StreamLog;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each case loses places of one layout on real processes, and recovers. It goes only by what clients and the operator were told. */
@Timeout(900)
class DisasterTest {
    private static final String ARBITER = "north-sequencer-1";
    private static final int RATE = 100;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private TwoSites sites;
    private RecordedTraders traders;
    private final List<String> references = new ArrayList<>();

    @AfterEach
    void stopEverything() {
        CloseHelper.closeAll(traders, sites);
    }

    @Test
    void theTradingSiteKeepsWhatOnlyItsLogsHoldAfterAPowerCutEverywhere() throws IOException {
        open(TwoSites.smallLayout(directory), true);
        Map<Path, Long> forced = streamFilesAt(EAST);
        tradeAndDeposit();

        sites.kill(WEST);
        sites.kill(NORTH);
        sites.stop(EAST);
        cutBack(forced);
        startUntilTheyAnswer(EAST, sites.nodesOf(EAST));

        assertThat(recoverWithoutALoss(EAST)).contains("from east-sequencer");
    }

    @Test
    void anOldSiteThatReachesTheArbiterAgainElectsNobodyDuringOrAfterAPromotion() throws IOException {
        open(TwoSites.smallLayout(directory), true);
        sites.link.cut();
        tradeAndDeposit();
        Cluster west = sites.at(WEST).cluster();
        Map<String, ?> fence = Map.of("site", WEST, "promotions", 1, "holder", "an earlier command");
        assertThat(west.quickAction(west.node(ARBITER), "raise-fence", fence, PATIENCE))
                .as("beside a leader")
                .isEmpty();

        sites.at(WEST).process("west-sequencer-3").kill();
        sites.linkToNorth(EAST).cut();
        await(
                "the fence",
                () -> west.quickAction(west.node(ARBITER), "raise-fence", fence, PATIENCE)
                        .isPresent());
        await("east to give up", () -> west.leader().isEmpty());
        sites.linkToNorth(EAST).mend();
        await(
                "east to reach the arbiter",
                () -> !sites.status("east-sequencer-1").texts("out_of_reach").contains(ARBITER));
        Await.pause(Duration.ofSeconds(2));
        assertThat(west.leader()).isEmpty();

        sites.linkToNorth(EAST).cut();
        sites.promote(WEST);
        LocalProcess arbiter = sites.at(NORTH).process(ARBITER);
        await("the arbiter to halt", () -> !arbiter.isAlive());
        assertThat(arbiter.lastWords()).contains("the other site has been promoted");
        assertThatNothingWasLost(WEST, west.awaitLeader(PATIENCE).number("promoted_after"));
    }

    @Test
    void twoSitesAloneConfirmNothingWhileCutApartAndLoseNothingInAPromotion() throws IOException {
        open(TwoSites.smallLayout(directory), false);
        assertThat(sites.succeed(WEST, "move west")).contains("west is the venue");
        tradeAndDeposit();

        sites.link.cut();
        Cluster cluster = sites.at(EAST).cluster();
        await("west to give up", () -> cluster.leader().isEmpty());
        sites.kill(WEST);
        recoverWithoutALoss(EAST);

        sites.link.mend();
        await("both sites to vote again", () -> {
            sites.start(WEST);
            return cluster.leader()
                    .filter(leader -> leader.number("voters") == 6)
                    .isPresent();
        });
    }

    @Test
    void aStandbyThatIsBehindTakesWhatTheLostSitesLastNodesHold() throws IOException {
        open(TwoSites.smallLayout(directory).set(Setting.ACCEPT_UNBOUNDED_LOSS, 1), false);
        sites.link.cut();
        tradeAndDeposit();
        String leader = sites.at(EAST).cluster().awaitLeader(PATIENCE).name();

        sites.kill(EAST);
        sites.link.mend();
        startUntilTheyAnswer(
                EAST,
                Stream.of("east-relay-1", leader)
                        .map(sites.at(EAST).cluster()::node)
                        .toList());

        recoverWithoutALoss(WEST);
    }

    private void open(ClusterLayout layout, boolean hasArbiter) throws IOException {
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        sites = new TwoSites(layout, Duration.ofMillis(2), launch, hasArbiter);
        sites.startAllUntilReady();
        sites.openAtEast();
        traders = new RecordedTraders(sites.at(EAST), 1);
        sites.sharePasswords();
    }

    /** The traders go on sending, so that the disaster finds orders at every stage. */
    private void tradeAndDeposit() {
        var unused = traders.trade(RATE);
        long wanted = confirmed().count() + RATE;
        await("trading", () -> confirmed().count() >= wanted);
        references.add("deposit-" + references.size());
        Shell.succeedInTime(
                sites.at(EAST).directory(), "deposit 11 77 USD --reference " + references.get(references.size() - 1));
    }

    /** Returns the plan. */
    private String recoverWithoutALoss(String site) {
        traders.close();
        String plan = sites.succeed(site, "recover");
        assertThat(plan).contains("Promote " + site, "Nothing that any node which answers has seen");
        String last = BackupScene.found("Last record +(\\d+)", plan);

        String done =
                sites.succeed(site, "recover --reason drill --confirm " + BackupScene.found("--confirm (\\w+)", plan));

        assertThat(done).contains("Every record up to " + last + " stands");
        assertThatNothingWasLost(site, Long.parseLong(last));
        return plan;
    }

    private void assertThatNothingWasLost(String site, long lastKept) {
        assertThat(confirmed()).isNotEmpty().allMatch(order -> order.sequence() <= lastKept);
        for (String reference : references) {
            await(reference, () -> {
                sites.nodesOf(site).stream()
                        .filter(node -> !node.has(NodeRole.SEQUENCER))
                        .map(NodeConfig::name)
                        .filter(name -> !sites.at(site).process(name).isAlive())
                        .forEach(sites.at(site)::start);
                return Shell.on(sites.at(site).directory(), "reference " + reference)
                        .output()
                        .contains("77");
            });
        }
    }

    private Stream<Response> confirmed() {
        return traders.all.stream()
                .flatMap(trader -> trader.responses.stream())
                .filter(Response.OrderAccepted.class::isInstance);
    }

    private void startUntilTheyAnswer(String site, List<NodeConfig> nodes) {
        nodes.forEach(node -> sites.at(site).start(node.name()));
        await("the nodes to start", () -> nodes.stream().allMatch(this::hasStarted));
    }

    private boolean hasStarted(NodeConfig node) {
        NodeStatus status = sites.status(node.name());
        return status.answered()
                && !status.texts("not_ready").contains("starting")
                && (!node.has(NodeRole.SEQUENCER) || status.number("term") > 0);
    }

    private Map<Path, Long> streamFilesAt(String site) throws IOException {
        Map<Path, Long> sizes = new HashMap<>();
        for (NodeConfig node : sites.nodesOf(site)) {
            if (node.has(NodeRole.SEQUENCER) || node.has(NodeRole.RELAY)) {
                try (Stream<Path> files = Files.list(StreamLog.directoryIn(node.directory()))) {
                    files.filter(Files::isRegularFile)
                            .forEach(file -> sizes.put(file, file.toFile().length()));
                }
            }
        }
        return sizes;
    }

    /** As a power cut does to streams that have not been forced since. */
    private static void cutBack(Map<Path, Long> sizes) throws IOException {
        for (Map.Entry<Path, Long> file : sizes.entrySet()) {
            try (FileChannel channel = FileChannel.open(file.getKey(), StandardOpenOption.WRITE)) {
                channel.truncate(file.getValue());
            }
        }
    }

    private static void await(String what, BooleanSupplier condition) {
        Await.until(what, PATIENCE, () -> Await.unless(condition.getAsBoolean(), "it has not happened"));
    }
}
