package meridian.core;

import static meridian.core.fixture.Exchange.*;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.Channel;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class MatchingTest {
    private final Exchange exchange = new Exchange(1);
    private final Trader alice = exchange.trader(SPOT, 1_000_000);
    private final Trader bob = exchange.trader(SPOT, 1_000_000);
    private final Trader carol = exchange.trader(SPOT, 1_000_000);

    @Test
    void theBetterPriceTradesFirstAndThenTheEarlierOrder() {
        alice.sells(5).at(101);
        bob.sells(5).at(101);
        bob.sells(2).at(100);

        carol.buys(8).at(102);

        exchange.expectFeed(
                SPOT,
                "traded Sell 2 at 100, level 0",
                "traded Sell 5 at 101, level 5",
                "traded Sell 1 at 101, level 4");
        alice.hears("filled #1: 5 at 101 as Maker, 0 open, fee 0");
        bob.hears("filled #2: 2 at 100 as Maker, 0 open, fee 0", "filled #1: 1 at 101 as Maker, 4 open, fee 0");
        exchange.expectAsks(SPOT, level(4, 101));
    }

    @Test
    void whatIsLeftRestsAndClearingHearsOfBothSides() {
        alice.sells(5).at(100);

        bob.buys(8).at(101);

        bob.hears("accepted #1: Buy 8 at 101", "filled #1: 5 at 100 as Taker, 3 open, fee 0");
        exchange.expectClearing(
                "account 1: Sell 5 at 100, 5 filled for 500", "account 2: Buy 5 at 100, 5 filled for 500");
        exchange.expectBids(SPOT, level(3, 101));
        bob.has(DOLLARS, 999_500, 303);
    }

    @Test
    void aMarketOrderStopsAtTheEdgeOfTheBand() {
        alice.sells(1).at(120);
        alice.sells(1).at(121);

        bob.buys(2).atMarket();

        bob.hears(
                "accepted #1: Buy 2 at 120", "filled #1: 1 at 120 as Taker, 1 open, fee 0", "cancelled #1: 1 Unfilled");
    }

    @Test
    void fillOrKillTakesAllOrNothing() {
        alice.sells(5).at(100);
        bob.sells(5).at(100);

        bob.buys(6).with(TimeInForce.FillOrKill).at(100);
        bob.isRefused(RejectReason.WouldNotFill);
        carol.buys(10).with(TimeInForce.FillOrKill).at(100);
        exchange.expectAsks(SPOT);
    }

    @Test
    void postOnlyNeverTakesEvenByAReplace() {
        alice.sells(5).at(100);

        bob.buys(5).with(TimeInForce.PostOnly).at(100);
        bob.isRefused(RejectReason.WouldTake);
        long order = bob.buys(5).with(TimeInForce.PostOnly).at(99);
        bob.replaces(order, 5, 100);
        bob.isRefused(RejectReason.WouldTake);
        bob.has(DOLLARS, 1_000_000, 495);
    }

    @Test
    void anAccountNeverTradesWithItself() {
        alice.sells(1).at(100);
        alice.buys(2)
                .with(order -> order.selfTradeRule(SelfTradeRule.CancelIncoming))
                .at(100);
        alice.hears("accepted #2: Buy 2 at 100", "cancelled #2: 2 SelfTrade");

        alice.buys(2).at(100);
        alice.hears("accepted #3: Buy 2 at 100", "cancelled #1: 1 SelfTrade");

        alice.sells(3)
                .with(order -> order.selfTradeRule(SelfTradeRule.CancelBoth))
                .at(100);
        alice.hears("accepted #4: Sell 3 at 100", "cancelled #3: 2 SelfTrade", "cancelled #4: 3 SelfTrade");
    }

    @Test
    void oneOrderMeetsAtMostAThousand() {
        IntStream.range(0, 1_001).forEach(count -> alice.buys(1).at(100));
        exchange.send.deposit(bob.account(), COINS, 5);

        bob.sells(1_005).at(100);

        assertThat(exchange.heard(Channel.RESPONSE, bob.session()))
                .hasSize(1_002)
                .endsWith("cancelled #1: 5 MatchLimit");
        exchange.expectBids(SPOT, level(1, 100));
    }

    @Test
    void aReplaceThatRacesAFillCannotOvertrade() {
        long order = alice.sells(10).at(100);
        bob.buys(6).at(100);

        alice.replaces(order, 8, 101);
        alice.hears("replaced #1: 2 open at 101, kept place No");
        alice.replaces(order, 6, 101);
        alice.hears("cancelled #1: 2 Requested");
    }

    @Test
    void pricesFarApartKeepTheirOrder() {
        long near = alice.sells(1).at(100);
        alice.sells(2).at(1_000_000);
        alice.sells(3).at(4_200);
        bob.buys(4).at(1);

        alice.cancels(near);

        exchange.expectAsks(SPOT, level(3, 4_200), level(2, 1_000_000));
        exchange.expectBids(SPOT, level(4, 1));
    }

    @Test
    void aMassCancelTakesOnlyThatSessionsOrdersOnThatBookOldestFirst() {
        Trader colleague = exchange.session(alice.account(), SPOT, session -> {});
        alice.sells(1).at(105);
        colleague.sells(2).at(104);
        alice.on(PERPETUAL).sells(3).at(105);
        alice.buys(4).at(95);

        exchange.send.massCancel(alice.session(), SPOT);

        alice.hears("cancelled #1: 1 MassCancel", "cancelled #3: 4 MassCancel", "mass cancelled 2");
        exchange.expectAsks(SPOT, level(2, 104));
        exchange.expectAsks(PERPETUAL, level(3, 105));
    }

    @Test
    void nobodyCanCancelAnothersOrder() {
        long order = alice.sells(1).at(105);

        bob.cancels(order);
        bob.isRefused(RejectReason.UnknownOrder);
        alice.cancels(order + (1L << 44));
        alice.isRefused(RejectReason.UnknownOrder);
    }
}
