package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

/** Ways in which the first rules could be robbed or jammed. Journal 120 tells the story of each. */
class KnownAttacksTest {
    private static final int OTHER_PERPETUAL = 3;
    private static final long TOP = 20 * MARK;

    private final Exchange exchange = Exchange.bitcoin(terms -> {});
    private final Sender send = exchange.send;
    private final Trader maker = trader(100_000_000);

    @Test
    void aReduceOnlyOrderIsNoLeverForMoreExposure() {
        Trader thief = trader(1_000);
        maker.sells(1_600).at(MARK);
        thief.buys(1_600).at(MARK);

        thief.sells(3_200).at(TOP);
        thief.sells(1_600).reduceOnly().at(TOP);
        thief.buys(1_600).at(1);

        assertThat(thief.margin().initial()).isLessThanOrEqualTo(1_000 * USD);
    }

    @Test
    void aReduceOnlyOrderCannotGiveAwayMoreThanTheAccountHas() {
        Trader thief = longTenCoinsWith(61_000);
        Trader accomplice = trader(1_000_000);
        exchange.jump(PERPETUAL, 5_700_000);
        accomplice.buys(10 * COIN).at(5_130_000);

        thief.sells(10 * COIN).reduceOnly().at(5_130_000);

        thief.isRefused(RejectReason.InsufficientMargin);
    }

    @Test
    void winningsCannotLeaveBeforeSomebodyHasPaidForThem() {
        Trader loser = trader(61_000);
        Trader winner = trader(61_000);
        Trader buyer = trader(50_000);
        winner.sells(10 * COIN).at(MARK);
        loser.buys(10 * COIN).at(MARK);
        exchange.jump(PERPETUAL, MARK / 2);
        buyer.sells(10 * COIN).at(MARK / 2);
        winner.buys(10 * COIN).at(MARK / 2);
        send.withdraw(maker.account(), DOLLARS, 100_000_000 * USD);

        send.withdraw(winner.account(), DOLLARS, winner.margin().free());

        exchange.expectOperator("rejected: VenueShortfall 0");
        send.withdraw(winner.account(), COINS, 1);
        exchange.expectOperator("rejected: VenueShortfall 0");
    }

    @Test
    void aFlatAccountsDebtIsPaidAtOnce() {
        send.fundInsurance(1_000_000 * USD);
        Trader loser = longTenCoinsWith(61_000);
        loser.sells(10 * COIN).reduceOnly().at(6_100_000);
        list(OTHER_PERPETUAL);
        send.deposit(loser.account(), DOLLARS, 61_000 * USD);
        maker.on(OTHER_PERPETUAL).sells(10 * COIN).at(MARK);
        loser.on(OTHER_PERPETUAL).buys(10 * COIN).at(MARK);
        exchange.jump(OTHER_PERPETUAL, 4_000_000);
        maker.on(OTHER_PERPETUAL).buys(10 * COIN).at(4_000_000);
        // A profit keeps it from being liquidated by the delisting, and is gone when the book opens.
        send.setStatus(PERPETUAL, InstrumentStatus.Halted);
        exchange.jump(PERPETUAL, 7_000_000);
        send.setStatus(OTHER_PERPETUAL, InstrumentStatus.Delisted);
        send.tick();
        send.tick();
        exchange.jump(PERPETUAL, MARK);
        send.setStatus(PERPETUAL, InstrumentStatus.Open);

        maker.buys(10 * COIN).at(6_100_000);

        assertThat(loser.margin().equity()).isZero();
        assertThat(exchange.core.insuranceFund()).isEqualTo((1_000_000 - 68_361) * USD);
    }

    @Test
    void anOrderInSlicesReservesAsMuchAsAWholeOne() {
        Trader thief = trader(100_000);
        for (int slice = 0; slice < 160; slice++) {
            thief.buys(COIN / 10).at(MARK * 11 / 10);
        }

        maker.sells(16 * COIN).with(TimeInForce.ImmediateOrCancel).at(MARK * 11 / 10);

        assertThat(thief.margin().equity())
                .isGreaterThanOrEqualTo(thief.margin().initial());
    }

