package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.PASSWORD;
import static meridian.harness.feeds.ScriptedTrader.time;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Order entry by FIX, on the example venue of a real cluster. Each case has accounts of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class FixOrdersTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int USD = 1;
    private static final int ETH = 3;

    /** The market maker bids 2,998.50 and asks 3,001.50. */
    private static final String BUY = "|55=ETH-USD|54=1|40=2|59=1|38=1|44=2900";

    private static final String SELL = "|55=ETH-USD|54=2|40=2|59=1|38=1|44=3100";

    private LocalCluster cluster;
    private List<InetSocketAddress> frontEnds;
    private Path stores;
    private int lastId = 100;

    private final Map<Integer, Long> marks = new HashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private List<OperatorClient> feeds = List.of();

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        stores = directory.resolve("stores");
        cluster = LocalCluster.create(
                Layout.COMPACT.withTwoFrontEnds(directory.resolve("cluster")), node -> Launch.supervised());
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
        frontEnds = cluster.config().serviceAddresses(NodeRole.CLEARING);
        feeds = List.of(cluster.venue().as(2).operator(), cluster.venue().as(4).operator());
        var unused = timer.scheduleWithFixedDelay(this::repeatMarks, 1, 1, TimeUnit.SECONDS);
    }

    @AfterAll
    synchronized void stopCluster() {
        timer.shutdown();
        marks.clear();
        feeds.forEach(OperatorClient::close);
        cluster.close();
    }

    @Test
    void anOrderIsPlacedFilledReplacedAskedAboutAndCancelled() {
        try (StockTrader alice = stock(newTrader());
                StockTrader bob = stock(newTrader())) {
            alice.send("35=D|11=a:1/x" + BUY + "|38=2.5|44=3000");
            alice.expect("35=8|11=a:1/x|150=0|39=0|55=ETH-USD|54=1|38=2.500|44=3000.00|151=2.500|14=0.000");
            bob.send("35=D|11=b|55=ETH-USD|54=2|40=1|38=1");
            bob.expect("11=b|150=0", "11=b|150=F|39=2|31=3000.00|32=1.000|151=0.000|851=2");
            alice.expect("11=a:1/x|150=F|39=1|151=1.500|14=1.000|6=3000.000000|851=1");

            alice.send("35=G|11=a2|41=a:1/x" + BUY + "|38=3|44=2999");
            alice.send("35=H|11=a2|790=s1|55=ETH-USD|54=1");
            alice.send("35=F|11=a3|41=a2|55=ETH-USD|54=1");
            alice.send("35=F|11=a4|41=a2|55=ETH-USD|54=1");
            alice.send("35=G|11=a5|41=never" + BUY);
            alice.send("35=H|11=a:1/x|55=ETH-USD|54=1");
            alice.send("35=H|11=never|55=ETH-USD|54=1");
            alice.expect(
                    "11=a2|41=a:1/x|150=5|39=1|38=3.000|44=2999.00|151=2.000",
                    "11=a2|790=s1|150=I|39=1|14=1.000",
                    "11=a3|41=a2|150=4|39=4|151=0.000|14=1.000",
                    "35=9|11=a4|41=a2|39=4|434=1|102=0",
                    "35=9|11=a5|37=NONE|39=8|434=2|102=1",
                    "11=a:1/x|150=I|39=4|38=3.000|14=1.000",
                    "11=never|150=I|39=8|103=5");
        }
    }

    @Test
    void aStopIsReplacedAndThenTriggered() {
        try (StockTrader alice = stock(newTrader());
                StockTrader bob = stock(newTrader())) {
            String stop = "|55=BTC-USD|54=1|40=3|59=1|38=0.5|1107=2";
            alice.send("35=D|11=a|99=61000" + stop);
            alice.send("35=G|11=b|41=a|99=60030" + stop);
            alice.expect("11=a|150=0|99=61000.00", "11=b|150=5|99=60030.00");
            bob.send("35=D|11=c|55=BTC-USD|54=1|40=1|152=600.30");
            bob.expect("150=0|38=0.01000000", "150=F|39=2|31=60030.00");
            alice.expect("11=b|150=D|39=0|378=8|58=Triggered", "11=b|150=F|39=2|32=0.50000000");
        }
    }

    @Test
    void bothSidesAndTheirClearingFirmSeeATakeover() throws Exception {
        int clearing = ++lastId;
        int book = 50;
        try (OperatorClient operator = cluster.venue().operator()) {
            operator.openSession(clearing, SessionKind.Clearing, 0, false, 0, 1, Credential.of(PASSWORD))
                    .join();
            operator.listInstrument(listing -> {
                        Listings.perpetual(listing, book);
                        listing.symbol("THIN-PERP")
                                .maxPrice(20_000)
                                .maxQuantity(1_000)
                                .tierQuantity(1_000)
                                .maxOpenInterest(10_000);
                    })
                    .join();
        }
        setMark(book, 10_000);
        int firmId = newTrader(clearing);
        try (StockInitiator dropCopy = new StockInitiator(frontEnds, clearing);
                StockTrader alice = stock(newTrader(clearing));
                StockTrader bob = stock(newTrader());
                StockTrader firm = stock(firmId);
                OperatorClient operator = cluster.venue().operator()) {
            operator.setBackstop(firmId, 1_000_000_000_000L).join();
            alice.send("35=AY|895=0|903=0|55=THIN-PERP|902=mine|20002=2");
            bob.send("35=D|11=short|55=THIN-PERP|54=2|40=2|59=1|38=100|44=100");
            bob.expect("11=short|150=0");
            alice.send("35=D|11=long|55=THIN-PERP|54=1|40=2|59=1|38=100|44=100");
            alice.expect("35=AZ|905=1", "11=long|150=0", "11=long|150=F|39=2");

            for (long cents : new long[] {9_800, 9_600, 9_400}) {
                setMark(book, cents);
            }

            alice.expect("150=F|54=2|31=93.06|58=Takeover");
            firm.expect("150=F|54=1|31=93.06|58=Takeover");
            Await.until(
                    "the drop copy",
                    PATIENCE,
                    () -> Await.unless(dropCopy.imposed.size() >= 2, "it has " + dropCopy.imposed));
            assertThat(dropCopy.imposed).containsOnly("Takeover");
            operator.setBackstop(firmId, 0).join();
        }
    }

    private void refreshPerpetual() {
        // The example's own feeds do not run here.
        var book = cluster.venue()
                .query(venue -> venue.reference())
                .instrument("BTC-PERP")
                .orElseThrow();
        setMark(book.id(), book.indexPrice());
    }

    /** Two of the example's three feeds are a quorum, and repeat it from now on. */
    private synchronized void setMark(int book, long price) {
        marks.put(book, price);
        repeatMarks();
    }

    private synchronized void repeatMarks() {
        marks.forEach((book, price) -> feeds.forEach(feed ->
                feed.indexPrice(book, price).handle((done, outvoted) -> done).join()));
    }

    @Test
    void theStopsOfAnOrderThatGetsASessionsRejectGoToNoOtherOrder() {
        refreshPerpetual();
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=loss|40=3|99=50000|1385=2|55=BTC-PERP|54=2|59=1|38=0.1");
            String entry = "|55=BTC-PERP|54=1|40=1|38=0.1|68=2";
            alice.send("35=D|11=with a blank" + entry);
            alice.send("35=D|11=other" + entry);
            alice.expect("11=loss|150=0", "11=loss|150=4|58=ParentEnded", "11=other|150=8|58=UnknownOrder");
        }
    }

    @Test
    void aTraderIsolatesAPositionAndGivesItStops() {
        refreshPerpetual();

        try (StockTrader alice = stock(newTrader())) {
            String choice = "35=AY|895=0|903=0|55=BTC-PERP|902=";
            alice.send("35=AY|895=0|903=0|902=byId|48=3|22=8|20002=2");
            alice.expect("35=AZ|902=byId|905=3");
            alice.send(choice + "high|20001=500");
            alice.send(choice + "mine|20001=2.5|20002=2");
            alice.expect("35=AZ|902=high|905=3|58=InvalidLeverage", "35=AZ|902=mine|905=1|55=BTC-PERP");
            String sell = "|55=BTC-PERP|54=2|59=1|38=0.1";
            alice.send("35=D|11=loss|40=3|99=50000|1385=2" + sell);
            alice.send("35=D|11=entry|55=BTC-PERP|54=1|40=1|38=0.1|68=2");
            alice.send("35=D|11=trail|40=P|18=a|211=-5000|1385=100" + sell);
            alice.send("35=G|11=less|41=trail|40=P|18=a|211=-5000" + sell + "|38=0.05");
            alice.send("35=AY|895=0|903=0|902=all|20002=1");
            alice.send("35=D|11=exit|40=1|77=C" + sell);
            alice.expect(
                    "11=loss|150=0",
                    "11=entry|150=0",
                    "11=entry|150=F|39=2",
                    "11=trail|150=0",
                    "11=less|150=5",
                    "35=AZ|902=all|905=3|58=PositionOpen",
                    "11=exit|150=0",
                    "11=exit|150=F|39=2",
                    "11=loss|150=4|58=PositionClosed",
                    "11=less|150=4|58=PositionClosed");
        }
    }

    @Test
    void anOrderLastsForItsDayOrUntilItsTime() {
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=day|55=ETH-USD|54=1|40=2|38=1|44=2900");
            alice.send("35=G|11=forever|41=day" + BUY);
            alice.send("35=G|11=day2|41=day" + BUY + "|59=0|38=2");
            alice.send("35=D|11=past" + BUY + "|59=6|432=20200101");
            alice.send("35=D|11=brief" + BUY + "|59=6|126=" + time(3));
            alice.expect(
                    "11=day|150=0",
                    "35=9|11=forever|39=0|102=99",
                    "11=day2|150=5",
                    "11=past|150=8|58=InvalidExpiry",
                    "11=brief|150=0",
                    "11=brief|150=C|39=C");
            alice.send("35=G|11=brief|41=day2" + BUY + "|59=0");
            alice.expect("35=9|41=day2|39=0|102=6");
        }
    }

    @Test
    void aMarketOrderDoesNotOutliveItsExpiryEither() {
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=past|55=ETH-USD|54=1|40=1|38=0.01|59=6|432=20200101");
            alice.send("35=D|11=soon|55=ETH-USD|54=1|40=1|38=0.01|59=6|126=" + time(3_600));
            alice.expect("11=past|150=8|58=DeadlinePassed", "11=soon|150=0");
        }
    }

    @Test
    void aMassCancelTakesOneBookOrAll() {
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=ether" + BUY);
            alice.send("35=D|11=bitcoin" + BUY + "|55=BTC-USD|44=59000");
            alice.send("35=q|11=m1|530=1|55=NONE-USD");
            alice.send("35=q|11=m2|530=7|54=1");
            alice.send("35=q|11=m3|530=1|55=ETH-USD");
            alice.send("35=q|11=m4|530=7");
            alice.expect(
                    "150=0",
                    "150=0",
                    "35=r|11=m1|531=0|532=1",
                    "35=r|11=m2|531=0|532=0",
                    "11=ether|150=4",
                    "35=r|11=m3|531=1|533=1",
                    "11=bitcoin|150=4",
                    "35=r|11=m4|531=7|533=1");
        }
    }

    @Test
    void whatCannotBeDoneAsAskedIsRejectedWithTheReason() {
        Map<String, Integer> reasons = Map.of(
                "55=eth-usd",
                1,
                "55=" + "X".repeat(99),
                1,
                "38=0.0001",
                13,
                "38=1e3",
                13,
                "44=2900.001",
                99,
                "1=11",
                15,
                "18=G",
                11,
                "54=5",
                11,
                "110=1",
                11,
                "38=9000",
                3);
        try (StockTrader alice = stock(newTrader())) {
            AtomicInteger names = new AtomicInteger();
            reasons.forEach((field, reason) -> {
                String name = "11=" + names.incrementAndGet();
                alice.send("35=D|" + name + BUY + "|" + field);
                alice.expect(name + "|150=8|39=8|37=NONE|103=" + reason);
            });
            alice.send("35=D|11=a" + BUY + "|18=6|44=3002");
            alice.send("35=D|11=" + "a".repeat(37) + BUY);
            alice.send("35=E|66=list");
            alice.expect("150=8|58=WouldTake", "35=3|371=11", "35=j|380=3");
        }
    }

    @Test
    void noFieldThatChangesAnOrderIsIgnored() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            int number = 1;
            for (String field : List.of(
                    "211=0.5",
                    "389=1",
                    "423=1",
                    "847=1",
                    "336=X",
                    "63=6",
                    "1102=3100",
                    "1138=0.1",
                    "64=20990101",
                    "167=OPT",
                    "167=FUT",
                    "200=209901",
                    "201=1",
                    "202=3000",
                    "77=R",
                    "544=2",
                    "4999=1",
                    "59=6|126=" + time(60) + "+09:00",
                    "59=6|126=20990231-00:00:00",
                    "126=" + time(60))) {
                alice.send("35=D|34=" + ++number + "|11=" + number + BUY + "|" + field);
                assertThat(nextReport(alice)).as(field).containsAllEntriesOf(TradersEngine.parse("150=8|103=11"));
            }
            alice.send("35=D|34=" + ++number + "|11=a" + BUY + "|211=0.0|63=0|423=2|21=1|77=O|167=CS|528=A|5000=own");
            alice.send("35=G|34=" + ++number + "|11=b|41=a|55=ETH-USD|54=1|40=2|38=1|44=2901|126=" + time(60));
            alice.expect("11=a|150=0", "35=9|11=b|102=99");
        }
    }

    @Test
    void anOrderThatSaysThatItClosesOpensNoPosition() {
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=a|55=ETH-PERP|54=2|40=1|38=0.5|77=C");
            alice.expect("11=a|150=8|58=WouldNotReduce");
        }
    }

    @Test
    void answersGoBackByTheRouteOfTheLogon() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1|50=DESK|115=FUND")) {
            alice.send("35=D|34=2|50=DESK|115=FUND|11=a" + BUY);
            alice.expect("11=a|150=0|57=DESK|128=FUND");
        }
    }

    @Test
    void aCurrencyMustBeThatOfThePriceOrOfTheQuantity() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            int number = 1;
            for (String fields : List.of("15=EUR", "15=BTC", "15=USD|167=FOR", "15=USD|460=4", "55=BTC-PERP|15=EUR")) {
                alice.send("35=D|34=" + ++number + "|11=" + number + BUY + "|" + fields);
                assertThat(nextReport(alice)).as(fields).containsAllEntriesOf(TradersEngine.parse("150=8|103=11"));
            }
            for (String fields : List.of("15=USD", "15=ETH", "15=ETH|167=FOR", "55=BTC-PERP|15=BTC")) {
                alice.send("35=D|34=" + ++number + "|11=" + number + BUY + "|" + fields);
                assertThat(nextReport(alice)).as(fields).doesNotContainEntry(103, "11");
            }
        }
    }

    @Test
    void aReplaceWithOtherFixedTermsIsRejected() {
        String stop = BUY + "|40=4|99=3300|44=3310";
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|11=limit" + BUY);
            alice.send("35=D|11=stop" + stop);
            alice.expect("11=limit|150=0", "11=stop|150=0");
            for (String change : List.of(
                    "41=limit" + BUY + "|40=4|99=3300",
                    "41=limit" + BUY + "|2964=1",
                    "41=stop" + stop + "|59=3",
                    "41=stop" + stop + "|40=J",
                    "41=stop" + stop + "|1107=2",
                    "41=stop" + BUY)) {
                alice.send("35=G|11=other|" + change);
                assertThat(alice.next()).as(change).containsAllEntriesOf(TradersEngine.parse("35=9|102=99"));
            }
            alice.send("35=G|11=same|41=stop" + stop + "|99=3305|2964=2");
            alice.expect("11=same|150=5|99=3305.00");
        }
    }

    @Test
    void everyKindOfReportThatIsRejectedIsRepeated() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            int number = 1;
            for (String request : List.of("35=F|11=a|41=none|55=ETH-USD|54=1", "35=q|11=b|530=7")) {
                alice.send(request + "|34=" + ++number);
                Map<Integer, String> report = nextReport(alice);
                alice.send("35=3|34=" + ++number + "|45=" + report.get(34) + "|372=" + report.get(35) + "|373=10");
                alice.expect("97=Y|35=" + report.get(35) + "|198=" + report.get(198));
            }
        }
    }

    @Test
    void aCancelDoesNotWaitForTheAnswersToMessagesThatTheVenueDoesNotTake() throws Exception {
        int unsupported = 1_000;
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            IntStream.range(0, unsupported).forEach(index -> alice.send("35=c|34=" + (2 + index)));
            for (int round = 0; round < 3; round++) {
                alice.send("35=q|11=m|530=7|34=" + (2 + unsupported + round));
                assertThat(Stream.generate(alice::next)
                                .limit(unsupported / 4)
                                .anyMatch(message -> message.get(35).equals("r")))
                        .isTrue();
            }
        }
    }

    @Test
    void aCancelBeforeALogoutIsCarriedOutEvenIfAReportHasBeenRejected() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            alice.send("35=D|34=2|11=a" + BUY);
            alice.send("35=3|34=3|372=8|373=10|45=" + nextReport(alice).get(34));
            alice.expect("11=a|97=Y");
            alice.send("35=q|34=4|11=m|530=7");
            alice.send("35=5|34=5");
            alice.expect("11=a|150=4", "35=r|533=1", "34=0|58=as requested");
        }
    }

    @Test
    void anEngineWhoseClockIsWrongIsTestedAtOnce() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1|52=" + time(-7))) {
            String testId = alice.testRequests.poll(60, SECONDS);
            assertThat(testId).startsWith("CLOCK");
            alice.send("35=0|34=2|112=" + testId + "|52=" + time(-7));
            alice.send("35=D|34=3|11=a|52=" + time(-7) + BUY);
            alice.expect("11=a|150=0");
        }
    }

    @Test
    void aResentOrderMakesOneOrder() {
        try (StockTrader alice = stock(newTrader())) {
            alice.send("35=D|97=Y|11=a" + BUY);
            alice.send("35=D|97=Y|11=a" + BUY);
            alice.send("35=D|11=a" + BUY);
            alice.send("35=D|97=Y|11=forgotten|60=" + time(-90) + BUY);
            alice.send("35=q|11=m|530=7");
            alice.expect(
                    "11=a|150=0",
                    "11=a|150=I|39=0",
                    "11=a|150=8|39=0|103=6",
                    "11=forgotten|150=8|103=8",
                    "11=a|150=4",
                    "35=r|533=1");
        }
    }

    @Test
    void ordersThatComeWhileTheVenueLogsOutAreAskedForAgain() throws Exception {
        int id = newTrader();
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), id, "34=1")) {
            alice.send("35=D|34=3|11=b" + BUY);
            alice.send("35=0|34=1");
            alice.send("35=D|34=2|43=Y|122=" + time(0) + "|11=a" + BUY);
            alice.send("35=D|34=4|11=c" + BUY);
            alice.expect("35=2|7=2|16=2");
            assertThat(alice.next().get(58)).startsWith("MsgSeqNum too low");
        }
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(1), id, "34=5")) {
            alice.expect("35=2|7=2|16=4");
            for (int number = 2; number <= 4; number++) {
                alice.send("35=D|34=" + number + "|43=Y|122=" + time(0) + "|11=" + (char) ('a' + number - 2) + BUY);
            }
            alice.expect("11=a|198=1", "11=b|198=2", "11=c|198=3");
        }
    }

    @Test
    void ordersBeyondAGapWaitForItAndStaleOnesAreRejected() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            alice.send("35=F|34=5|11=c|41=b|55=ETH-USD|54=1");
            alice.expect("35=2|7=2|16=4");
            alice.send("35=4|34=3|43=Y|123=Y|36=4");
            alice.expect("35=2|7=2|16=4");
            alice.send("35=D|34=2|43=Y|122=" + time(-3) + "|11=a" + BUY);
            alice.send("35=4|34=3|43=Y|123=Y|36=4");
            String resent = "35=D|34=4|43=Y|122=" + time(0) + "|11=b" + BUY;
            alice.send(resent);
            alice.send(resent);
            alice.send("35=D|34=2|43=Y|122=" + time(0) + "|11=a" + BUY);
            alice.send("35=1|34=6|112=end");
            alice.expect("11=a|150=8|103=8", "11=b|150=0", "11=c|150=4", "35=0|112=end");
        }
    }

    @Test
    void whatCannotBeHeldBeyondAGapIsAskedForAgain() throws Exception {
        int lastHeld = 2 + 4_096;
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            IntStream.rangeClosed(3, lastHeld + 1).forEach(number -> alice.send("35=H|34=" + number + "|11=" + number));
            alice.expect("35=2|7=2|16=2");
            alice.send("35=4|34=2|43=Y|123=Y|36=3");
            assertThat(Stream.generate(alice::next)
                            .filter(message -> !"2".equals(message.get(7)))
                            .findFirst()
                            .orElseThrow())
                    .containsAllEntriesOf(TradersEngine.parse("35=2|7=3|16=" + (lastHeld + 1)));
            IntStream.rangeClosed(3, lastHeld + 1)
                    .forEach(number -> alice.send("35=H|43=Y|122=" + time(-1) + "|34=" + number + "|11=" + number));
            IntStream.rangeClosed(3, lastHeld + 1)
                    .forEach(number -> assertThat(nextReport(alice)).containsEntry(11, Integer.toString(number)));
        }
    }

    @Test
    void anOrderThatWasHeldUpOnItsWayIsRejectedAndAClockThatIsSetBackIsFollowed() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            Thread.sleep(300);
            alice.send("35=D|34=2|11=a|52=" + time(-3) + BUY);
            assertThat(nextReport(alice)).containsAllEntriesOf(TradersEngine.parse("11=a|150=8|103=8"));

            alice.send("35=0|34=3|112=" + alice.testRequests.poll(60, SECONDS) + "|52=" + time(-3));
            alice.send("35=D|34=4|11=b|52=" + time(-3) + BUY);
            alice.expect("11=b|150=0");
        }
    }

    @Test
    void aClockThatIsSetBackDoesNotMakeAResentOrderYounger() throws Exception {
        int id = newTrader();
        new ScriptedTrader(frontEnds.get(0), id, "34=1|52=" + time(3_600)).close();

        for (boolean isAccepted = false; !isAccepted; ) {
            try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(1), id, "34=3")) {
                Map<Integer, String> first = alice.next();
                isAccepted = first.get(35).equals("2");
                if (isAccepted) {
                    alice.send("35=4|34=1|43=Y|123=Y|36=2");
                    alice.send("35=D|34=2|43=Y|122=" + time(0) + "|11=a" + BUY);
                    assertThat(nextReport(alice)).containsAllEntriesOf(TradersEngine.parse("11=a|150=8|103=8"));
                } else {
                    assertThat(first.get(58)).contains("a later SendingTime");
                }
            }
        }
    }

    @Test
    void numbersGoOnAtAnotherFrontEndUntilTheyAreReset() throws Exception {
        int id = newTrader();
        try (ScriptedTrader first = new ScriptedTrader(frontEnds.get(0), id, "34=1")) {
            first.send("35=D|34=2|11=a" + BUY);
            first.expect("34=2|11=a|150=0");
            try (ScriptedTrader forgetful = new ScriptedTrader(frontEnds.get(1), id, "34=1")) {
                assertThat(forgetful.next())
                        .containsEntry(35, "5")
                        .extractingByKey(58)
                        .asString()
                        .startsWith("MsgSeqNum too low, expecting 3");
            }
            try (ScriptedTrader reset = new ScriptedTrader(frontEnds.get(1), id, "34=1|141=Y")) {
                reset.send("35=F|34=2|11=b|41=a|55=ETH-USD|54=1");
                reset.expect("97=Y|11=a|150=0", "11=b|150=4");
                first.expect("35=3|34=0");
            }
        }
        try (ScriptedTrader again = new ScriptedTrader(frontEnds.get(0), id, "34=3")) {
            again.send("35=2|34=4|7=1|16=0");
            again.send("35=D|34=5|11=c" + BUY);
            again.send("35=5|34=6");
            // The report that had number 2 before the reset has kept it, and been repeated since the test took that.
            again.expect("34=2|43=Y|97=Y|11=a", "43=Y|97=Y|11=a", "43=Y|11=b|150=4", "11=c|150=0", "35=5");
        }
    }

    @Test
    void aResetWithinAConnectionKeepsItsOrdersAndLosesNoAnswer() throws Exception {
        int id = newTrader();
        cluster.venue().request(operator -> operator.amendSession(id, true, 0, 1, 0));
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), id, "34=1")) {
            alice.send("35=D|34=2|11=a" + BUY);
            alice.expect("11=a|150=0");
            alice.send("35=D|34=3|11=b" + BUY);
            alice.send("35=A|34=1|141=Y|98=0|108=30");

            Set<String> repeated = new HashSet<>();
            while (repeated.size() < 2) {
                Map<Integer, String> report = nextReport(alice);
                assertThat(report).containsEntry(150, "0");
                if (report.containsKey(97)) {
                    repeated.add(report.get(11));
                }
            }
            alice.send("35=q|34=2|11=m|530=7");
            assertThat(Stream.generate(alice::next)
                            .filter(message -> message.containsKey(533))
                            .findFirst()
                            .orElseThrow())
                    .containsEntry(533, "2");
        }
    }

    @Test
    void quickFixThatResetsAtEachLogonGetsWhatHappenedWhileItWasAway() {
        int id = newTrader();
        Map<String, String> resets = Map.of("ResetOnLogon", "Y");
        try (StockTrader alice = new StockTrader(frontEnds, id, PASSWORD, stores, resets).loggedOn()) {
            alice.send("35=D|11=a" + BUY + "|44=3000");
            alice.expect("11=a|150=0");
            alice.logOut();
        }
        try (StockTrader bob = stock(newTrader())) {
            bob.send("35=D|11=b|55=ETH-USD|54=2|40=1|38=1");
            bob.expect("150=0", "150=F");
        }
        try (StockTrader alice = new StockTrader(frontEnds, id, PASSWORD, stores, resets).loggedOn()) {
            alice.send("35=H|11=a|55=ETH-USD|54=1");
            alice.expect("11=a|150=F|39=2|97=Y|198=2", "11=a|150=I|198=3");
        }
    }

    /** Its first answer comes so late that it says nothing of the clock. */
    @Test
    void anEngineThatReadsOnlyAfterItsFirstOrderIsNotToldThatThatIsStale() throws Exception {
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), newTrader(), "34=1")) {
            String unread = alice.testRequests.poll(60, SECONDS);
            Thread.sleep(2_000);
            alice.send("35=D|34=2|11=a" + BUY);
            alice.send("35=0|34=3|112=" + unread);
            alice.send("35=0|34=4|112=" + alice.testRequests.poll(60, SECONDS));
            alice.expect("11=a|150=0");
        }
    }

    @Test
    void whatWasCancelledOnDisconnectIsReportedWhenTheEngineComesBack() throws Exception {
        int id = newTrader();
        cluster.venue().request(operator -> operator.amendSession(id, true, 0, 1, 0));
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), id, "34=1")) {
            alice.send("35=D|34=2|11=a" + BUY);
            alice.expect("34=2|11=a|150=0");
        }
        Await.until(
                "the cancel",
                PATIENCE,
                () -> Await.unless(
                        cluster.venue()
                                        .query(client -> client.atLeast(
                                                        cluster.venue().presentSequence())
                                                .account(id))
                                        .openOrders()
                                == 0,
                        "it is open"));
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(1), id, "34=3|789=3")) {
            alice.expect("34=3|43=Y|11=a|150=4|58=Disconnected");
        }
    }

    @Test
    void anEngineIsSentAwayFromAFrontEndThatReachesNoDesk() throws Exception {
        int id = newTrader();
        List<NodeConfig> desks = cluster.config().nodes(NodeRole.ORDERS);
        desks.forEach(node -> cluster.cluster().action(node, "drain", Map.of("seconds", "0")));
        try (ScriptedTrader alice = new ScriptedTrader(frontEnds.get(0), id, "34=1")) {
            alice.expect("35=3|58=this front end cannot pass orders on just now; use another");
        } finally {
            desks.forEach(node -> cluster.cluster().action(node, "drain", Map.of("on", "false")));
        }
        cluster.awaitReady(PATIENCE);
    }

    @Test
    void quickFixShowsWhyALogonFailed() {
        int id = newTrader();
        try (StockTrader alice = new StockTrader(frontEnds, id, "wrong", stores, Map.of())) {
            alice.expect("35=5|58=wrong session or password");
        }
        try (StockTrader alice = new StockTrader(frontEnds, id, "wrong", stores, Map.of("TargetSubID", "LOGOUTS"))) {
            alice.expect("35=5|58=wrong session or password", "35=5|58=wrong session or password");
        }
    }

    @Test
    void anOrderThatWaitedInAFrozenFrontEndIsRejected() throws Exception {
        NodeConfig node = cluster.config().nodes(NodeRole.CLEARING).get(0);
        int id = newTrader();
        try (StockTrader alice = new StockTrader(
                        List.of(node.serviceAddress(NodeRole.CLEARING)),
                        id,
                        PASSWORD,
                        stores,
                        Map.of("HeartBtInt", "30"))
                .loggedOn()) {
            alice.send("35=D|11=early" + BUY);
            alice.expect("11=early|150=0");
            cluster.process(node.name()).pause();
            Thread.sleep(200);
            alice.send("35=D|11=late" + BUY);
            Thread.sleep(2_500);
            cluster.process(node.name()).resume();
            assertThat(nextReport(alice)).containsAllEntriesOf(TradersEngine.parse("11=late|150=8|103=8"));
        }
        cluster.awaitReady(PATIENCE);
    }

    @Test
    void enginesTradeThroughAKilledLeaderAndKilledFrontEnds() throws Exception {
        int buyerId = newTrader();
        int sellerId = newTrader();
        try (StockTrader buyer = stock(buyerId);
                StockTrader seller = stock(sellerId)) {
            CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> {
                killAndRestart(cluster.cluster().awaitLeader(PATIENCE).name());
                cluster.config().nodes(NodeRole.CLEARING).forEach(node -> killAndRestart(node.name()));
            });
            int sent = 0;
            for (; !faults.isDone(); sent++) {
                buyer.send("35=D|11=" + sent + BUY + "|38=0.01|44=3000");
                seller.send("35=D|11=" + sent + SELL + "|38=0.01|44=3000");
                Thread.sleep(2);
            }
            faults.join();
            long bought = filled(buyer, sent);
            assertThat(filled(seller, sent)).isEqualTo(bought).isPositive();
            assertThat(ether(buyerId) - ether(sellerId)).isEqualTo(2 * bought * 1_000_000);
        }
    }

    /** Checks that each order has had one answer, in order, and one end. Returns how many were filled. */
    private static long filled(StockTrader trader, int sent) {
        trader.send("35=q|11=end|530=7");
        Set<String> open = new HashSet<>();
        List<Map<Integer, String>> reports = new ArrayList<>();
        long answered = 0;
        long filled = 0;
        for (var report = nextReport(trader); !report.get(35).equals("r"); report = nextReport(trader)) {
            Map<Integer, String> body = new HashMap<>(report);
            body.keySet().removeAll(Set.of(9, 10, 34, 43, 52, 97, 122));
            int number = Integer.parseInt(report.get(198));
            if (number <= reports.size()) { // A Reject may have been lost with the front end.
                assertThat(report).containsEntry(97, "Y");
                assertThat(body).isEqualTo(reports.get(number - 1));
                continue;
            }
            reports.add(body);
            assertThat(number).isEqualTo(reports.size());
            if (report.get(150).equals("0") || report.get(150).equals("8")) {
                assertThat(report).containsEntry(11, Long.toString(answered++));
                if (report.get(150).equals("0")) {
                    open.add(report.get(11));
                } else {
                    assertThat(report.get(58)).isIn("DeadlinePassed", "Overloaded");
                }
            } else {
                assertThat(open.remove(report.get(11)))
                        .as("%s ends an open order", report)
                        .isTrue();
                filled += report.get(150).equals("F") ? 1 : 0;
            }
        }
        assertThat(answered).isEqualTo(sent);
        assertThat(open).isEmpty();
        return filled;
    }

    private static Map<Integer, String> nextReport(TradersEngine trader) {
        return Stream.generate(trader::next)
                .filter(message -> message.containsKey(198))
                .findFirst()
                .orElseThrow();
    }

    private void killAndRestart(String node) {
        LockSupport.parkNanos(SECONDS.toNanos(2));
        cluster.process(node).kill();
        LockSupport.parkNanos(SECONDS.toNanos(2));
        cluster.start(node);
        cluster.awaitReady(PATIENCE);
    }

    private long ether(int accountId) {
        return cluster.venue().query(client -> client.account(accountId)).balances().stream()
                .filter(held -> held.assetId() == ETH)
                .findFirst()
                .orElseThrow()
                .balance();
    }

    private StockTrader stock(int sessionId) {
        return new StockTrader(frontEnds, sessionId, PASSWORD, stores, Map.of()).loggedOn();
    }

    /** Ten million dollars and 10,000 ether. */
    private int newTrader() {
        return newTrader(0);
    }

    private int newTrader(int clearingSessionId) {
        int id = ++lastId;
        try (OperatorClient operator = cluster.venue().operator()) {
            operator.openAccount(id, clearingSessionId, 100_000, 10).join();
            operator.openSession(id, SessionKind.Trader, id, false, 0, 1, Credential.of(PASSWORD))
                    .join();
            operator.deposit(id, USD, 10_000_000_000_000L, 2L * id).join();
            operator.deposit(id, ETH, 1_000_000_000_000L, 2L * id + 1).join();
        }
        return id;
    }
}
