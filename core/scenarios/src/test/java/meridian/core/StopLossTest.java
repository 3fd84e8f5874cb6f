package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stop-loss closes all that it protects whenever the book has a price that its account can afford. Margins are 10% and 5%. */
class StopLossTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader maker = exchange.trader(PERPETUAL, 10_000_000);
    private final Trader stranger = exchange.trader(PERPETUAL, 10_000_000);

    @Test
    void lapsedBidsDoNotUseItUp() {
        Trader alice = longWith(10_000, 100);
        alice.sells(100).reduceOnly().stop(90).atMarket();
        IntStream.range(0, 1_600).forEach(each -> stranger.buys(1).at(99));
        maker.buys(100).at(89);

        send.index(PERPETUAL, 90);
        proceed();

        assertThat(alice.size()).isZero();
    }

    @Test
    void norDoesDustAndItIsReleasedOnlyOnce() throws IOException {
        Trader alice = longWith(1_000_000, 2_500);
        alice.sells(2_500).attachedTo(Attachment.Position).stop(99).atMarket();
        IntStream.range(0, 2_500).forEach(each -> maker.buys(1).at(98));

        send.index(PERPETUAL, 99);
        assertThat(alice.size()).isEqualTo(1_500);
        exchange.goOnBesideACopy();
        send.advance(TimeUnit.MILLISECONDS.toNanos(100));
        send.proceed();

        assertThat(exchange.heard(Channel.RESPONSE, alice.session()))
                .hasSize(1_000)
                .allMatch(each -> each.startsWith("filled"));
        proceed();
        assertThat(alice.size()).isZero();
        assertThat(alice.openOrders()).isZero();
    }

    @Test
    void oneThatIsUnfinishedWaitsOutAHaltAndIsCutToWhatIsLeft() {
        Trader alice = longWith(1_000_000, 1_500);
        alice.sells(1_500).reduceOnly().stop(99).atMarket();
        IntStream.range(0, 1_500).forEach(each -> maker.buys(1).at(98));
        send.index(PERPETUAL, 99);
        alice.sells(100).reduceOnly().atMarket();

        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        proceed();
        assertThat(alice.size()).isPositive();
        send.setStatus(PERPETUAL, InstrumentStatus.Open);
        proceed();

        assertThat(alice.size()).isZero();
        assertThat(alice.openOrders()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"CancelResting", "CancelIncoming"})
    void itsOwnersBidsDoNotEndIt(SelfTradeRule rule) {
        Trader alice = longWith(1_000_000, 100);
        alice.sells(100)
                .reduceOnly()
                .with(order -> order.selfTradeRule(rule))
                .stop(99)
                .atMarket();
        IntStream.range(0, 1_100).forEach(each -> alice.buys(1).at(99));
        maker.buys(100).at(98);

        send.index(PERPETUAL, 99);
        proceed();

        assertThat(alice.size()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"Cross", "Isolated"})
    void aLowLeverageDoesNotNarrowIt(MarginMode mode) {
        Trader alice = exchange.trader(PERPETUAL, 5_000);
        alice.chooses(mode, 200);
        alice.buysFrom(maker, 100, 100);
        alice.sells(100).reduceOnly().stop(98).atMarket();
        maker.buys(100).at(85);

        send.index(PERPETUAL, 98);

        assertThat(alice.size()).isZero();
    }

    @Test
    void aLimitThatItCannotHoldOrThatIsBeyondTheBandDoesNotGetItRefused() {
        Trader alice = longWith(1_000, 100);
        alice.sells(100).reduceOnly().stop(97).at(50);
        maker.buys(100).at(96);

        send.index(PERPETUAL, 97);

        alice.hears("triggered #2: 100 at 90, refusal 0", "filled #2: 100 at 96 as Taker, 0 open, fee 0");
    }

    @Test
    void aFarBidThatPutsTheAccountBelowMaintenanceDoesNotGetItRefused() {
        Trader alice = longWithAFarBid();
        maker.buys(50).at(87);

        send.index(PERPETUAL, 88);

        assertThat(alice.size()).isZero();
        assertThat(alice.openOrders()).as("the bid, which was not in the way").isEqualTo(1);
    }

    @Test
    void thatBidGoesIfItsMarginIsNeededToReachTheBook() {
        Trader alice = longWithAFarBid();
        maker.buys(50).at(81);

        send.index(PERPETUAL, 88);

        alice.hears(
                "cancelled #3: 50 ReduceOnly",
                "triggered #2: 50 at 80, refusal 0",
                "filled #2: 50 at 81 as Taker, 0 open, fee 0");
    }

    @Test
    void orToLetAStopLimitRest() {
        Trader alice = longWith(1_000, 50);
        alice.sells(50).reduceOnly().stop(89).at(88);
        alice.buys(50).at(60);

        send.index(PERPETUAL, 88);

        alice.hears("cancelled #3: 50 ReduceOnly", "triggered #2: 50 at 88, refusal 0");
        exchange.expectAsks(PERPETUAL, level(50, 88));
    }

    @Test
    void itStaysIfNoPriceCouldBeAffordedWithoutIt() {
        Trader alice = longWithAFarBid();
        maker.buys(50).at(75);

        send.index(PERPETUAL, 88);

        alice.hears("triggered #2: 50 at 84, refusal 0", "cancelled #2: 50 Unfilled");
    }

    @Test
    void aLiquidationThatOnlyCancelsLeavesItAndThenRests() {
        Trader alice = longWith(1_000, 50);
        alice.sells(50).reduceOnly().stop(70).atMarket();
        alice.buys(50).at(60);
        RiskReplicas risk = new RiskReplicas(exchange.core, send, 1);
        risk.run(100);

        send.index(PERPETUAL, 88);
        risk.run(1_000);
        assertThat(alice.openOrders()).isEqualTo(1);
        assertThat(alice.size()).isEqualTo(50);

        send.index(PERPETUAL, 84); // Below maintenance, with nobody to sell to.
        risk.run(2_000);
        assertThat(alice.openOrders()).isEqualTo(1);
        assertThat(exchange.core.account(alice.account()).liquidationCount()).isEqualTo(1);
    }

    @Test
    void oneForTheWholePositionClosesItAfterTheBooksLimitHasRisen() {
        send.setLimits(PERPETUAL, 0, 10, 0);
        Trader alice = longWith(10_000, 1);
        alice.sells(10).attachedTo(Attachment.Position).stop(95).atMarket();
        send.setLimits(PERPETUAL, 0, 100, 0);
        alice.buysFrom(maker, 29, 100);
        maker.buys(50).at(95);

        send.index(PERPETUAL, 95);

        alice.hears("triggered #2: 30 at 76, refusal 0", "filled #2: 30 at 95 as Taker, 0 open, fee 0");
    }

    @Test
    void anOrderCannotOutgrowItsStop() {
        Trader alice = exchange.trader(PERPETUAL, 10_000);
        long stop = alice.sells(1).attachedTo(Attachment.Order).stop(95).at(94);
        long bid = alice.buys(1).withStops(1).at(99);

        alice.replaces(bid, 5, 99);
        alice.isRefused(RejectReason.InvalidQuantity, 1, 5);

        alice.replaces(stop, 5, 94);
        alice.replaces(bid, 5, 99);
        exchange.expectBids(PERPETUAL, level(5, 99));
    }

    @Test
    void anOrderStopsBuyingWhenItsStopIsRefused() {
        Trader alice = exchange.trader(PERPETUAL, 10_000);
        alice.sells(100).attachedTo(Attachment.Order).takeProfit(102).at(50);
        alice.buys(100).withStops(1).at(99);
        maker.sells(10).at(99);

        send.index(PERPETUAL, 102);

        assertThat(alice.openOrders()).isZero();
    }

    @Test
    void orHasExpired() {
        Trader alice = exchange.trader(PERPETUAL, 10_000);
        long soon = send.nowNanos() + TimeUnit.SECONDS.toNanos(1);
        alice.sells(100)
                .attachedTo(Attachment.Order)
                .stop(95)
                .extended(terms -> terms.expiresAt(soon))
                .at(94);
        alice.buys(100).withStops(1).at(99);

        send.advance(TimeUnit.SECONDS.toNanos(2));
        send.tick();

        alice.hears("cancelled #1: 100 Expired", "cancelled #2: 100 PairedOrder");
    }

    @Test
    void aLargeAccountsLaterOrderDoesNotTakeFromOneThatRests() {
        Trader alice = longWith(100_000, 100);
        IntStream.range(0, 100).forEach(each -> alice.on(SPOT).buys(1).at(50));
        alice.sells(50).at(130);
        alice.sells(50).reduceOnly().stop(96).at(95);
        send.index(PERPETUAL, 94);

        alice.sells(50).at(120);

        exchange.expectAsks(PERPETUAL, level(50, 95), level(50, 120));
    }

    @Test
    void norDoesAnOrderThatMeetsNothing() {
        Trader alice = longWith(100_000, 100);
        alice.sells(100).reduceOnly().stop(96).at(95);
        send.index(PERPETUAL, 94);

        alice.sells(100).with(TimeInForce.ImmediateOrCancel).at(110);
        alice.sells(100).reduceOnly().atMarket();

        exchange.expectAsks(PERPETUAL, level(100, 95));
    }

    @Test
    void norDoesAQuote() {
        Trader alice = longWith(100_000, 100);
        alice.sells(50).at(130);
        alice.sells(50).reduceOnly().stop(96).at(95);
        send.index(PERPETUAL, 94);

        send.write(new MassQuoteEncoder()::wrapAndApplyHeader)
                .instrumentId((short) PERPETUAL)
                .asks((short) 1)
                .entries(0, 120)
                .entries(1, 50);
        send.request(alice.session());

        assertThat(exchange.heard(Channel.RESPONSE, alice.session()))
                .singleElement()
                .asString()
                .contains("WouldNotReduce");
        exchange.expectAsks(PERPETUAL, level(50, 95), level(50, 130));
    }

    private Trader longWith(long dollars, long quantity) {
        Trader trader = exchange.trader(PERPETUAL, dollars);
        trader.buysFrom(maker, quantity, 100);
        return trader;
    }

    /** At 88 it has 400, and needs 220 for the position and as much for the bid. */
    private Trader longWithAFarBid() {
        Trader trader = longWith(1_000, 50);
        trader.sells(50).reduceOnly().stop(89).atMarket();
        trader.buys(50).at(60);
        return trader;
    }

    private void proceed() {
        for (int rounds = 0; rounds < 5; rounds++) {
            send.advance(TimeUnit.MILLISECONDS.toNanos(100));
            send.tick();
        }
    }
}
