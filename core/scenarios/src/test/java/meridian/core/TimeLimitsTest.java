package meridian.core;

import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Maker;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.PrepareRollbackEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class TimeLimitsTest {
    private static final long SECOND = 1_000_000_000;

    private final Exchange exchange = Exchange.foundedOn(3);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);

    TimeLimitsTest() {
        send.write(new NodeAliveEncoder()::wrapAndApplyHeader).newestVersion(4);
        send.service(Sender.NODE);
        setVersion(4);
    }

    @Test
    void aTimerThatIsNotRenewedCancelsAllTheSessionsOrders() throws IOException {
        alice.sells(1).at(101);
        Maker.of(alice).cancelsAfter(1_000);
        send.advance(SECOND * 9 / 10);
        Maker.of(alice).cancelsAfter(1_000);
        Maker.of(alice).quotes("2@99", "");
        alice.buys(3).stop(105).atMarket();
        exchange.goOnBesideACopy();

        tickAfter(SECOND * 9 / 10);
        alice.hears();
        tickAfter(SECOND / 5);
        alice.hears(
                "cancelled #1: 1 TimerExpired",
                "cancelled #100000000000004: 2 TimerExpired",
                "cancelled #5: 3 TimerExpired");

        alice.sells(1).at(101);
        tickAfter(2 * SECOND);
        exchange.expectAsks(SPOT, level(1, 101));
    }

    @Test
    void theFirstOrderAfterAnOutageCannotPickOffWhatHasRunOutInIt() {
        Trader carol = exchange.trader(SPOT, 1);
        alice.sells(1).at(101);
        Maker.of(alice).cancelsAfter(500);
        expiring(carol.sells(1), SECOND).at(101);
        send.advance(2 * SECOND);

        bob.buys(1).with(TimeInForce.FillOrKill).at(101);
        bob.isRefused(RejectReason.WouldNotFill);
        bob.buys(1).at(101);

        alice.hears("cancelled #1: 1 TimerExpired");
        carol.hears("cancelled #1: 1 Expired");
        exchange.expectBids(SPOT, level(1, 101));
    }

    @Test
    void aLateRenewalRevivesNothingAndASessionCanClearItsOwnWay() {
        alice.sells(1).at(101);
        Maker.of(alice).cancelsAfter(500);
        send.advance(SECOND);

        Maker.of(alice).cancelsAfter(500);
        alice.isRefused(RejectReason.CancelUnfinished);
        alice.cancels(1);
        alice.sells(2).at(102);
        send.tick();

        exchange.expectAsks(SPOT, level(2, 102));
    }

    @Test
    void aSessionWhoseTimerHasRunOutReachesItsOwnOrdersAndNotTheLastSenders() {
        alice.sells(1).at(101);
        Maker.of(alice).cancelsAfter(500);
        send.advance(SECOND);
        long bobs = bob.sells(2).at(102);

        send.write(new CancelAccountOrderEncoder()::wrapAndApplyHeader)
                .sessionId(bob.session())
                .orderRef(bobs);
        send.request(alice.session());
        alice.isRefused(RejectReason.CancelUnfinished);
        alice.cancels(1);

        exchange.expectAsks(SPOT, level(2, 102));
    }

    @Test
    void ordersExpireInTheOrderOfTheirTimesEvenIfReplacedWaitingOrHalted() throws IOException {
        expiring(alice.sells(1), 3 * SECOND).at(101);
        expiring(alice.sells(2), SECOND).at(101);
        expiring(alice.buys(3).stop(105), 2 * SECOND).atMarket();
        expiring(alice.sells(4), 9 * SECOND).at(101);
        alice.replaces(2, 5, 102);
        exchange.goOnBesideACopy();
        send.advance(4 * SECOND);

        alice.replaces(2, 5, 100);
        alice.isRefused(RejectReason.UnknownOrder);
        send.setStatus(SPOT, InstrumentStatus.Halted);
        send.tick();

        alice.hears("cancelled #2: 5 Expired", "cancelled #3: 3 Expired", "cancelled #1: 1 Expired");
    }

    @Test
    void anExpiredStopIsNotReleased() {
        bob.sells(1).at(106);
        expiring(alice.buys(1).stop(102), SECOND).atMarket();
        send.advance(2 * SECOND);

        send.index(SPOT, 103);

        alice.hears("cancelled #1: 1 Expired");
    }

    @Test
    void anExpiryLiesAheadWithinNinetyDaysAndNeedsAnOrderThatLasts() {
        expiring(alice.sells(1), -1).at(101);
        alice.isRefused(RejectReason.InvalidExpiry);
        expiring(alice.sells(1), TimeUnit.DAYS.toNanos(91)).at(101);
        alice.isRefused(RejectReason.InvalidExpiry);
        expiring(alice.sells(1), SECOND).atMarket();
        alice.isRefused(RejectReason.InvalidField);
    }

    @Test
    void aRollbackWaitsForQuotesTimersAndExpiriesAndTellsTheirOwners() throws IOException {
        Maker.of(alice).quotes("1@99", "");
        setVersion(3);
        exchange.expectOperator("rejected: VersionInUse 0");
        expiring(alice.sells(2), 99 * SECOND).at(102);
        alice.sells(3).at(103);
        Maker.of(alice).protects(1_000, 5, 0);
        bob.sells(4).at(104);
        Maker.of(bob).cancelsAfter(60_000);

        send.write(new PrepareRollbackEncoder()::wrapAndApplyHeader);
        send.request(Sender.OPERATOR);
        Maker.of(alice).quotes("1@98", "");
        alice.isRefused(RejectReason.FeatureNotActive);
        send.tick();
        alice.hears("cancelled #2: 2 RulesChanged", "cancelled #100000000000001: 1 RulesChanged");
        bob.hears("cancelled #1: 4 RulesChanged");
        setVersion(3);

        exchange.expectOperator("done");
        exchange.expectAsks(SPOT, level(3, 103));
        assertThat(Cores.copy(exchange.core).stateHash()).isEqualTo(exchange.core.stateHash());
    }

    @Test
    void theOperatorCanSeeWhoWouldGoOnTradingWithoutASafeguard() {
        Maker.of(alice).protects(1_000, 5, 0);
        Maker.of(bob).cancelsAfter(5_000);
        assertThat(exchange.core.control().guardedAccounts()).containsExactly(alice.account(), bob.account());

        send.block(alice.account(), Flag.Yes);
        Maker.of(bob).cancelsAfter(0);

        assertThat(exchange.core.control().guardedAccounts()).isEmpty();
    }

    private Trader.Ticket expiring(Trader.Ticket order, long afterNanos) {
        return order.extended(terms -> terms.expiresAt(send.nowNanos() + afterNanos));
    }

    private void tickAfter(long nanos) {
        send.advance(nanos);
        send.tick();
    }

    private void setVersion(int version) {
        send.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(version);
        send.request(Sender.OPERATOR);
    }
}
