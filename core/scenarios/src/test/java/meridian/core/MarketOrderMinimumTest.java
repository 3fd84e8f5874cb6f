package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketOrderMinimumTest {
    /** The band is from 80 to 120. Without an order to meet in it, the reference price of 100 counts. */
    @ParameterizedTest(name = "{0} against {1} needs {2}")
    @CsvSource({
        "Buy, 101, 100",
        "Buy, 90, 112",
        "Buy, 121, 100",
        "Buy, 0, 100",
        "Sell, 99, 102",
        "Sell, 110, 91",
        "Sell, 79, 100",
        "Sell, 0, 100"
    })
    void itIsJudgedAtThePriceThatTheOrderWouldMeet(Side side, long restingPrice, long least) {
        for (int book : List.of(SPOT, PERPETUAL)) {
            Exchange exchange = new Exchange(2, terms -> terms.minNotional(10_000));
            Trader maker = exchange.trader(book, 1_000_000);
            Trader taker = exchange.trader(book, 1_000_000);
            if (restingPrice != 0) {
                order(maker, side == Side.Buy ? Side.Sell : Side.Buy, 500).at(restingPrice);
            }

            order(taker, side, least - 1).atMarket();
            taker.isRefused(RejectReason.NotionalTooSmall);

            order(taker, side, least).atMarket();
            assertThat(exchange.heard(Channel.RESPONSE, taker.session()).get(0)).startsWith("accepted");
        }
    }

    @Test
    void aReplaceDownToWhatIsFilledCancelsHoweverLittleThatIs() {
        Exchange strict = new Exchange(2, listing -> listing.minNotional(500));
        Trader buyer = strict.trader(Exchange.SPOT, 10_000);
        strict.trader(Exchange.SPOT, 10_000).buys(5).at(100);
        long order = buyer.buys(10).at(100);
        strict.trader(Exchange.SPOT, 10_000).sells(6).at(100);

        buyer.replaces(order, 1, 100);

        buyer.hears("cancelled #1: 9 Requested");
    }

    private static Trader.Ticket order(Trader trader, Side side, long quantity) {
        return side == Side.Buy ? trader.buys(quantity) : trader.sells(quantity);
    }
}
