package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a trader's orders give way when together they would do more than close the position. Alice is long 1,000 from 100. */
class MakingWayTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 100_000);
    private final Trader bob = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void aliceBuysFromBob() {
        bob.sells(1_000).at(100);
        alice.buys(1_000).at(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second", "both"})
    void twoStopLossesThatFitOutlastAnOfferWhicheverIsReduceOnly(String reduceOnly) throws IOException {
        alice.sells(10).at(110);
        alice.sells(500)
                .with(order -> order.reduceOnly(reduceOnly.equals("second") ? Flag.No : Flag.Yes))
                .stop(99)
                .at(99);
        alice.sells(500)
                .with(order -> order.reduceOnly(reduceOnly.equals("first") ? Flag.No : Flag.Yes))
                .stop(98)
                .at(98);
        send.index(PERPETUAL, 99);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(500, 98), level(500, 99));
    }

    @Test
    void theFurthestGoFirstWhetherPlainOrNotAndTheLastOnlyShrinks() {
        alice.sells(300).at(105);
        alice.sells(300).reduceOnly().at(110);
        alice.sells(300).at(115);
        alice.sells(500).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 98);

        alice.hears(
                "cancelled #4: 300 ReduceOnly",
                "replaced #3: 200 open at 110, kept place Yes",
                "triggered #5: 500 at 98, refusal 0");
        exchange.expectAsks(PERPETUAL, level(500, 98), level(300, 105), level(200, 110));
    }

    @Test
    void anOrderThatShrinksKeepsItsPlace() {
        Trader carol = exchange.trader(PERPETUAL, 100_000);
        alice.sells(1_000).reduceOnly().at(110);
        carol.sells(5).at(110);
        alice.sells(995).at(111);

        bob.buys(5).at(110);

        alice.hears("filled #2: 5 at 110 as Maker, 0 open, fee 0");
    }

    @Test
    void aNewOfferTakesFromAnotherOfferBeforeAStopLoss() {
        alice.sells(10).at(110);
        alice.sells(990).reduceOnly().stop(99).at(99);
        send.index(PERPETUAL, 99);

        alice.sells(4).at(105);

        alice.hears("accepted #4: Sell 4 at 105", "replaced #2: 6 open at 110, kept place Yes");
    }

    @Test
    void withNoStopLossToSpareOnlyReduceOnlyOrdersAreTrimmed() {
        alice.sells(10).at(115);
        alice.sells(990).reduceOnly().at(110);

        alice.sells(4).at(105);

        alice.hears("accepted #4: Sell 4 at 105", "replaced #3: 986 open at 110, kept place Yes");
    }

    @Test
    void deleveragingAlsoSparesTheStopLoss() {
        Trader loser = exchange.trader(PERPETUAL, 100);
        loser.sells(10).at(100);
        bob.buys(10).at(100);
        alice.sells(10).at(115);
        alice.sells(990).reduceOnly().stop(99).at(112);
        send.index(PERPETUAL, 99);
        send.index(PERPETUAL, 110);

        loser.isLiquidated(alice);

        exchange.expectAsks(PERPETUAL, level(990, 112));
    }

    @Test
    void aPlainOrderIsNotLeftAsDust() {
        send.amend(exchange.core.instrument(PERPETUAL), terms -> terms.minNotional(500));
        alice.sells(10).at(110);
        alice.sells(999).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(999, 98));
    }

    @Test
    void aHundredReduceOnlyOrdersDoNotKeepAStopLossOut() {
        for (int placed = 0; placed < 100; placed++) {
            alice.sells(2).reduceOnly().at(110);
        }
        alice.sells(500).reduceOnly().stop(98).at(98);

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(500, 98), level(198, 110));
    }

    /** Between the stops, offers come and go, and the copy has never looked for any. */
    @Test
    void bidsStayHoweverManyStandBeforeTheOffersThatMustGo() throws IOException {
        send.openAccount(50, 0, 20_000);
        send.deposit(50, DOLLARS, 10_000_000);
        Trader dealer = exchange.session(50, PERPETUAL, session -> {});
        dealer.buysFrom(bob, 1_000, 100);
        IntStream.range(0, 10_100).forEach(each -> {
            send.order(PERPETUAL, Side.Buy, 90, 1);
            send.request(dealer.session());
        });
        dealer.sells(500).at(115);
        dealer.sells(500).at(110);
        dealer.sells(600).reduceOnly().stop(99).at(99);
        dealer.sells(350).reduceOnly().stop(98).at(98);
        send.index(PERPETUAL, 99);
        exchange.expectAsks(PERPETUAL, level(600, 99), level(400, 110));
        bob.buys(700).at(110);
        dealer.sells(100).at(112);
        exchange.goOnBesideACopy();

        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(300, 98));
        assertThat(dealer.openOrders()).isEqualTo(10_101);
    }

    @Test
    void aStopThatIsRefusedShrinksNothing() {
        alice.sells(1_000).at(110);
        alice.sells(400).reduceOnly().takeProfit(102).at(50);

        send.index(PERPETUAL, 102);

        exchange.expectAsks(PERPETUAL, level(1_000, 110));
        alice.has(DOLLARS, 100_000, 0);
    }
}
