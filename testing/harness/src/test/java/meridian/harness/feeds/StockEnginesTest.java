package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.MID;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.dropcopy.DropCopy;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Unchanged FIX engines get every report once. They keep real time, so here the venue is stepped in real time too. */
@Tag("slow")
class StockEnginesTest {
    private static final int FIRM = 2;
    private static final int NEARLY_OUT_OF_NUMBERS = Integer.MAX_VALUE - 200;
    private static final long PATIENCE_NANOS = SECONDS.toNanos(40);

    enum Engine {
        JAVA,
        CPP;

        StockEngine start(Path directory, List<InetSocketAddress> frontEnds, int expected, Map<String, String> settings)
                throws Exception {
            return this == JAVA
                    ? new StockInitiator(frontEnds, FIRM, expected, settings)
                    : new CppInitiator(directory, frontEnds, expected, settings);
        }
    }

    @TempDir
    private static Path directory;

    private final ScriptedVenue venue = ScriptedVenue.withRealVenueTime(1);
    private final Map<String, String> settings = new HashMap<>(Map.of("HeartBtInt", "1"));
    private final List<String> execIds = new ArrayList<>();
    private List<InetSocketAddress> frontEnds;
    private StockEngine firm;
    private String timeline = "";
    private long realMinusSteppedNanos;