    @Test
    void aBystanderOnAnotherBookIsClosedAtItsMark() {
        list(OTHER_PERPETUAL);
        Trader bankrupt = longTenCoinsWith(130_000).on(OTHER_PERPETUAL);
        Trader bystander = trader(7_000).on(OTHER_PERPETUAL);
        bystander.sells(COIN).at(MARK);
        bankrupt.buys(COIN).at(MARK);
        exchange.jump(PERPETUAL, MARK / 2);

        bankrupt.isLiquidated(bystander);

        bystander.hears("filled #0: 10000 at 6000000 as Deleveraging, 0 open, fee 0");
    }

    @Test
    void aCounterpartyGivesUpNoMoreThanItsProfit() {
        Trader bankrupt = longTenCoinsWith(61_000);
        exchange.jump(PERPETUAL, 3_100_000);
        Trader latecomer = trader(32_000);
        latecomer.sells(10 * COIN).at(3_100_000);
        maker.buys(10 * COIN).at(3_100_000);
        exchange.jump(PERPETUAL, 3_000_000);

        bankrupt.isLiquidated(latecomer);

        latecomer.hears("filled #0: 100000 at 3100000 as Deleveraging, 0 open, fee 0");
        assertThat(exchange.core.insuranceFund()).isNegative();
    }

    @Test
    void aSolventAccountIsSoldOnlyInPartAndNeverAtTheFundsExpense() {
        send.fundInsurance(1_000_000 * USD);
        Trader victim = longTenCoinsWith(60_400);
        exchange.jump(PERPETUAL, 5_680_000);
        trader(1_000_000).buys(10 * COIN).at(5_112_000);
        trader(1_000_000).buys(10 * COIN).at(5_420_000);

        victim.isLiquidated(maker);
        assertThat(victim.size()).isEqualTo(10 * COIN);

        maker.buys(10 * COIN).at(5_679_000);
        victim.isLiquidated(maker);
        assertThat(victim.size()).isBetween(7 * COIN, 8 * COIN);
        assertThat(exchange.core.belowMaintenance(victim.account())).isFalse();
        assertThat(exchange.core.insuranceFund()).isGreaterThan(1_000_000 * USD);
    }

    @Test
    void dustIcebergsStopNeitherAnOrderNorALiquidation() {
        send.fundInsurance(1_000_000 * USD);
        Trader loser = longTenCoinsWith(61_000);
        Trader bidder = trader(100_000_000);
        Trader duster = trader(2_000);
        exchange.jump(PERPETUAL, 5_390_000);
        bidder.buys(100 * COIN).at(5_389_000);

        dust(duster, 10, 100);
        Trader seller = trader(1_000_000);
        seller.sells(5 * COIN).at(5_380_000);
        assertThat(seller.size()).isEqualTo(-5 * COIN);

        dust(duster, 10, 100);
        loser.isLiquidated(maker);
        assertThat(loser.size()).isZero();
        assertThat(maker.size()).isEqualTo(-10 * COIN);
    }

    @Test
    void aLiquidationThatRunsOutOfMeetingsWaitsForTheRealBids() {
        send.fundInsurance(1_000_000 * USD);
        Trader loser = longTenCoinsWith(61_000);
        exchange.jump(PERPETUAL, 5_390_000);
        trader(100_000_000).buys(100 * COIN).at(5_389_000);
        dust(trader(10_000), 600, 2);

        loser.isLiquidated(maker);
        loser.isLiquidated(maker);

        assertThat(loser.size()).isZero();
        assertThat(maker.size()).isEqualTo(-10 * COIN);
    }

    @Test
    void butEndlessDustCannotHoldItUpForEver() {
        Trader loser = longTenCoinsWith(61_000);
        Trader duster = trader(100_000);
        send.fundInsurance(1_000_000 * USD);
        exchange.jump(PERPETUAL, 5_390_000);
        dust(duster, 1_000, 100);

        for (int stalls = 1; stalls < 7; stalls++) {
            loser.isLiquidated(maker);
        }
        assertThat(maker.size()).isEqualTo(-10 * COIN);

        loser.isLiquidated(maker);
        assertThat(maker.size()).isGreaterThan(-10 * COIN);
    }

