package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

class RejectionFiguresTest {
    private final Exchange exchange =
            new Exchange(2, listing -> listing.tickSize(2).lotSize(5).minNotional(600));
    private final Trader alice = exchange.trader(PERPETUAL, 1_000);

    @Test
    void theTermsNameTheirLimits() {
        alice.buys(10).at(99);
        alice.isRefused(RejectReason.InvalidPrice, 2, 99);
        alice.buys(11).at(100);
        alice.isRefused(RejectReason.InvalidQuantity, 5, 11);
        alice.buys(2_000_000).at(100);
        alice.hears("rejected: InvalidQuantity 1");
        exchange.expectBreach(1_000_000, 2_000_000);
        alice.buys(5).at(100);
        alice.isRefused(RejectReason.NotionalTooSmall, 600, 500);
    }

    @Test
    void aWithdrawalNamesWhatIsFree() {
        alice.buys(50).at(100);
        exchange.send.withdraw(alice.account(), Exchange.DOLLARS, 501);
        exchange.expectBreach(500, 501);
    }

    @Test
    void aRateLimitSaysHowLongToWait() {
        Trader slow = exchange.session(alice.account(), PERPETUAL, session -> session.ordersPerSecond(4));
        slow.buys(10).at(100);
        slow.buys(10).at(100);
        slow.isRefused(RejectReason.RateLimit, 4, 250_000_000);
    }

    @Test
    void riskNamesWhatIsFreeAtThePresentMark() {
        alice.buys(50).at(100);
        exchange.send.index(PERPETUAL, 102);

        alice.buys(500).at(100);
        alice.isRefused(RejectReason.InsufficientMargin, 490, 5_100);
        alice.on(SPOT).buys(10).at(100);
        alice.isRefused(RejectReason.InsufficientFunds, 490, 1_000);
        alice.sells(10).reduceOnly().at(110);
        alice.isRefused(RejectReason.WouldNotReduce, 0, 10);
    }
}
