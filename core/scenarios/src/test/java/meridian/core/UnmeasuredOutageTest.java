package meridian.core;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.ControlView;
import meridian.core.view.TimelineView;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import org.junit.jupiter.api.Test;

/** Under cluster version 5, the books stay open after an outage that no majority of clocks has measured. {@link HoldsTest} has version 6. */
class UnmeasuredOutageTest {
    private final Exchange exchange = Exchange.foundedOn(5);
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
}
