package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A book of 100x at 60,000.00, with a band of 10%. One coin needs $600 of initial margin and $300 of maintenance. */
class HighLeverageTest {
    private final Exchange exchange = Exchange.bitcoin(listing -> listing.initialMarginBps((short) 100)
            .maintenanceMarginBps((short) 50)
            .makerFeeBps((short) 0)
            .takerFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 1_000 * USD);
    private final Trader maker = exchange.trader(PERPETUAL, 1_000_000 * USD);

    @BeforeEach
    void aCoinIsOffered() {
        send.fundInsurance(1_000_000 * USD);
        maker.sells(COIN).at(MARK);
    }

    @Test
    void aMarketOrderGoesAsFarAsTheMoneyBeyondItsMarginPaysFor() {
        alice.buys(COIN).atMarket();

        alice.hears("accepted #1: Buy 10000 at 6040000", "filled #1: 10000 at 6000000 as Taker, 0 open, fee 0");
    }

    @Test
    void oneThatLacksTheMarginAtAnyPriceIsRefused() {
        alice.buys(2 * COIN).atMarket();

        alice.isRefused(RejectReason.InsufficientMargin, 1_000 * USD, 1_200 * USD);
    }

    @Test
    void aSmallOneStillStopsAtTheBand() {
        alice.sells(COIN / 10).atMarket();

        alice.hears("accepted #1: Sell 1000 at 5400000", "cancelled #1: 1000 Unfilled");
    }

    @Test
    void aCloseMaySpendAllOfTheEquityAndNoMore() {
        alice.buys(COIN).at(MARK);
        maker.buys(COIN / 2).at(5_900_000);
        maker.buys(COIN / 2).at(5_899_999);

        alice.sells(COIN).reduceOnly().atMarket();

        alice.hears(
                "accepted #2: Sell 10000 at 5900000",
                "filled #2: 5000 at 5900000 as Taker, 5000 open, fee 0",
                "cancelled #2: 5000 Unfilled");
        assertThat(alice.margin().equity()).isEqualTo(500 * USD);
    }

    @Test
    void aStopLossBelowInitialMarginCanSpendAllTheEquityOfItsPosition() {
        alice.buys(COIN).at(MARK);
        alice.sells(COIN).reduceOnly().stop(5_950_000).atMarket();
        maker.buys(COIN).at(5_926_000);

        send.index(PERPETUAL, 5_950_000);

        alice.hears("triggered #2: 10000 at 5900000, refusal 0", "filled #2: 10000 at 5926000 as Taker, 0 open, fee 0");
        alice.has(DOLLARS, 260 * USD, 0);
    }

    @Test
    void anOrderToTakeProfitDoesNotNarrowIt() {
        alice.buys(COIN).at(MARK);
        alice.sells(COIN).at(6_100_000);
        alice.sells(COIN).reduceOnly().stop(5_990_000).atMarket();
        maker.buys(COIN).at(5_910_000);

        send.index(PERPETUAL, 5_990_000);

        alice.hears(
                "cancelled #2: 10000 ReduceOnly",
                "triggered #3: 10000 at 5900000, refusal 0",
                "filled #3: 10000 at 5910000 as Taker, 0 open, fee 0");
    }

    @Test
    void aLimitOrderThatMayNotRestHasTheSameReach() {
        alice.buys(COIN).at(MARK);
        maker.buys(COIN).at(5_900_000);

        alice.sells(COIN).with(TimeInForce.ImmediateOrCancel).at(5_899_999);
        alice.isRefused(RejectReason.InsufficientMargin);
        alice.sells(COIN).with(TimeInForce.ImmediateOrCancel).at(5_900_000);

        assertThat(alice.size()).isZero();
    }

    @Test
    void closingAPartToAnAccompliceTakesOutNoInitialMargin() {
        alice.buys(COIN).at(MARK);
        send.withdraw(alice.account(), DOLLARS, 400 * USD);

        alice.sells(COIN / 10).reduceOnly().atMarket();

        // The tenth frees $60, which is $600 on each coin.
        alice.hears("accepted #2: Sell 1000 at 5940000", "cancelled #2: 1000 Unfilled");
    }

    @Test
    void onAPriceThatIsNotTrustedACloseSpendsOnlyTheMaintenanceMargin() {
        alice.buys(COIN).at(MARK);
        send.index(PERPETUAL, MARK / 2);

        alice.sells(COIN).reduceOnly().atMarket();

        alice.hears("accepted #2: Sell 10000 at 5970000", "cancelled #2: 10000 Unfilled");
    }

    @Test
    void aLiquidationGivesAwayUpToTwoFifthsOfTheMaintenanceRate() {
        alice.buys(COIN).at(MARK);
        send.index(PERPETUAL, 5_928_000);
        maker.buys(COIN).at(5_916_144);

        alice.isLiquidated(maker);

        assertThat(alice.size()).isZero();
        alice.has(DOLLARS, 161_440_000, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(1_000_000 * USD);
    }

    @Test
    void butNoFurther() {
        alice.buys(COIN).at(MARK);
        send.index(PERPETUAL, 5_928_000);
        maker.buys(COIN).at(5_916_143);

        alice.isLiquidated(maker);

        assertThat(alice.size()).isEqualTo(COIN);
    }
}
