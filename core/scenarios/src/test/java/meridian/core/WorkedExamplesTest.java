package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.core.view.MarginView;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The figures here were worked by hand in docs/examples.md. Change the two together. */
class WorkedExamplesTest {
    private static final long HOUR_NANOS = 3_600_000_000_000L;

    private final Exchange exchange =
            new Exchange(2, listing -> listing.referencePrice(50_000).impactNotional(100_000));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 60_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);
    private final Trader carol = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceBuysTenFromBob() {
        bob.sells(10).at(50_000);
        alice.buys(10).at(50_000);
    }

    @Test
    void margin() {
        assertThat(alice.margin()).isEqualTo(new MarginView(60_000, 50_000, 25_000, 10_000, 500_000));

        alice.buys(2).at(50_001);
        alice.isRefused(RejectReason.InsufficientMargin);
        alice.buys(2).at(50_000);
        alice.sells(12).at(51_000);
        alice.hears("accepted #4: Sell 12 at 51000");
        alice.sells(1).at(51_000);
        alice.isRefused(RejectReason.InsufficientMargin);

        assertThat(alice.margin()).isEqualTo(new MarginView(60_000, 60_000, 30_000, 0, 500_000));
    }

    @Test
    void funding() {
        carol.buys(1).at(50_200);
        carol.buys(3).at(50_100);
        send.index(PERPETUAL, 50_000);
        for (int beat = 1; beat <= 360; beat++) {
            send.advance(HOUR_NANOS / 360);
            send.index(PERPETUAL, 50_000);
        }

        exchange.expectFeed(PERPETUAL, "Open on rules 2: index 50000, mark 50000, funding 13125000");
        assertThat(alice.margin().equity()).isEqualTo(59_868);
        assertThat(bob.margin().equity()).isEqualTo(1_000_131);
        alice.has(DOLLARS, 60_000, 0);

        alice.sells(1).at(50_100);
        alice.has(DOLLARS, 60_068, 0);
    }

    @Test
    void partialLiquidation() {
        carol.buys(2).at(45_900);
        carol.buys(10).at(45_800);
        send.index(PERPETUAL, 46_316);
        alice.isLiquidated();
        exchange.expectSilence();

        send.index(PERPETUAL, 46_000);
        alice.isLiquidated();

        alice.hears(
                "filled #0: 2 at 45900 as Liquidation, 8 open, fee 0",
                "filled #0: 2 at 45800 as Liquidation, 6 open, fee 0",
                "LiquidationPenalty: -1834 of asset 1, balance 41566, copy No",
                "liquidated 4: penalty 1834, insurance paid 0");
        assertThat(alice.margin()).isEqualTo(new MarginView(17_566, 27_600, 13_800, -10_034, 276_000));
        assertThat(exchange.core.insuranceFund()).isEqualTo(1_834);
    }

    @Test
    void bankruptcyThatTheFundCanPay() {
        send.fundInsurance(50_000);
        carol.buys(4).at(42_700);
        carol.buys(10).at(42_000);
        send.index(PERPETUAL, 43_000);

        alice.isLiquidated(bob);

        exchange.expectFeed(PERPETUAL, "traded Buy 4 at 42700, level 0", "traded Buy 6 at 43000, level 0");
        bob.hears("filled #0: 6 at 43000 as Deleveraging, 0 open, fee 0");
        alice.hears(
                "filled #0: 4 at 42700 as Liquidation, 6 open, fee 0",
                "filled #0: 6 at 43000 as Deleveraging, 0 open, fee 0",
                "InsurancePayment: 11200 of asset 1, balance 0, copy No",
                "liquidated 10: penalty 0, insurance paid 11200");
        assertThat(bob.margin().equity()).isEqualTo(1_070_000);
        assertThat(exchange.core.insuranceFund()).isEqualTo(38_800);
    }

    @Test
    void bankruptcyThatItCannot() {
        send.fundInsurance(4_300);
        send.index(PERPETUAL, 43_000);
        assertThat(exchange.core.cover()).isEqualTo(-5_700);
        send.withdraw(carol.account(), DOLLARS, 1);
        exchange.expectOperator("rejected: VenueShortfall 0");

        alice.isLiquidated(carol, bob);

        alice.hears(
                "filled #0: 10 at 43570 as Deleveraging, 0 open, fee 0",
                "InsurancePayment: 4300 of asset 1, balance 0, copy No",
                "liquidated 10: penalty 0, insurance paid 4300");
        bob.has(DOLLARS, 1_064_300, 0);
        assertThat(exchange.core.insuranceFund()).isZero();
        send.withdraw(bob.account(), DOLLARS, 1_064_300);
        exchange.expectOperator("done");
    }
}