    @Test
    void nothingSmallerThanTheLeastNotionalCanRest() {
        Exchange strict = Exchange.bitcoin(terms -> terms.minNotional(10 * USD));
        Trader duster = strict.trader(PERPETUAL, 1_000 * USD);
        strict.trader(PERPETUAL, 1_000 * USD).sells(2).at(MARK);
        duster.buys(2).at(MARK);

        duster.buys(100).showing(1).at(MARK);
        duster.isRefused(RejectReason.NotionalTooSmall);
        duster.sells(1).reduceOnly().at(MARK);
        duster.isRefused(RejectReason.NotionalTooSmall);
        duster.sells(1).reduceOnly().atMarket();
        duster.hears("accepted #4: Sell 1 at 5400000", "cancelled #4: 1 Unfilled");
    }

    @Test
    void anAccountThatIsBarelyBankruptBringsItsAccompliceNoGift() {
        send.fundInsurance(1_000_000 * USD);
        Trader loser = longTenCoinsWith(60_300);
        exchange.jump(PERPETUAL, 5_399_400);
        trader(1_000_000).buys(10 * COIN).at(5_346_000);

        loser.isLiquidated(maker);

        assertThat(exchange.core.insuranceFund()).isEqualTo((1_000_000 - 60) * USD);
    }

    @Test
    void aBankruptAccountKeepsNoneOfWhatACounterpartyPaysBeyondTheShortfall() {
        Trader loser = trader(60_301);
        maker.sells(10 * COIN).at(MARK);
        loser.buys(10 * COIN).at(MARK);
        send.withdraw(loser.account(), DOLLARS, 1);
        exchange.jump(PERPETUAL, 5_399_990);

        loser.isLiquidated(maker);

        assertThat(loser.margin().equity()).isZero();
        assertThat(exchange.core.insuranceFund())
                .as("a cent on each coin, less the atom that was missing")
                .isEqualTo(10 * USD / 100 - 1);
    }

    @Test
    void tradesCannotCarryASpotBandAwayFromALiveIndex() {
        maker.on(SPOT).buys(1).at(MARK * 11 / 10);
        Trader seller = trader(1).on(SPOT);
        send.deposit(seller.account(), COINS, 10_000);
        seller.sells(1).at(MARK * 11 / 10);

        maker.on(SPOT).buys(1).at(MARK * 12 / 10);

        maker.isRefused(RejectReason.OutsidePriceBand);
    }

    @Test
    void aFillOrKillIsAsBoundedAsAnyOrder() {
        Trader taker = trader(10_000_000);
        dust(maker, 500, 100);
        maker.buys(5 * COIN).at(5_389_000);
        exchange.jump(PERPETUAL, 5_390_000);

        taker.sells(50_001).with(TimeInForce.FillOrKill).at(5_389_000);
        taker.isRefused(RejectReason.WouldNotFill);

        taker.sells(50_000).with(TimeInForce.FillOrKill).at(5_389_000);
        assertThat(taker.size()).isEqualTo(-50_000);
        assertThat(exchange.heard(Channel.RESPONSE, taker.session())).hasSize(1 + 1_500);
    }

    @Test
    void aFillOrKillCountsReduceOnlyOrders() {
        longTenCoinsWith(1_000_000).sells(10 * COIN).reduceOnly().at(MARK);

        maker.buys(COIN).with(TimeInForce.FillOrKill).at(MARK);

        assertThat(maker.size()).isEqualTo(-9 * COIN);
    }

    private Trader trader(long dollars) {
        return exchange.trader(PERPETUAL, dollars * USD);
    }

    private Trader longTenCoinsWith(long dollars) {
        Trader trader = trader(dollars);
        maker.sells(10 * COIN).at(MARK);
        trader.buys(10 * COIN).at(MARK);
        return trader;
    }

    private void list(int perpetual) {
        send.listing(perpetual, InstrumentKind.Perpetual, 0, MARK)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 4)
                .maxPrice(TOP);
        send.request(Sender.OPERATOR);
        exchange.expectOperator("done");
    }

    private static void dust(Trader duster, int icebergs, long quantity) {
        for (int count = 0; count < icebergs; count++) {
            duster.buys(quantity).showing(1).at(5_389_001);
        }
    }
}
