package meridian.core;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.OptionalLong;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.ControlView;
import meridian.core.view.TimelineView;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a session can rely on in a new timeline, of which nobody knows how long ago the last one ended, or where. */
class AfterAnOutageTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);

    @Test
    void itsTimerRunsOutEarlyOnlyIfTheOutageWasNotMeasured() {
        alice.buys(2).at(99);
        Maker.of(alice).cancelsAfter(20_000);

        send.startTimeline(7, TimelineCause.ColdStart);
        bob.sells(1).at(99);
        alice.hears("filled #1: 1 at 99 as Maker, 1 open, fee 0");

        startHavingMissed(8, 0);
        bob.sells(1).at(99);
        alice.hears("cancelled #1: 1 TimerExpired");
    }

    @Test
    void whatVenueTimeHasMissedCountsTowardsOlderOrdersExpiries() throws IOException {
        bidsFor(20);
        long expiresAt = bidsFor(50);
        startHavingMissed(7, 45);
        bob.sells(1).at(99);
        alice.hears("cancelled #1: 5 VenueRestarted", "filled #2: 1 at 99 as Maker, 4 open, fee 0");
        bidsFor(20);
        exchange.goOnBesideACopy();
        send.send(RecordKind.TICK, 0, 1);
        assertThat(exchange.core
                        .ownOrders()
                        .find(alice.account(), alice.session(), 2)
                        .conditions()
                        .expiresAt())
                .isEqualTo(expiresAt);

        send.advance(SECONDS.toNanos(6));
        bob.sells(1).at(99);

        alice.hears("cancelled #2: 4 VenueRestarted", "filled #3: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    void noTickCancelsAnOrderOnTheWordOfOneWildClock() {
        bidsFor(8 * 3_600);
        startHavingMissed(7, 9 * 3_600);
        send.send(RecordKind.TICK, 0, 1);
        send.tick();

        bob.sells(1).at(99);

        alice.hears("filled #1: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    @ExpectedToFail(
            value = "KC1: of two clocks that disagree, either may be right",
            withExceptions = AssertionError.class)
    void norDoesATrade() {
        bidsFor(8 * 3_600);
        startHavingMissed(7, 9 * 3_600);

        bob.sells(1).at(99);

        alice.hears("filled #1: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    void aReplaceIsNotToldThatSuchAnOrderIsUnknown() {
        bidsFor(8 * 3_600);
        startHavingMissed(7, 9 * 3_600);

        alice.replaces(1, 5, 98);
        alice.isRefused(RejectReason.VenueRestarted);

        send.tick();
        bob.sells(1).at(99);
        alice.hears("filled #1: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    void itCountsOnlyOnceThroughAnotherRestartAndAStepOfVenueTime() {
        bidsFor(50);
        startHavingMissed(7, 45);
        startHavingMissed(8, 46);
        send.send(RecordKind.TICK, 0, 1);
        send.advance(SECONDS.toNanos(49));
        send.tick();

        bob.sells(1).at(99);

        alice.hears("filled #1: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    void aTimelineIsDatedByTheClocksUnlessTheyProveToHaveBeenAhead() {
        startHavingMissed(7, DAYS.toSeconds(8));
        ControlView control = exchange.core.control();
        TimelineView timeline = control.timelines().get(0);
        assertThat(control.startedByTheClocksNanos(timeline)).isEqualTo(send.nowNanos() + DAYS.toNanos(8));

        send.advance(DAYS.toNanos(7));
        send.tick();
        assertThat(control.startedByTheClocksNanos(timeline)).isEqualTo(send.nowNanos());
    }

    @Test
    void anOrderOfAnEarlierLoginIsNotToldThatItsDeadlineHasPassed() {
        send.login(alice.session());
        send.startTimeline(7, TimelineCause.ColdStart);

        alice.buys(1)
                .with(order -> order.deadline(send.nowNanos() + SECONDS.toNanos(5)))
                .at(99);

        alice.isRefused(RejectReason.VenueRestarted);
    }

    /** Returns the order's expiry. */
    private long bidsFor(int seconds) {
        long expiresAt = send.nowNanos() + SECONDS.toNanos(seconds);
        alice.buys(5).extended(order -> order.expiresAt(expiresAt)).at(99);
        return expiresAt;
    }

    private void startHavingMissed(long timelineId, long seconds) {
        send.write(new TimelineStartedEncoder()::wrapAndApplyHeader)
                .timelineId(timelineId)
                .cause(TimelineCause.ColdStart)
                .unmeasured(Flag.Yes)
                .missedNanos(SECONDS.toNanos(seconds));
        send.service(0);
    }

    @Test
    void aSecondLossDoesNotHideTheFirstFromAClientThatNamesNoTimeline() {
        long first = tradeAndLose(7);
        long second = tradeAndLose(8);

        assertThat(lostAfter(first + 1)).isEmpty();
        for (long next = first + 2; next <= second + 2; next++) {
            assertThat(lostAfter(next)).as("asking for %d", next).hasValue(first);
        }
    }

    @Test
    void oneThatGoesOnWithABlankNameFromTheSecondLossIsNotTakenToHaveLostMore() {
        tradeAndLose(7);
        long second = tradeAndLose(8);
        var history = exchange.core.control().responseHistory(alice.session());

        assertThat(history.cannotTell(TimelineName.NONE, second + 1, second)).isTrue();
        assertThat(history.cannotTell(TimelineName.NONE, second + 2, second)).isFalse();
    }

    @Test
    void aClientThatKeepsItsOldNameGoesOnFromWhereTheSecondLossHasLeftIt() {
        tradeAndLose(7);
        long second = tradeAndLose(8);
        var history = exchange.core.control().responseHistory(alice.session());

        assertThat(history.lostAfter(TimelineName.of(7), second + 5)).hasValue(second);
        assertThat(history.lostAfter(TimelineName.of(7), second + 1)).isEmpty();
    }

    @Test
    void oneWhoseOnlyLoginOfATimelineIsLostHearsWhatStandsAndADormantOneHearsNothing() {
        send.startTimeline(6, TimelineCause.ColdStart);
        long last = tradeAndLose(7);
        for (int timeline = 8; timeline < 16; timeline++) {
            send.startTimeline(timeline, TimelineCause.Restored);
            var history = exchange.core.control().responseHistory(alice.session());

            assertThat(history.lostAfter(TimelineName.of(timeline - 1), last + 5))
                    .hasValue(last);
            assertThat(history.lostAfter(TimelineName.of(6), last + 1)).isEmpty();
        }
    }

    /** Returns the last response that stands. */
    private long tradeAndLose(long timelineId) {
        send.login(alice.session());
        alice.buys(1).at(99);
        send.startTimeline(timelineId, TimelineCause.Restored);
        return exchange.core.lastNumber(Channel.RESPONSE, alice.session());
    }

    private OptionalLong lostAfter(long firstResponse) {
        return exchange.core.control().responseHistory(alice.session()).lostAfter(TimelineName.NONE, firstResponse);
    }
}
