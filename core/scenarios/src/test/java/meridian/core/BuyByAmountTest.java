package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

class BuyByAmountTest {
    private final Exchange exchange = new Exchange(2, listing -> listing.takerFeeBps((short) 100));
    private final Trader seller = exchange.trader(SPOT, 1_000);

    @Test
    void itCanSpendAllThatIsFreeAcrossLevels() {
        Trader buyer = exchange.trader(SPOT, 1_111);
        seller.sells(5).at(100);
        seller.sells(50).at(120);

        buy(buyer, 1_101);
        buyer.isRefused(RejectReason.InsufficientFunds, 1_111, 1_112);
        buy(buyer, 1_100);

        buyer.hears(
                "accepted #2: Buy 10 at 120",
                "filled #2: 5 at 100 as Taker, 5 open, fee 5",
                "filled #2: 5 at 120 as Taker, 0 open, fee 6");
        assertThat(buyer.margin().equity()).isZero();
    }

    @Test
    void itsOwnCheapOffersDoNotMakeItBuyMore() {
        Trader buyer = exchange.trader(SPOT, 1_000);
        buyer.sells(100).at(80);
        seller.sells(50).showing(2).at(120);

        buy(buyer, 900);

        buyer.has(DOLLARS, 1_000 - 7 * 120 - 7, 0);
    }

    @Test
    void anAmountThatBuysNothingIsRejected() {
        Trader buyer = exchange.trader(SPOT, 1_000);
        seller.sells(5).at(100);

        buy(buyer, 99);
        buyer.isRefused(RejectReason.WouldNotFill);
        buy(buyer, Long.MAX_VALUE);
        buyer.isRefused(RejectReason.NotionalTooLarge, 100_000_000_000_000_000L, Long.MAX_VALUE);
        buy(buyer, -1);
        buyer.isRefused(RejectReason.InvalidField);
        buy(buyer.on(PERPETUAL), 500);
        buyer.isRefused(RejectReason.InvalidField);
    }

    /** A unit costs a tenth of its price, so every execution here is rounded up. */
    @Test
    void itSpendsNoMoreThanItsAmountOnIcebergsOfAFractionalBook() {
        for (long amount = 60; amount < 200; amount++) {
            Exchange fractional =
                    Exchange.bitcoin(listing -> listing.priceDecimals((short) 3).referencePrice(101));
            Trader maker = fractional.trader(SPOT, 1);
            Trader buyer = fractional.trader(SPOT, 1_000_000);
            fractional.send.deposit(maker.account(), Exchange.COINS, 1_000_000);
            for (int count = 0; count < 5; count++) {
                maker.sells(4).showing(1).at(101);
            }

            buy(buyer, amount);

            assertThat(1_000_000 - buyer.margin().equity()).isBetween(amount - 11, amount);
        }
    }

    private static void buy(Trader buyer, long amount) {
        buyer.buys(0).extended(order -> order.quoteAmount(amount)).atMarket();
    }
}
