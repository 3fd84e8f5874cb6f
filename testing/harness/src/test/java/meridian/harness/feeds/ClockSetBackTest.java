package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The answer to a Logon tells the front end how much to add to the age of resent orders. */
class ClockSetBackTest extends DropCopyScene {
    private static final int TRADER = 10;

    ClockSetBackTest() {
        venue.deadDesks = 1;
        firmsTarget = Fix.ORDERS;
    }

    @BeforeEach
    void setTheClockBackWhileAnOrderIsUnsent() {
        logOnAndHangUp(1);
        venue.run(7_000);
        firmsClockErrorNanos = -SECONDS.toNanos(6);
    }

    @Test
    void theNextLogonShowsTheStep() {
        logOnAndHangUp(3);

        assertThat(setBackMillisOfEachLogon().get(1)).isBetween(5_750L, 6_250L);
    }

    @Test
    void soDoesTheOneAfterIfNothingHasBeenResent() {
        logOnAndHangUp(3);
        logOnAndHangUp(4);

        assertThat(setBackMillisOfEachLogon().get(2)).isBetween(5_750L, 6_250L);
    }

    @Test
    void itCountsOnlyForWhatWasSentBeforeTheLogonThatShowedIt() {
        logOnAndHangUp(3);
        logOnAndHangUp(5);

        assertThat(logonAnswersOf(TRADER).map(ClearingLogonAnsweredDecoder::setBackBefore))
                .containsExactly(0L, 3L, 3L);
    }

    @Test
    void aSlowLogonDoesNotHideALaterStep() {
        firmsClockErrorNanos = -SECONDS.toNanos(3); // As if it had been so long on its way.
        Firm trader = new Firm(TRADER, PASSWORD, logon -> logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'));
        venue.runUntil("the answer", () -> !trader.heard.isEmpty());
        firmsClockErrorNanos = 0;
        trader.send(Fix.HEARTBEAT, heartbeat -> {});
        venue.run(100);
        trader.link.close();
        venue.run(5_000);
        firmsClockErrorNanos = -SECONDS.toNanos(4);

        logOnAndHangUp(4);

        assertThat(setBackMillisOfEachLogon().get(2)).isBetween(3_750L, 4_250L);
    }

    @Test
    void oneMessageThatIsStampedAheadIsNoStep() {
        Firm trader = stayAndAnswerTests();
        firmsClockErrorNanos += SECONDS.toNanos(5);
        trader.send(Fix.HEARTBEAT, heartbeat -> {});
        firmsClockErrorNanos -= SECONDS.toNanos(5);

        expectNoStepAtTheLogonAfter(trader);
    }

    @Test
    void norIsOneThatTheVenueHasFollowedBeforeTheConnectionEnded() {
        Firm trader = stayAndAnswerTests();
        firmsClockErrorNanos -= SECONDS.toNanos(5);
        trader.send(Fix.HEARTBEAT, heartbeat -> {});

        expectNoStepAtTheLogonAfter(trader);
    }

    private Firm stayAndAnswerTests() {
        firmsLastNumber = 1;
        Firm trader = new Firm(TRADER, PASSWORD, logon -> logon.integer(Tag.HEART_BT_INT, 30));
        venue.runUntil("a request for number 1", () -> trader.heard.size() == 2);
        trader.gapFill(1, 3);
        venue.run(300);
        trader.heard.clear();
        return trader;
    }

    private void expectNoStepAtTheLogonAfter(Firm trader) {
        venue.runUntil("a test", () -> !trader.heard.isEmpty());
        trader.answer("CLOCK-1");
        venue.run(300);
        trader.send(Fix.LOGOUT, logout -> {});
        venue.run(6_000);
        logOnAndHangUp(7);

        assertThat(setBackMillisOfEachLogon().get(2)).isBetween(-250L, 250L);
    }

    private void logOnAndHangUp(long msgSeqNum) {
        firmsLastNumber = msgSeqNum - 1;
        Firm trader = new Firm(TRADER, PASSWORD, logon -> {});
        venue.runUntil("the answer", () -> trader.heard.stream().anyMatch(line -> line.endsWith(" A")));
        trader.link.close();
    }

    private List<Long> setBackMillisOfEachLogon() {
        return logonAnswersOf(TRADER).map(ClearingLogonAnsweredDecoder::setBack).toList();
    }
}
