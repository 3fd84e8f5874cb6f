package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StopsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 10_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);
    private final Trader carol = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceBuysTenFromBob() {
        bob.sells(10).at(100);
        alice.buys(10).at(100);
    }

    @Test
    void aStopLossWaitsUnseenAndClosesInTheRecordThatMovesTheMark() {
        alice.sells(10).reduceOnly().stop(98).atMarket();
        exchange.expectFeed(PERPETUAL);
        alice.has(DOLLARS, 10_000, 0);
        bob.buys(10).at(97);
        send.index(PERPETUAL, 99);
        alice.hears();

        send.index(PERPETUAL, 98);

        alice.hears("triggered #2: 10 at 79, refusal 0", "filled #2: 10 at 97 as Taker, 0 open, fee 0");
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void theTriggerThatThePricePassedFirstGoesFirstAndThenTheOlderOrder() {
        carol.sells(1).stop(97).at(105);
        carol.sells(2).stop(99).at(105);
        carol.buys(3).takeProfit(97).at(90);
        carol.sells(4).stop(96).at(105);

        send.index(PERPETUAL, 97);

        carol.hears(
                "triggered #2: 2 at 105, refusal 0",
                "triggered #1: 1 at 105, refusal 0",
                "triggered #3: 3 at 90, refusal 0");
        exchange.expectAsks(PERPETUAL, level(3, 105));
    }

    @Test
    void aStopsOwnTradesSetOffTheNext() {
        bob.buys(1).at(99);
        bob.buys(1).at(98);
        bob.buys(1).at(97);
        carol.sells(1).stop(98).byLastTrade().atMarket();
        carol.sells(1).stop(99).byLastTrade().atMarket();

        alice.sells(1).at(99);

        carol.hears(
                "triggered #2: 1 at 80, refusal 0", "filled #2: 1 at 98 as Taker, 0 open, fee 0",
                "triggered #1: 1 at 80, refusal 0", "filled #1: 1 at 97 as Taker, 0 open, fee 0");
    }

    @Test
    void aPriceThatASweepOnlyTouchesCounts() {
        bob.buys(1).at(102);
        bob.buys(1).at(99);
        carol.buys(1).stop(102).byLastTrade().at(90);

        alice.sells(2).at(99);

        carol.hears("triggered #1: 1 at 90, refusal 0");
    }

    @Test
    void marginIsCheckedAtTheRelease() {
        alice.buys(5_000).stop(101).at(101);

        send.index(PERPETUAL, 101);

        alice.hears(
                "triggered #2: 5000 at 101, refusal " + RejectReason.InsufficientMargin.value(),
                "cancelled #2: 5000 TriggerRefused");
        alice.has(DOLLARS, 10_000, 0);
    }

    @Test
    void aReduceOnlyStopClosesWhatIsLeftAndNoOrderToTakeProfitBlocksIt() {
        alice.sells(10).reduceOnly().stop(98).at(98);
        bob.buys(4).at(100);
        alice.sells(4).at(100);
        alice.sells(6).reduceOnly().at(110);

        send.index(PERPETUAL, 98);
        alice.hears("cancelled #4: 6 ReduceOnly", "triggered #2: 6 at 98, refusal 0");

        alice.sells(1).at(110);
        alice.isRefused(RejectReason.WouldNotReduce, 0, 1);

        bob.buys(1).at(97);
        alice.sells(1).at(97);
        alice.hears(
                "accepted #6: Sell 1 at 97",
                "replaced #2: 5 open at 98, kept place Yes",
                "filled #6: 1 at 97 as Taker, 0 open, fee 0");
    }

    @Test
    void aStopIsRefusedIfItCouldNotWait() {
        alice.sells(1).stop(100).atMarket();
        alice.isRefused(RejectReason.WouldTrigger);
        alice.sells(1).stop(0).atMarket();
        alice.isRefused(RejectReason.InvalidTriggerPrice);
        alice.sells(1).with(TimeInForce.FillOrKill).stop(90).at(90);
        alice.isRefused(RejectReason.InvalidField);
        for (int placed = 0; placed <= 200; placed++) {
            alice.sells(1).stop(50).at(50);
        }
        alice.isRefused(RejectReason.TooManyStops);
        assertThat(exchange.core.openOrders()).isEqualTo(200);
    }

    @Test
    void aTriggerCanBeMovedUntilItIsReached() {
        long stop = alice.sells(10).stop(90).at(99);
        moveTrigger(stop, 99);
        alice.hears("stop replaced #2: 7 at 105, trigger 99");

        send.index(PERPETUAL, 99);
        exchange.expectAsks(PERPETUAL, level(7, 105));

        moveTrigger(stop, 95);
        alice.isRefused(RejectReason.OrderTriggered);
    }

    @Test
    void aReleaseFreesWhatItsPartnerHeld() {
        Trader seller = carol.on(SPOT);
        seller.sells(1_000).stop(95).pairedWith(1).at(95);
        seller.isRefused(RejectReason.UnknownOrder);
        long profit = seller.sells(1_000).at(110);
        seller.sells(1_000).stop(95).pairedWith(profit).at(95);

        send.index(SPOT, 95);

        seller.hears("cancelled #2: 1000 PairedOrder", "triggered #3: 1000 at 95, refusal 0");
        seller.has(COINS, 1_000, 1_000);
    }

    @Test
    void aFillOrItsOwnersCancelEndsBothOfAPair() {
        long loss = alice.sells(10).stop(95).at(95);
        alice.sells(10).pairedWith(loss).at(101);
        alice.cancels(loss);
        alice.hears("cancelled #2: 10 Requested", "cancelled #3: 10 PairedOrder");

        bob.buys(10).at(101);
        loss = alice.sells(10).stop(95).at(95);
        alice.sells(10).pairedWith(loss).at(101);
        assertThat(alice.size()).isZero();
        assertThat(exchange.core.openOrders()).isZero();
    }

    @Test
    void aStopLossOutlivesAPartnerThatTheVenueCancels() {
        long profit = alice.sells(10).reduceOnly().at(110);
        alice.sells(10).stop(95).pairedWith(profit).at(95);
        alice.sells(10).at(111);
        alice.hears("accepted #4: Sell 10 at 111", "cancelled #2: 10 ReduceOnly");

        send.index(PERPETUAL, 95);

        alice.hears("triggered #3: 10 at 95, refusal 0");
    }

    @Test
    void aMassCancelTakesBothOfAPair() {
        long profit = alice.sells(10).at(110);
        alice.sells(10).stop(95).pairedWith(profit).atMarket();

        send.massCancel(alice.session(), 0);

        alice.hears("cancelled #2: 10 MassCancel", "cancelled #3: 10 MassCancel", "mass cancelled 2");
    }

    @Test
    void aHaltedBooksStopsAreJudgedWhenItOpens() {
        alice.sells(1).stop(95).at(105);
        alice.sells(2).stop(98).at(105);
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        send.index(PERPETUAL, 94);
        send.index(PERPETUAL, 98);
        alice.hears();

        send.setStatus(PERPETUAL, InstrumentStatus.Open);
        alice.hears("triggered #3: 2 at 105, refusal 0");

        send.setStatus(PERPETUAL, InstrumentStatus.Delisted);
        send.tick();
        alice.hears("cancelled #2: 1 Delisted", "cancelled #3: 2 Delisted");
    }

    @Test
    void aPlainOrderToTakeProfitMakesWayForAStopLimit() {
        alice.sells(10).at(110);
        alice.buys(1).at(90);
        alice.sells(10).reduceOnly().stop(98).at(97);
        bob.buys(10).at(97);

        send.index(PERPETUAL, 98);

        alice.hears(
                "cancelled #2: 10 ReduceOnly",
                "triggered #4: 10 at 97, refusal 0",
                "filled #4: 10 at 97 as Taker, 0 open, fee 0");
        exchange.expectBids(PERPETUAL, level(1, 90));
    }

    @Test
    void aStopLossThatIsNotReduceOnlyStaysIfItFits() throws IOException {
        alice.sells(1).at(110);
        alice.sells(5).stop(99).at(99);
        alice.sells(5).reduceOnly().stop(98).at(98);
        send.index(PERPETUAL, 99);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 99));
    }

    @Test
    void itAlsoOutlastsAReduceOnlyOrderToTakeProfit() {
        alice.sells(1).reduceOnly().at(110);
        alice.sells(5).stop(99).at(99);
        alice.sells(5).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 99));
    }

    @Test
    void butItCannotBlockOneThatIsReduceOnly() {
        alice.sells(5).stop(99).at(99);
        alice.sells(10).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(10, 98));
    }

    @Test
    void makingWayForOneStopLossSparesAnother() {
        alice.sells(4).at(110);
        alice.sells(3).reduceOnly().stop(99).at(99);
        alice.sells(7).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(7, 98), level(3, 99));
    }

    @Test
    void aPlainOrderMakesWayForTwoStopLossesThatFitOnlyWithoutIt() {
        alice.sells(5).at(110);
        alice.sells(5).reduceOnly().stop(99).at(99);
        alice.sells(5).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 99));
    }

    @Test
    void itAlsoDoesIfTheSecondIsAtMarket() {
        alice.sells(5).at(110);
        alice.sells(5).reduceOnly().stop(99).at(99);
        alice.sells(5).reduceOnly().stop(98).atMarket();
        bob.buys(5).at(97);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);

        assertThat(alice.size()).isEqualTo(5);
        exchange.expectAsks(PERPETUAL, level(5, 99));
    }

    @Test
    void itMakesWayForAStopAtMarketOnlyIfThatWouldBeRefused() {
        Trader lean = exchange.trader(PERPETUAL, 200);
        bob.sells(10).at(100);
        lean.buys(10).at(100);
        for (Trader each : List.of(alice, lean)) {
            exchange.session(each.account(), PERPETUAL, session -> {}).sells(10).at(110);
            each.sells(10).reduceOnly().stop(98).atMarket();
        }
        bob.buys(20).at(97);

        send.index(PERPETUAL, 98);

        assertThat(List.of(alice.size(), lean.size())).containsOnly(0L);
        exchange.expectAsks(PERPETUAL, level(10, 110));
    }

    @Test
    void aStopLimitClosesWhatIsLeftEvenBelowTheMinimum() {
        send.amend(exchange.core.instrument(PERPETUAL), terms -> terms.minNotional(500));
        alice.sells(10).reduceOnly().stop(98).at(97);
        bob.buys(10).at(97);
        alice.sells(9).at(97);

        send.index(PERPETUAL, 98);

        alice.hears("triggered #2: 1 at 97, refusal 0", "filled #2: 1 at 97 as Taker, 0 open, fee 0");
    }

    @Test
    void aStopThatIsRefusedDisplacesNothing() throws IOException {
        alice.sells(4).at(110);
        alice.sells(6).reduceOnly().at(111);
        alice.sells(10).reduceOnly().takeProfit(102).at(50);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 102);

        alice.hears(
                "triggered #4: 10 at 50, refusal " + RejectReason.OutsidePriceBand.value(),
                "cancelled #4: 10 TriggerRefused");
        bob.buys(10).at(111);
        assertThat(alice.size()).isZero();
    }

    @Test
    void aCancelJustBeforeARefusalIsForTheStopBeforeIt() {
        alice.sells(10).reduceOnly().at(110);
        alice.sells(10).takeProfit(101).at(105);
        alice.sells(10).reduceOnly().takeProfit(102).at(50);

        send.index(PERPETUAL, 102);

        alice.hears(
                "triggered #3: 10 at 105, refusal 0",
                "cancelled #2: 10 ReduceOnly",
                "triggered #4: 10 at 50, refusal " + RejectReason.OutsidePriceBand.value(),
                "cancelled #4: 10 TriggerRefused");
    }

    @Test
    @ExpectedToFail(value = "X35: colluders trade as strangers do", withExceptions = AssertionError.class)
    void aWashTradeSetsOffNoStop() {
        alice.sells(10).reduceOnly().stop(98).byLastTrade().atMarket();

        bob.buys(1).at(98);
        carol.sells(1).at(98);

        alice.hears();
    }

    @Test
    void inVersionFiveAnOrderToTakeProfitDoesNotWidenAStopLossesLimit() {
        Exchange earlier = Exchange.foundedOn(5);
        Trader holder = earlier.trader(PERPETUAL, 10_000);
        Trader maker = earlier.trader(PERPETUAL, 1_000_000);
        maker.sells(10).at(100);
        holder.buys(10).at(100);
        holder.sells(1).at(110);
        holder.sells(10).reduceOnly().stop(99).atMarket();
        maker.buys(10).at(90);

        earlier.send.index(PERPETUAL, 99);

        earlier.expectBids(PERPETUAL, level(10, 90));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void reduceOnlyOrdersGoFurthestFirstAndOnlyAsFarAsNeeded(long plain) {
        alice.sells(plain).at(111);
        alice.sells(5 - plain).reduceOnly().at(110);
        alice.sells(5).reduceOnly().stop(99).at(99);
        alice.sells(5).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 98);
        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 99));

        bob.buys(1).at(97);
        alice.sells(1).at(97);
        exchange.expectAsks(PERPETUAL, level(5, 98), level(4, 99));
    }

    @Test
    void aNearerOrderGoesBeforeAnotherStopLoss() throws IOException {
        alice.sells(5).reduceOnly().stop(99).at(101);
        alice.sells(5).reduceOnly().stop(98).at(98);
        alice.sells(2).reduceOnly().stop(97).at(97);
        send.index(PERPETUAL, 99);
        alice.sells(1).reduceOnly().at(100);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 98);
        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 101));

        send.index(PERPETUAL, 97);
        exchange.expectAsks(PERPETUAL, level(2, 97), level(5, 98), level(3, 101));
    }

    @Test
    void soDoesATakeProfitThatHasBeenReleased() throws IOException {
        alice.sells(5).reduceOnly().stop(99).at(102);
        alice.sells(5).reduceOnly().stop(98).at(98);
        send.index(PERPETUAL, 99);
        alice.sells(1).reduceOnly().takeProfit(100).at(101);
        send.index(PERPETUAL, 100);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(5, 98), level(5, 102));
    }

    @Test
    void aNewOrderAlsoTrimsAStopLossLast() {
        alice.sells(9).reduceOnly().stop(99).at(102);
        send.index(PERPETUAL, 99);
        alice.sells(1).reduceOnly().at(101);

        alice.sells(1).at(105);

        exchange.expectAsks(PERPETUAL, level(9, 102), level(1, 105));
    }

    @Test
    void aStopThatIsRefusedLeavesItsPartner() {
        long profit = alice.sells(10).reduceOnly().at(110);
        alice.sells(10).reduceOnly().takeProfit(102).pairedWith(profit).at(50);

        send.index(PERPETUAL, 102);

        alice.hears(
                "triggered #3: 10 at 50, refusal " + RejectReason.OutsidePriceBand.value(),
                "cancelled #3: 10 TriggerRefused");
        bob.buys(10).at(110);
        assertThat(alice.size()).isZero();
    }

    @Test
    void thatPartnerHoldsItsFundsAgainAndCanBePairedAnew() throws IOException {
        Trader seller = carol.on(SPOT);
        long profit = seller.sells(1_000).at(110);
        seller.sells(1_000).stop(95).pairedWith(profit).at(50);
        send.index(SPOT, 95);
        seller.has(COINS, 1_000, 1_000);
        exchange.goOnBesideACopy();

        seller.sells(1_000).stop(94).pairedWith(profit).at(94);
        send.index(SPOT, 94);

        seller.hears("cancelled #1: 1000 PairedOrder", "triggered #3: 1000 at 94, refusal 0");
    }

    @Test
    void aPartnerThatWaitsHasItsOwnTurnAfterTheRefusal() {
        long first = alice.sells(10).reduceOnly().takeProfit(101).at(50);
        alice.sells(10).reduceOnly().takeProfit(102).pairedWith(first).at(98);

        send.index(PERPETUAL, 102);

        exchange.expectAsks(PERPETUAL, level(10, 98));
    }

    @Test
    void aPartnerIsNotDisplacedASecondTime() {
        long profit = alice.sells(4).reduceOnly().at(112);
        alice.sells(3).reduceOnly().at(111);
        alice.sells(3).at(110);
        alice.sells(10).reduceOnly().stop(98).pairedWith(profit).at(98);

        send.index(PERPETUAL, 98);

        alice.hears(
                "cancelled #2: 4 PairedOrder",
                "cancelled #3: 3 ReduceOnly",
                "cancelled #4: 3 ReduceOnly",
                "triggered #5: 10 at 98, refusal 0");
    }

    private void moveTrigger(long orderRef, long trigger) {
        send.write(new ReplaceStopEncoder()::wrapAndApplyHeader)
                .orderRef(orderRef)
                .price(105)
                .quantity(7)
                .triggerPrice(trigger);
        send.request(alice.session());
    }
}
