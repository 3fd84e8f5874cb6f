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

    private final Exchange exchange = new Exchange(2, listing -> listing.referencePrice(50_000));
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
        alice.sells(22).at(51_000);
        alice.hears("accepted #4: Sell 22 at 51000");
        alice.sells(1).at(51_000);
        alice.isRefused(RejectReason.InsufficientMargin);

        assertThat(alice.margin()).isEqualTo(new MarginView(60_000, 60_000, 25_000, 0, 500_000));
    }

    @Test
    void funding() {
        carol.buys(1).at(50_100);
        carol.sells(1).at(50_300);
        send.index(PERPETUAL, 50_000);
        exchange.expectFeed(PERPETUAL, "Open on rules 2: index 50000, mark 50050, funding 0");

        send.advance(HOUR_NANOS);
        send.index(PERPETUAL, 50_000);
        exchange.expectFeed(PERPETUAL, "Open on rules 2: index 50000, mark 50087, funding 73");
        assertThat(alice.margin().equity()).isEqualTo(60_140);
        assertThat(bob.margin().equity()).isEqualTo(999_860);
        alice.has(DOLLARS, 60_000, 0);

        alice.sells(1).at(50_100);
        alice.has(DOLLARS, 59_370, 0);
    }

    @Test
    void liquidation() {
        carol.buys(6).at(45_900);
        carol.buys(10).at(45_000);
        send.index(PERPETUAL, 46_316);
        send.liquidate(alice.account(), PERPETUAL, 0);
        exchange.expectSilence();

        send.index(PERPETUAL, 46_000);
        send.liquidate(alice.account(), PERPETUAL, 0);

        alice.hears(
                "filled #0: 6 at 45900 as Liquidation, 4 open, fee 0",
                "filled #0: 4 at 45000 as Liquidation, 0 open, fee 0",
                "liquidated 10: penalty 4554, insurance paid 0");
        alice.has(DOLLARS, 10_846, 0);
        assertThat(exchange.core.insuranceFund()).isEqualTo(4_554);
    }

    @Test
    void deleveraging() {
        send.fundInsurance(4_300);
        carol.buys(4).at(43_700);
        carol.buys(10).at(42_000);
        send.index(PERPETUAL, 43_000);

        send.liquidate(alice.account(), PERPETUAL, 0, carol.account(), bob.account());

        exchange.expectFeed(PERPETUAL, "traded Buy 4 at 43700, level 0", "traded Buy 6 at 43482, level 0");
        alice.hears(
                "filled #0: 4 at 43700 as Liquidation, 6 open, fee 0",
                "filled #0: 6 at 43482 as Deleveraging, 0 open, fee 0",
                "liquidated 10: penalty 0, insurance paid 4300");
        bob.hears("filled #0: 6 at 43482 as Deleveraging, 0 open, fee 0");
        bob.has(DOLLARS, 1_039_108, 0);
        alice.has(DOLLARS, -8, 0);
        assertThat(exchange.core.insuranceFund()).isZero();
    }
}
