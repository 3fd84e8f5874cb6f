package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.MarginView;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PerpetualTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 1_100);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceBuysAHundredFromBob() {
        bob.sells(100).at(100);
        alice.buys(100).at(100);
    }

    @Test
    void reduceOnlyOrdersMakeWayForAnOrderThatWouldLeaveThemTooLarge() {
        alice.sells(101).reduceOnly().at(110);
        alice.isRefused(RejectReason.WouldNotReduce);
        alice.sells(100).reduceOnly().at(110);
        bob.buys(1).at(100);

        alice.sells(1).at(100);

        alice.hears(
                "accepted #4: Sell 1 at 100",
                "replaced #3: 99 open at 110, kept place Yes",
                "filled #4: 1 at 100 as Taker, 0 open, fee 0");
    }

    @Test
    void aRestingReduceOnlyOrderLeavesRoomForThePlainOnes() {
        alice.sells(60).at(110);

        alice.sells(41).reduceOnly().at(111);
        alice.isRefused(RejectReason.WouldNotReduce);

        alice.sells(40).reduceOnly().at(111);
        bob.buys(200).at(111);
        assertThat(alice.size()).isZero();
    }

    @Test
    void aTraderOnTheEdgeOfMaintenanceCanStillCloseAtMarket() {
        bob.buys(100).at(92);
        send.index(PERPETUAL, 94);
        assertThat(alice.margin()).isEqualTo(new MarginView(500, 940, 470, -440, 9_400));

        alice.sells(100).at(88);
        alice.isRefused(RejectReason.InsufficientMargin);

        alice.sells(100).atMarket();
        alice.hears("accepted #3: Sell 100 at 89", "filled #3: 100 at 92 as Taker, 0 open, fee 0");
    }

    @Test
    void anOrderLapsesOnceTheMarkHasMovedFurtherThanItsMarginCovers() {
        Trader carol = exchange.trader(PERPETUAL, 1_000_000);
        bob.buys(1).at(100);
        bob.buys(1).at(99);
        send.index(PERPETUAL, 97);
        bob.hears("cancelled #2: 1 MarkMoved");

        bob.buys(1).at(99);
        send.index(PERPETUAL, 96);
        bob.hears("cancelled #3: 1 MarkMoved");

        // One that the index price does not reach goes when it is met.
        carol.buys(10).at(100);
        send.index(PERPETUAL, 96);
        send.index(PERPETUAL, 94);
        bob.hears();
        carol.cancels(1);

        carol.sells(2).at(90);
        bob.hears("cancelled #4: 1 MarkMoved");
    }

    @Test
    void aFirmSessionPaysForItsOrdersToStand() {
        Trader firm = exchange.session(bob.account(), PERPETUAL, session -> session.firmBps((short) 1_000));
        firm.buys(5).at(100);
        firm.has(DOLLARS, 1_000_000, 50);
        send.index(PERPETUAL, 89);

        exchange.trader(PERPETUAL, 1_000).sells(1).at(89);
        firm.hears("filled #1: 1 at 100 as Maker, 4 open, fee 0");

        send.index(PERPETUAL, 87);
        firm.hears("cancelled #1: 4 MarkMoved");
    }

    @Test
    void exactlyHalfOfMaintenanceLeavesNoRoomForTheRoundingOfFunding() {
        send.deposit(alice.account(), DOLLARS, 120);
        send.index(PERPETUAL, 90);
        send.deposit(alice.account(), DOLLARS, 5);
        assertThat(2 * alice.margin().equity()).isEqualTo(alice.margin().maintenance());

        alice.isLiquidated(bob);

        assertThat(alice.size()).isLessThan(100);
    }

    @Test
    void marginRisesWithSizeAndOnlyATakerIsHeldToTheOpenInterest() {
        Exchange small =
                new Exchange(2, terms -> terms.tierQuantity(10).maxQuantity(30).maxOpenInterest(30));
        Trader seller = small.trader(PERPETUAL, 1_000);
        Trader buyer = small.trader(PERPETUAL, 1_000);
        Trader late = small.trader(PERPETUAL, 1_000);
        seller.sells(10).at(100);
        assertThat(seller.margin().initial()).isEqualTo(100);
        seller.sells(20).at(100);
        assertThat(seller.margin().initial()).isEqualTo(600);
        buyer.buys(30).at(100);

        late.sells(1).at(101);
        late.hears("accepted #1: Sell 1 at 101");
        small.trader(PERPETUAL, 1_000).buys(1).at(101);
        assertThat(late.size()).isZero();

        seller.buys(1).at(101);
        assertThat(late.size()).isEqualTo(-1);
        assertThat(small.core.instrument(PERPETUAL).openInterest()).isEqualTo(30);
    }

    @Test
    void aStaleIndexLeavesOnlyTheWayOut() {
        send.advance(10_000_000_001L);

        alice.buys(1).at(100);
        alice.isRefused(RejectReason.StaleIndex);
        alice.sells(1).reduceOnly().at(100);
        alice.hears("accepted #3: Sell 1 at 100");
    }

    @Test
    void theMarginShortcutFollowsTheMark() {
        send.index(PERPETUAL, 99);
        send.withdraw(alice.account(), DOLLARS, 11);
        exchange.expectOperator("rejected: InsufficientFunds 0");

        send.index(PERPETUAL, 98);
        alice.buys(1).at(98);
        alice.isRefused(RejectReason.InsufficientMargin);
    }

    @Test
    void aProposalMadeTwiceActsOnce() {
        bob.buys(1).at(93);
        send.index(PERPETUAL, 93);
        send.liquidate(alice.account(), PERPETUAL, 0);
        bob.buys(1).at(93);

        send.liquidate(alice.account(), PERPETUAL, 0);

        exchange.expectSilence();
        assertThat(exchange.core.belowMaintenance(alice.account())).isTrue();
        assertThat(alice.position().size()).isEqualTo(99);
    }

    @Test
    void delistingCancelsAtOneTickAndSettlesAtTheNext() {
        bob.buys(5).at(90);
        send.index(PERPETUAL, 104);
        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);

        send.tick();
        bob.hears("cancelled #2: 5 Delisted");
        send.tick();
        alice.hears("filled #0: 100 at 104 as Settlement, 0 open, fee 0");
        alice.has(DOLLARS, 1_500, 0);
        assertThat(bob.position()).isNull();
    }

    @Test
    @ExpectedToFail(value = "Z9: a halt forbids every trade", withExceptions = AssertionError.class)
    void aPositionCanBeClosedDuringAHalt() {
        bob.buys(100).at(100);
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);

        alice.sells(100).reduceOnly().atMarket();

        assertThat(alice.size()).isZero();
    }

    @Test
    void anOrderToTakeProfitMakesWayForACloseThatWouldBeRejected() {
        bob.buys(100).at(95);
        alice.sells(10).at(110);
        send.index(PERPETUAL, 96);

        alice.sells(100).reduceOnly().with(TimeInForce.FillOrKill).at(96);
        alice.isRefused(RejectReason.WouldNotFill);
        exchange.expectAsks(PERPETUAL, Exchange.level(10, 110));

        alice.sells(100).reduceOnly().atMarket();
        assertThat(alice.size()).isZero();
        exchange.expectAsks(PERPETUAL);
    }
}