    @BeforeEach
    void open() {
        venue.openSession(FIRM, SessionKind.Clearing);
        venue.openTrader(10, FIRM, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        frontEnds = venue.start(NodeRole.DROPCOPY, DropCopy::new);
    }

    @AfterEach
    void close() {
        venue.close();
        if (firm != null) {
            firm.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void afterRefusedLogons(Engine engine) throws Exception {
        start(engine);
        trade(5);
        awaitEveryReportOnce();

        venue.changePassword(FIRM, "another");
        trade(20);
        runFor(3_000);
        firm.usePassword("another");
        awaitEveryReportOnce();
    }

    @Test
    void whenTheLogonSaysWhatIsExpected() throws Exception {
        trade(20);
        settings.put("EnableNextExpectedMsgSeqNum", "Y");
        start(Engine.JAVA);
        awaitEveryReportOnce();

        assertThat(firm.logons()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void whenReportsHaveWaitedSoLongInTheEngineThatItRejectsThem(Engine engine) throws Exception {
        settings.put("MaxLatency", "2");
        settings.put("HeartBtInt", "30"); // Or the engine would hang up before it had rejected anything.
        start(engine);
        trade(1);
        awaitEveryReportOnce();

        firm.stall(4_500);
        runFor(200);
        trade(1_000);
        awaitEveryReportOnce();
    }

    @ParameterizedTest
    @EnumSource
    void whenItsBusinessRejectIsLostWithTheFrontEnd(Engine engine) throws Exception {
        start(engine);
        trade(1);
        awaitEveryReportOnce();
        firm.refuseNextReport();
        trade(1);
        awaitEveryReportOnce();

        // The front end writes the report, but dies before it has had anything more sequenced.
        firm.refuseNextReport();
        venue.frontEnds.forEach(frontEnd -> frontEnd.losesInput = true);
        trade(1);
        runUntil(() -> firm.refusals() == 2);
        runFor(100);
        for (int restart = 0; restart < 2; restart++) {
            int logons = firm.logons();
            venue.restartFrontEnds();
            keepRealTime();
            runUntil(() -> firm.logons() > logons);
            runFor(500);
            awaitEveryReportOnce();
        }
    }

    @ParameterizedTest
    @EnumSource
    void whenItsNumbersRunOut(Engine engine) throws Exception {
        venue.earlierClearingMessages = NEARLY_OUT_OF_NUMBERS;
        start(engine);
        trade(5);
        awaitEveryReportOnce();

        trade(500);
        awaitEveryReportOnce();
        venue.restartFrontEnds();
        keepRealTime();
        trade(5);
        awaitEveryReportOnce();
    }

    @ParameterizedTest
    @EnumSource
    void whenItsNumbersHaveRunOutWhileItWasAway(Engine engine) throws Exception {
        venue.earlierClearingMessages = NEARLY_OUT_OF_NUMBERS;
        trade(500);
        start(engine);
        awaitEveryReportOnce();

        // The other front end still remembers which of the old numbers the engine expected.
        venue.frontEnds.get(0).stop();
        trade(5);
        awaitEveryReportOnce();
    }

    @Test
    void whenItsNumbersHaveRunOutAndTheLogonSaysWhatIsExpected() throws Exception {
        venue.earlierClearingMessages = NEARLY_OUT_OF_NUMBERS;
        trade(500);
        settings.put("EnableNextExpectedMsgSeqNum", "Y");
        start(Engine.JAVA);
        awaitEveryReportOnce();

        venue.restartFrontEnds();
        keepRealTime();
        trade(5);
        awaitEveryReportOnce();
    }

    @ParameterizedTest
    @EnumSource
    void whenItRejectsReportsOnBothSidesOfAReset(Engine engine) throws Exception {
        venue.earlierClearingMessages = NEARLY_OUT_OF_NUMBERS;
        whenReportsHaveWaitedSoLongInTheEngineThatItRejectsThem(engine);
    }

    @ParameterizedTest
    @EnumSource
    void afterAColdStartThatLostNothing(Engine engine) throws Exception {
        start(engine);
        trade(5);
        awaitEveryReportOnce();

        venue.frontEnds.forEach(ScriptedFrontEnd::stop);
        startTimeline();
        trade(5);
        venue.frontEnds.forEach(ScriptedFrontEnd::start);

        awaitEveryReportOnce();
        assertThat(firm.logons()).isEqualTo(2);
    }

    /** U13. The first Logon is answered with number 27. */
    @ParameterizedTest
    @CsvSource({"JAVA, 7", "JAVA, 27", "JAVA, 28", "JAVA, 9000", "CPP, 7", "CPP, 27", "CPP, 28", "CPP, 9000"})
    void afterLostHistoryOnlyOnceItHasBeenToldAndPutRight(Engine engine, int expected) throws Exception {
        trade(4); // The deposit was report 1.
        startTimeline();
        trade(20);
        firm = engine.start(directory, frontEnds, expected, settings);
        keepRealTime();

        runUntil(() -> !firm.texts().isEmpty() || !firm.execIds().isEmpty());
        assertThat(firm.execIds()).isEmpty();
        assertThat(firm.texts()).first().asString().contains("lost history", "through number 5", "expect MsgSeqNum 6");

        runFor(200);
        firm.setExpected(1);
        awaitEveryReportOnce();
    }

    @ParameterizedTest
    @EnumSource
    void whenItFetchesThemByTheirNumbers(Engine engine) throws Exception {
        trade(999);
        settings.putAll(Map.of("TargetCompID", "MERIDIAN-RECOVERY", "ResetOnLogon", "Y"));
        start(engine);
        runUntil(() -> firm.logons() == 1);
        firm.fetch(1_000, 1_001);
        firm.fetch(1, 600);
        runUntil(() -> firm.texts().size() == 2);
        venue.restartFrontEnds();
        keepRealTime();
        runUntil(() -> firm.logons() == 2);
        firm.fetch(601, 1_000);
        runUntil(() -> firm.texts().size() == 3);

        assertThat(firm.texts()).containsExactly("the firm's highest report number is 1000", "1000", "1000");
        assertThat(firm.execIds()).containsExactlyElementsOf(execIds);
    }

    private void startTimeline() {
        venue.startTimelineWithPrice(0xABCDE);
        timeline = "-00000ABCDE";
        venue.run(10);
    }

    private void start(Engine engine) throws Exception {
        int expected = (int) venue.earlierClearingMessages + 1;
        firm = engine.start(directory, frontEnds, expected, settings);
        keepRealTime();
    }

    private void keepRealTime() {
        realMinusSteppedNanos = System.nanoTime() - venue.nanoTime();
    }

    private void trade(int times) {
        for (int count = 0; count < times; count++) {
            venue.trade(10, 11, 1, MID, 1);
            execIds.add(execIds.size() + 1 + "-1" + timeline);
        }
    }

    /** A report that came twice would come before that of one more trade. */
    private void awaitEveryReportOnce() {
        runUntil(() -> firm.execIds().size() >= execIds.size());
        assertThat(firm.execIds()).hasSameSizeAs(execIds);
        trade(1);
        runUntil(() -> firm.execIds().contains(execIds.get(execIds.size() - 1)));
        assertThat(firm.execIds()).containsExactlyInAnyOrderElementsOf(execIds);
        assertThat(firm.balanceChanges()).containsExactly("Deposit 10000000000.00 USD");
    }

    private void runFor(int millis) {
        long endNanos = venue.nanoTime() + MILLISECONDS.toNanos(millis);
        runUntil(() -> venue.nanoTime() >= endNanos);
    }

    private void runUntil(BooleanSupplier done) {
        long endNanos = venue.nanoTime() + PATIENCE_NANOS;
        while (!done.getAsBoolean() && venue.nanoTime() < endNanos) {
            LockSupport.parkNanos(venue.nanoTime() + realMinusSteppedNanos - System.nanoTime());
            venue.run(1);
        }
    }
}
