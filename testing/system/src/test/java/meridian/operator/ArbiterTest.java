package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.NORTH;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.operator.RecordedTraders.Trader;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Launch;
import meridian.platform.NodeRole;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two sites and an arbiter as real processes, while traders who know both sites keep trading. The cases are one story, in order. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArbiterTest {
    private static final int RATE = 100;
    private static final String ARBITER = "north-sequencer-1";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private TwoSites sites;
    private RecordedTraders traders;
    private String timeline;
    private boolean hasHeldSoFar = true;

    @BeforeAll
    void openTheVenueAtEast() throws IOException {
        Launch launch = Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        sites = new TwoSites(TwoSites.smallLayout(directory), Duration.ofMillis(2), launch, true);
        sites.startAllUntilReady();
        sites.openAtEast();
        traders = new RecordedTraders(sites.at(EAST), 1);
        sites.sharePasswords();
        var unused = traders.trade(RATE);
        sites.succeed(EAST, "move east");
        timeline = sites.status("east-relay-1").text("timeline");
    }

    @BeforeEach
    void theStoryHasHeldSoFar() {
        assumeTrue(hasHeldSoFar);
        hasHeldSoFar = false;
    }

    @AfterAll
    void stopEverything() {
        CloseHelper.closeAll(traders, sites);
    }

    @Test
    @Order(1)
    void whatOnlyTheArbiterHasSurvivesTheLossOfTheTradingSite() throws IOException {
        sites.link.cut();
        sites.succeed(EAST, "deposit 11 77 USD --reference unknown-at-west");
        long confirmed = awaitTrading();
        assertThat(sites.status("west-sequencer-1").sequence()).isLessThan(confirmed);

        sites.kill(EAST);
        awaitVenueAt(WEST);

        assertThat(sites.succeed(WEST, "reference unknown-at-west")).contains("77");
        assertThat(Files.readString(sites.at(NORTH).process(ARBITER).log())).contains("handover: to west-sequencer");
        sites.link.mend();
        sites.startAllUntilReady();
        assertThat(sites.status("east-frontend-1").number("standby")).isOne();
        assertThatNobodyHasLostAnything();
    }

    @Test
    @Order(2)
    void aSiteThatIsWhollyCutOffConfirmsNothingWhileTheOtherTrades() {
        sites.link.cut();
        sites.linkToNorth(WEST).cut();
        awaitVenueAt(EAST);
        long certified = sites.status("west-matching-1").number("certified");

        awaitTrading();

        Await.until(
                "west to send its traders away",
                PATIENCE,
                () -> Await.unless(
                        sites.status("west-frontend-1")
                                .texts("not_ready")
                                .toString()
                                .contains("cut off"),
                        "it keeps them"));
        assertThat(sites.status("west-matching-1").number("certified")).isEqualTo(certified);
        sites.link.mend();
        sites.linkToNorth(WEST).mend();
        sites.startAllUntilReady();
        assertThatNobodyHasLostAnything();
    }

    @Test
    @Order(3)
    void theVenueMovesByPlanAndNeedsNoArbiterWhileBothSitesRun() {
        assertThat(Shell.on(sites.at(EAST).directory(), "transfer " + ARBITER).output())
                .contains("is the arbiter");
        sites.kill(NORTH);

        assertThat(sites.succeed(WEST, "move west")).contains("west is the venue");

        awaitVenueAt(WEST);
        sites.startAllUntilReady();
        assertThatNobodyHasLostAnything();
    }

    @Test
    @Order(4)
    void theLeadLeavesASiteThatHasItsSequencersButCannotTrade() {
        sites.at(WEST).process("west-relay-1").kill();

        awaitVenueAt(EAST);

        sites.startAllUntilReady();
        assertThatNobodyHasLostAnything();
    }

    @Test
    @Order(5)
    void aPromotionWithoutAMajorityKeepsWhatTheArbiterHasAndAllVoteAgainWhenTheyReturn() {
        sites.link.cut();
        sites.succeed(EAST, "deposit 11 88 USD --reference only-at-the-arbiter");
        awaitTrading();
        sites.at(WEST).process("west-sequencer-3").kill();
        sites.kill(EAST);
        sites.link.mend();
        traders.close();
        Cluster cluster = sites.at(WEST).cluster();

        sites.promote(WEST);
        sites.succeed(WEST, "confirm-access --changes-are-repeated");
        sites.succeed(WEST, "resume --all");
        assertThat(sites.succeed(WEST, "reference only-at-the-arbiter")).contains("88");

        sites.startAllUntilReady();
        assertThat(cluster.awaitLeader(PATIENCE).texts("members")).contains(ARBITER);
        Await.until(
                "all to vote",
                PATIENCE,
                () -> Await.unless(cluster.awaitLeader(PATIENCE).number("voters") == 7, "some do not"));
        sites.startAllUntilReady();
        sites.kill(WEST);
        assertThat(Shell.succeedInTime(sites.at(EAST).directory(), "order buy 0.001 BTC-USD"))
                .contains("accepted");
    }

    private void awaitVenueAt(String site) {
        Cluster cluster = sites.at(site).cluster();
        Await.until(
                "the witnesses to be at " + site,
                PATIENCE,
                () -> Await.unless(
                        cluster.statuses(cluster.config().site(site).nodes(NodeRole.MATCHING)).stream()
                                .allMatch(NodeStatus::witnesses),
                        "they are not"));
        awaitTrading();
    }

    /** Returns the record of an order that has been accepted since the call. */
    private long awaitTrading() {
        Trader trader = traders.all.get(0);
        long wanted = accepted(trader).count() + RATE / 4;
        Await.until("trading", PATIENCE, () -> Await.unless(accepted(trader).count() >= wanted, "it has stopped"));
        return accepted(trader).max().orElseThrow();
    }

    private static LongStream accepted(Trader trader) {
        return trader.responses.stream()
                .filter(Response.OrderAccepted.class::isInstance)
                .mapToLong(Response::sequence);
    }

    private void assertThatNobodyHasLostAnything() {
        assertThat(sites.status("east-relay-1").text("timeline")).isEqualTo(timeline);
        for (Trader trader : traders.all) {
            assertThat(trader.failures).allMatch(RejectedException.class::isInstance);
            List<Long> numbers = trader.responses.stream().map(Response::number).toList();
            assertThat(numbers)
                    .isEqualTo(LongStream.range(0, numbers.size())
                            .mapToObj(i -> numbers.get(0) + i)
                            .toList());
        }
        hasHeldSoFar = true;
    }
}
