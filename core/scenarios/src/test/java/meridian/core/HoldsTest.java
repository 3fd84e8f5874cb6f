package meridian.core;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ConfirmAccessEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.TimelineCause;
import meridian.protocol.sbe.TimelineStartedEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nothing trades while a new timeline leaves it in doubt which orders are good, or who may place them. */
class HoldsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);

    @ParameterizedTest
    @EnumSource(names = {"Restored", "RecordsGivenUp"})
    void afterALossOrdersCanOnlyBeCancelled(TimelineCause cause) {
        alice.buys(5).at(99);
        send.startTimeline(7, cause);

        bob.sells(1).at(99);
        bob.isRefused(RejectReason.InstrumentNotOpen);
        alice.cancels(1);
        alice.hears("cancelled #1: 5 Requested");
    }

    /** The revocation was among the lost records, so this core has never seen it. */
    @Test
    @ExpectedToFail("UL46: the key has the state of one that was never revoked, which must be able to cancel")
    void butNotByAKeyThatWasRevokedInTheLostRecords() {
        Trader key = exchange.session(alice.account(), SPOT, session -> session.keyNonce(1));
        key.buys(5).at(99);
        send.startTimeline(7, TimelineCause.Restored);

        key.cancels(1);

        assertThat(alice.openOrders()).isOne();
    }

    @Test
    void beforeVersionSevenAPromotionLeavesAccessAlone() {
        Exchange old = Exchange.foundedOn(6);

        old.send.startTimeline(7, TimelineCause.Promoted);

        old.send.setStatus(SPOT, InstrumentStatus.Open);

        assertThat(old.core.instrument(SPOT).status()).isEqualTo(InstrumentStatus.Open);
    }

    @ParameterizedTest
    @EnumSource(names = {"Restored", "RecordsGivenUp", "Promoted"})
    void nothingOpensABookOrPaysOutUntilAccessIsConfirmedThroughAnyRestart(TimelineCause cause) throws IOException {
        send.startTimeline(7, cause);
        send.startTimeline(8, TimelineCause.ColdStart);
        exchange.goOnBesideACopy();

        send.setStatus(SPOT, InstrumentStatus.Open);
        exchange.expectOperator("rejected: AccessUnconfirmed 0");
        auctionOff(SPOT);
        exchange.expectOperator("rejected: AccessUnconfirmed 0");
        send.withdraw(alice.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: AccessUnconfirmed 0");

        confirmAccess();
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.CancelOnly);
        send.setStatus(SPOT, InstrumentStatus.Open);
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void oneWildClockEndsNoOrderAndNoTimer() throws IOException {
        bidsFor(HOURS.toNanos(8));
        Maker.of(alice).cancelsAfter(20_000);
        startInDoubt(7);
        send.send(RecordKind.TICK, 0, 1);
        exchange.goOnBesideACopy();

        bob.sells(1).at(99);
        bob.isRefused(RejectReason.InstrumentNotOpen);
        send.setStatus(SPOT, InstrumentStatus.Open);
        exchange.expectOperator("rejected: ClocksInDoubt 0");

        send.tick();
        bob.sells(1).at(99);
        alice.hears("filled #1: 1 at 99 as Maker, 4 open, fee 0");
    }

    @Test
    void anOrderThatDidExpireInTheOutageNeverTrades() {
        bidsFor(HOURS.toNanos(8));
        startInDoubt(7);

        send.advance(HOURS.toNanos(9));
        send.tick();

        alice.hears("cancelled #1: 5 Expired");
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
    }

    @Test
    void theClocksOpenOnlyWhatTheyClosed() {
        startInDoubt(7);
        startInDoubt(8);
        send.setStatus(PERPETUAL, InstrumentStatus.CancelOnly);

        send.tick();

        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
        assertThat(status(PERPETUAL)).isEqualTo(InstrumentStatus.CancelOnly);
    }

    @ParameterizedTest
    @EnumSource(names = {"Restored", "RecordsGivenUp", "Promoted"})
    void norWhatALossWouldHaveClosedMeanwhile(TimelineCause cause) {
        startInDoubt(7);
        send.startTimeline(8, cause);

        send.tick();

        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.CancelOnly);
    }

    @Test
    void anAuctionWaitsForTheClocks() {
        auctionOff(SPOT);
        startInDoubt(7);

        for (int tick = 0; tick < 10; tick++) {
            send.advance(SECONDS.toNanos(1) / 2);
            send.send(RecordKind.TICK, 0, 1);
        }
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Auction);

        for (int tick = 0; tick < 15; tick++) {
            send.advance(SECONDS.toNanos(1) / 2);
            send.tick();
        }
        assertThat(status(SPOT)).isEqualTo(InstrumentStatus.Open);
    }

    private void bidsFor(long nanos) {
        long expiresAt = send.nowNanos() + nanos;
        alice.buys(5).extended(order -> order.expiresAt(expiresAt)).at(99);
    }

    private void startInDoubt(long timelineId) {
        send.write(new TimelineStartedEncoder()::wrapAndApplyHeader)
                .timelineId(timelineId)
                .cause(TimelineCause.ColdStart)
                .unmeasured(Flag.Yes)
                .missedNanos(HOURS.toNanos(9));
        send.service(0);
    }

    private void auctionOff(int book) {
        send.write(new StartAuctionEncoder()::wrapAndApplyHeader).millis(1_000).books(0, (short) (1 << book));
        send.request(Sender.OPERATOR);
    }

    private void confirmAccess() {
        send.write(new ConfirmAccessEncoder()::wrapAndApplyHeader);
        send.request(Sender.OPERATOR);
    }

    private InstrumentStatus status(int book) {
        return exchange.core.instrument(book).status();
    }
}
