package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.SessionException;
import meridian.client.TraderClient;
import meridian.operator.RecordedTraders.Trader;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.agrona.CloseHelper;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/standby.md and its runbook on real processes, with 80 ms between the sites. The cases are one story, in order.
 * testing/standby/drill runs it under more load, and with the promised times.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbyTest {
    private static final int RATE = Integer.getInteger("standby.rate", 200);
    private static final int PAIRS = Integer.getInteger("standby.pairs", 1);
    private static final boolean TIMED = Boolean.getBoolean("standby.timed");
    private static final String PROMOTE = "promote %s --reason drill --old-site-is-stopped";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path directory;

    private TwoSites sites;
    private RecordedTraders traders;
    private ScheduledFuture<?> trading;
    private long lastKept;

    private boolean failed;

    @RegisterExtension
    final TestWatcher watcher = new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, Throwable cause) {
            failed = true;
        }
    };

    @BeforeEach
    void theStoryHasHeldSoFar() {
        assumeFalse(failed);
    }

    @BeforeAll
    void openTheVenueAtEast() throws IOException {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 3)
                .nodes(NodeRole.RELAY, TIMED ? 2 : 1)
                .compactReplicas()
                .count("risk", TIMED ? 2 : 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.FEEDS, NodeRole.QUERIES), TIMED ? 2 : 1);
        Launch launch = TIMED ? Launch.supervised() : Launch.supervised().withFlags("-XX:TieredStopAtLevel=1");
        sites = new TwoSites(layout, Duration.ofMillis(80), launch);
        sites.startUntilReady(EAST);
        ExampleVenue.seed(sites.at(EAST).venue());
        traders = new RecordedTraders(sites.at(EAST), PAIRS);
        sites.sharePasswords();
        trading = traders.trade(RATE);
    }

    @AfterAll
    void stopEverything() {
        CloseHelper.closeAll(traders, sites);
    }

    @Test
    @Order(1)
    void aStandbyJoinsAVenueThatTradesAndTakesNoSessions() {
        sites.startUntilReady(WEST);

        assertThat(sites.status("west-frontend-1").number("standby")).isOne();
        assertThat(sites.status("west-frontend-1").number("sessions")).isZero();
        assertThat(sites.status("east-frontend-1").number("standby")).isZero();
        assertThat(refusalOf(PROMOTE.formatted(WEST))).contains("still leads");
        assertThat(refusalOf(PROMOTE.formatted("north"))).contains("its sites are east and west");
    }

    @Test
    @Order(2)
    void aPlannedMoveThereAndBackLosesNothing() {
        String timeline = sites.status("east-relay-1").text("timeline");
        tradeForSeconds(TIMED ? 20 : 1);
        traders.longestWait();
        traders.all.forEach(trader -> trader.failures.removeIf(RejectedException.class::isInstance));

        for (String site : List.of(WEST, EAST)) {
            long startNanos = System.nanoTime();
            assertThat(sites.succeed(site, "move " + site)).contains(site + " is the venue");
            report("The move to " + site + " took", since(startNanos), Duration.ofMinutes(5));
            sites.at(site).cluster().awaitReady(sites.at(site).config().nodes(), PATIENCE, () -> {});
            Await.until(
                    "the sessions",
                    PATIENCE,
                    () -> Await.unless(sessionsAt(site) == traders.all.size(), "some are elsewhere"));
            tradeForSeconds(TIMED ? 5 : 1);
            report("Its longest wait was", traders.longestWait(), Duration.ofSeconds(2));
        }

        assertThat(sites.status("east-relay-1").text("timeline")).isEqualTo(timeline);
        for (Trader trader : traders.all) {
            assertThat(trader.failures).allMatch(failure -> !TIMED && failure instanceof RejectedException);
            List<Long> numbers = trader.responses.stream().map(Response::number).toList();
            assertThat(numbers)
                    .isEqualTo(LongStream.range(0, numbers.size())
                            .mapToObj(i -> numbers.get(0) + i)
                            .toList());
        }
    }

    @Test
    @Order(3)
    void afterAPromotionEachClientResumesExactlyOrIsToldOfTheLoss() {
        sites.link.cut();
        sites.succeed(EAST, "deposit 11 77 USD --reference too-late");
        traders.awaitOutcomes(10);
        sites.kill(EAST);
        long lostNanos = System.nanoTime();
        trading.cancel(false);

        assertThat(refusalOf("promote west --reason drill")).contains("--old-site-is-stopped");
        lastKept = promote(WEST);
        try (TraderClient alice = sites.at(WEST).venue().as(ExampleVenue.ALICE).trader(response -> {})) {
            assertThat(alice.place(RecordedTraders.BUY))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("InstrumentNotOpen");
            assertThat(refusalOf("withdraw 11 1 USD --reference too-early")).contains("AccessUnconfirmed");
            sites.succeed(WEST, "confirm-access --changes-are-repeated");
            assertThat(sites.succeed(WEST, "resume --all")).startsWith("4 books");
        }
        Shell.succeedInTime(sites.at(WEST).directory(), "order buy 0.001 BTC-USD");
        report("Trading reopened after", since(lostNanos), Duration.ofMinutes(5));

        for (Trader trader : traders.all) {
            boolean heardLostRecords = !lostResponses(trader).isEmpty();
            Throwable failure = catchThrowable(() -> Venue.outcome(trader.client.massCancel(0)));
            assertThat(heardLostRecords).isEqualTo(trader.outcomes.get() > 0);
            if (heardLostRecords) {
                assertThat(failure)
                        .isInstanceOfSatisfying(
                                SessionException.class,
                                ended -> assertThat(ended.isHistoryLost()).isTrue());
            } else {
                assertThat(failure).isNull();
            }
        }
    }

    @Test
    @Order(4)
    void theOldSiteStopsWhenItHearsOfThatEvenIfItHasBegunATimelineOfItsOwn() {
        String promoted = sites.status("west-relay-1").text("timeline");
        sites.startUntilReady(EAST);

        sites.link.mend();

        for (NodeConfig sequencer : sites.at(EAST).config().site(EAST).nodes(NodeRole.SEQUENCER)) {
            LocalProcess process = sites.at(EAST).process(sequencer.name());
            Await.until(sequencer.name() + " to stop", PATIENCE, () -> Await.unless(!process.isAlive(), "it runs"));
            assertThat(process.lastWords()).contains("the other site has been promoted");
        }
        Await.until(
                "east to follow",
                PATIENCE,
                () -> Await.unless(sites.status("east-relay-1").text("timeline").equals(promoted), "it does not"));
        sites.startUntilReady(EAST);
        assertThat(sites.status("west-relay-1").text("timeline")).isEqualTo(promoted);
        assertThat(sites.status("west-relay-1").number("stream_abandoned")).isZero();
        sites.succeed(WEST, "hashes");
    }

    @Test
    @Order(5)
    void whatWasLostIsListed() throws IOException {
        String abandoned = sites.nodesOf(EAST).stream()
                .map(node -> node.directory().resolve("abandoned"))
                .filter(Files::exists)
                .map(Path::toString)
                .collect(Collectors.joining(" "));

        assertThat(sites.succeed(WEST, "lost " + abandoned + " --to " + directory.resolve("lost")))
                .startsWith("Records " + (lastKept + 1) + " to ");

        Set<String> orders = new HashSet<>(lost("order_events", "sequence", "session_id", "order_ref"));
        Set<String> fills = new HashSet<>(lost("fills", "sequence", "session_id", "execution_id", "price", "quantity"));
        for (Trader trader : traders.all) {
            for (Response response : lostResponses(trader)) {
                if (response instanceof Response.OrderAccepted order) {
                    assertThat(orders.remove(List.of(order.sequence(), trader.id, order.orderRef())
                                    .toString()))
                            .as("%s is listed", order)
                            .isTrue();
                } else if (response instanceof Response.OrderFilled fill) {
                    assertThat(fills.remove(List.of(
                                            fill.sequence(),
                                            trader.id,
                                            fill.executionId(),
                                            fill.price(),
                                            fill.quantity())
                                    .toString()))
                            .as("%s is listed", fill)
                            .isTrue();
                }
            }
        }
        long heardByAll = traders.all.stream()
                .map(this::lostResponses)
                .filter(heard -> !heard.isEmpty())
                .mapToLong(heard -> heard.get(heard.size() - 1).sequence())
                .min()
                .orElseThrow();
        assertThat(Stream.concat(orders.stream(), fills.stream()))
                .as("rows that no trader has heard of")
                .allMatch(row -> Long.parseLong(row.substring(1, row.indexOf(','))) >= heardByAll);
        assertThat(lost("transfers", "kind", "to_account_id", "amount", "reference"))
                .containsExactly("[Deposit, 11, 77000000, too-late]");
    }

    @Test
    @Order(6)
    void theOldSiteCanBePromotedInItsTurnAfterARestartAndWithoutOneSequencer() {
        sites.kill(WEST);
        sites.stop(EAST);
        sites.start(EAST);
        sites.at(EAST).process("east-sequencer-1").kill();
        for (String name : List.of("east-sequencer-2", "east-sequencer-3", "east-relay-1")) {
            Await.until(
                    name,
                    PATIENCE,
                    () -> Await.unless(
                            sites.status(name).answered()
                                    && !sites.status(name).texts("not_ready").contains("starting"),
                            "it is starting"));
        }

        assertThat(promote(EAST)).isGreaterThan(lastKept);

        sites.succeed(EAST, "confirm-access --changes-are-repeated");
        sites.succeed(EAST, "resume --all");
        Shell.succeedInTime(sites.at(EAST).directory(), "order buy 0.001 BTC-USD");
        sites.startUntilReady(EAST);
        assertThat(sites.succeed(EAST, PROMOTE.formatted(EAST))).contains("is the venue already");
    }

    private long promote(String site) {
        Matcher said = Pattern.compile("Records from (\\d+) on may be lost")
                .matcher(sites.succeed(site, PROMOTE.formatted(site)));
        assertThat(said.find()).isTrue();
        return Long.parseLong(said.group(1)) - 1;
    }

    /** Whatever it was told of orders and fills after the last record that was kept. No order of these traders is accepted later. */
    private List<Response> lostResponses(Trader trader) {
        return trader.responses.stream()
                .filter(response ->
                        response instanceof Response.OrderAccepted || response instanceof Response.OrderFilled)
                .filter(response -> response.sequence() > lastKept)
                .toList();
    }

    private static List<String> lost(String table, String... columns) throws IOException {
        CSVFormat format = CSVFormat.RFC4180.builder().setHeader().get();
        try (CSVParser rows =
                format.parse(Files.newBufferedReader(directory.resolve("lost").resolve(table + ".csv")))) {
            return rows.stream()
                    .map(row -> Stream.of(columns).map(row::get).toList().toString())
                    .toList();
        }
    }

    private void tradeForSeconds(int seconds) {
        traders.awaitOutcomes((long) seconds * RATE / (2L * PAIRS));
    }

    private long sessionsAt(String site) {
        return sites.nodesOf(site).stream()
                .filter(node -> node.has(NodeRole.ORDERS))
                .mapToLong(node -> sites.status(node.name()).number("sessions"))
                .sum();
    }

    private String refusalOf(String command) {
        Shell.Result result = Shell.on(sites.at(WEST).directory(), command);
        assertThat(result.status()).as(result.output()).isNotZero();
        return result.output();
    }

    private static Duration since(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos);
    }

    private static void report(String what, Duration took, Duration promised) {
        if (TIMED) {
            System.out.printf("%s %,d ms.%n", what, took.toMillis());
            assertThat(took).as(what).isLessThan(promised);
        }
    }
}
