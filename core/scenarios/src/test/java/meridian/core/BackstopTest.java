package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.trading.Liquidations;
import meridian.core.view.BackstopView;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Alice is long a coin from 60,000.00 with $6,000, on a book with 10% of initial margin and 5% of maintenance. Nobody bids. */
class BackstopTest {
    private static final long FUND = 100_000 * USD;
    private static final long ANY = 1_000_000 * USD;
    /** Alice has $2,400 there, and needs $2,820. */
    private static final long BELOW_MAINTENANCE = 5_640_000;

    private static final long BELOW_HALF = 5_500_000;
    private static final long BANKRUPT = 5_300_000;

    private final Exchange exchange =
            Exchange.bitcoin(listing -> listing.makerFeeBps((short) 0).takerFeeBps((short) 0));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 6_000 * USD);
    private final Trader bob = exchange.trader(PERPETUAL, 100_000 * USD);
    private final Trader firm = exchange.trader(PERPETUAL, 100_000 * USD);
    private final Trader funds = exchange.trader(PERPETUAL, 0);

    @BeforeEach
    void aliceBuysFromBob() {
        send.fundInsurance(FUND);
        bob.sells(COIN).at(MARK);
        alice.buys(COIN).at(MARK);
    }

    @Test
    void aFirmTakesWhatRestoresTheInitialMarginOfAnAccountThatHasWaited() throws IOException {
        send.enrol(firm.account(), ANY);
        exchange.jump(PERPETUAL, BELOW_MAINTENANCE);
        exchange.goOnBesideACopy();

        liquidateAfterAWait();

        firm.hears("filled #0: 6759 at 5583600 as Takeover, 0 open, fee 0");
        assertThat(alice.size()).isEqualTo(COIN - 6_759);
        assertThat(alice.margin().equity())
                .isGreaterThanOrEqualTo(alice.margin().initial());
        assertThat(bob.size()).isEqualTo(-COIN);
    }

    @Test
    void oneThatHasNotWaitedKeepsItsPositionUntilItIsBelowHalf() {
        send.enrol(firm.account(), ANY);
        exchange.jump(PERPETUAL, BELOW_MAINTENANCE);
        alice.isLiquidated(bob);
        assertThat(alice.size()).isEqualTo(COIN);

        exchange.jump(PERPETUAL, BELOW_HALF);
        alice.isLiquidated(bob);

        assertThat(firm.size()).isPositive();
        assertThat(bob.size()).isEqualTo(-COIN);
    }

    @Test
    void theBookComesFirstThenFirmsThenTheFundAndThenTheOtherSide() {
        Trader maker = exchange.trader(PERPETUAL, ANY);
        send.enrol(firm.account(), 30_000 * USD);
        send.setFundCap(funds.account(), 12_000 * USD);
        exchange.jump(PERPETUAL, BANKRUPT);
        maker.buys(COIN / 5).at(BANKRUPT);

        alice.isLiquidated(bob);

        assertThat(maker.size()).isEqualTo(2_000);
        assertThat(firm.size()).isEqualTo(4_000);
        assertThat(funds.size()).isEqualTo(2_000);
        assertThat(bob.size()).isEqualTo(-8_000);
    }

    @Test
    void aBankruptAccountsTakeoverCostsTheFundOnlyWhatTheAccountLacks() {
        send.enrol(firm.account(), ANY);
        exchange.jump(PERPETUAL, BANKRUPT);

        alice.isLiquidated(bob);

        firm.hears("filled #0: 10000 at 5300000 as Takeover, 0 open, fee 0");
        assertThat(exchange.core.insuranceFund()).isEqualTo(FUND - 1_000 * USD);
    }

    @Test
    void nobodyTakesOverALossThatTheFundCannotPay() {
        send.enrol(firm.account(), ANY);
        send.setFundCap(funds.account(), FUND);
        exchange.jump(PERPETUAL, BANKRUPT);

        alice.isLiquidated(bob);

        assertThat(bob.size()).isZero();
    }

    @Test
    void norAtAPriceThatIsInDoubt() {
        send.enrol(firm.account(), ANY);
        exchange.jump(PERPETUAL, BELOW_HALF);
        send.index(PERPETUAL, MARK / 2);

        alice.isLiquidated(bob);

        assertThat(firm.size()).isZero();
        assertThat(bob.size()).isGreaterThan(-COIN);
    }

    @Test
    void firmsTakeTurns() {
        Trader other = exchange.trader(PERPETUAL, ANY);
        send.enrol(firm.account(), ANY);
        send.enrol(other.account(), ANY);

        exchange.jump(PERPETUAL, BELOW_MAINTENANCE);
        liquidateAfterAWait();
        exchange.jump(PERPETUAL, BANKRUPT);
        liquidateAfterAWait();

        assertThat(firm.size()).isPositive();
        assertThat(other.size()).isPositive();
    }

    @Test
    void theCapLeavesTheFundAndGoesNowhereButBack() {
        send.setFundCap(funds.account(), 10_000 * USD);
        send.setFundCap(funds.account(), 10_000 * USD);
        assertThat(exchange.core.insuranceFund()).isEqualTo(FUND - 10_000 * USD);
        assertThat(exchange.core.backstop()).containsExactly(new BackstopView(funds.account(), 10_000 * USD, true));

        send.withdraw(funds.account(), DOLLARS, USD);
        exchange.expectOperator("rejected: NotPermitted 0");

        send.setFundCap(funds.account(), 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(FUND);
        assertThat(exchange.core.backstop()).isEmpty();
    }

    @Test
    void aCustomersAccountCannotBeMadeTheFunds() {
        send.setFundCap(firm.account(), 0);

        exchange.expectOperator("rejected: PositionOpen 0");
    }

    @Test
    void theCapCannotTakeWhatABankruptAccountWillCostTheFund() {
        exchange.jump(PERPETUAL, BANKRUPT);

        send.setFundCap(funds.account(), FUND);

        exchange.expectOperator("rejected: InsufficientFunds 0");
        exchange.expectBreach(FUND - 1_000 * USD, FUND);
    }

    private void liquidateAfterAWait() {
        long count = exchange.core.account(alice.account()).liquidationCount();
        send.liquidate(alice.account(), PERPETUAL, count, Liquidations.BACKSTOP);
    }
}
