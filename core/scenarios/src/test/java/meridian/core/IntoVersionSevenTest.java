package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.level;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a venue has under version 6 gets the mends at the switch, and loses no protection on the way there or back. */
class IntoVersionSevenTest {
    private static final int[] FEEDS = {71, 72, 73};

    private final Exchange exchange = Exchange.foundedOn(6);
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(PERPETUAL, 100_000);
    private final Trader maker = exchange.trader(PERPETUAL, 1_000_000);

    @BeforeEach
    void thereAreFeedSessions() {
        IntStream.of(FEEDS).forEach(id -> send.openSession(id, SessionKind.PriceFeed, 0));
    }

    @Test
    void aReleasedStopLossKeepsItsRankBothWays() {
        alice.buysFrom(maker, 10, 100);
        alice.sells(5).reduceOnly().stop(99).at(105);
        alice.sells(5).reduceOnly().stop(98).at(105);
        alice.sells(5).at(103);
        send.index(PERPETUAL, 99);

        switchTo(7);
        switchTo(6);
        send.index(PERPETUAL, 98);

        exchange.expectAsks(PERPETUAL, level(10, 105));
    }

    @Test
    void anIsolatedPositionsMarginIsSetApartFromItsOrders() throws IOException {
        send.fundInsurance(100_000);
        alice.chooses(MarginMode.Isolated, 0);
        alice.buysFrom(maker, 100, 100);
        alice.buys(1_000).at(50);

        switchTo(7);
        switchTo(6);
        exchange.goOnBesideACopy();
        switchTo(7);
        send.index(PERPETUAL, 60);
        alice.isLiquidated(maker);

        alice.has(DOLLARS, 99_000, 0);
    }

    @Test
    void oneThatHasLostGetsNoneOfItsOrdersMargin() {
        send.fundInsurance(100_000);
        alice.chooses(MarginMode.Isolated, 0);
        alice.buysFrom(maker, 100, 100);
        alice.buys(1_000).at(50);
        send.index(PERPETUAL, 96);

        switchTo(7);
        send.index(PERPETUAL, 60);
        alice.isLiquidated(maker);

        alice.has(DOLLARS, 99_000, 0);
    }

    @Test
    void aFarIsolatedSellIsNotCancelledByTheSwitch() {
        alice.chooses(MarginMode.Isolated, 0);
        alice.sells(100).at(300);

        switchTo(7);
        alice.isLiquidated();

        assertThat(alice.openOrders()).isEqualTo(1);
    }

    @Test
    void norAnOldIsolatedBidByTheWayBack() {
        alice.chooses(MarginMode.Isolated, 0);
        alice.buys(100).at(100);
        switchTo(7);
        exchange.jump(PERPETUAL, 300);

        switchTo(6);
        alice.isLiquidated();

        assertThat(alice.openOrders()).isEqualTo(1);
    }

    @Test
    void aStopForTheBooksLargestQuantityBecomesOneForTheWholePosition() {
        send.setLimits(PERPETUAL, 0, 10, 0);
        alice.buysFrom(maker, 1, 100);
        alice.sells(10).reduceOnly().stop(95).atMarket();

        switchTo(7);
        send.setFeeds(PERPETUAL, FEEDS[0]);
        price(100, FEEDS[0]);
        send.setLimits(PERPETUAL, 0, 100, 0);
        alice.buysFrom(maker, 29, 100);
        maker.buys(30).at(95);
        assertThat(alice.size()).isEqualTo(30);
        price(95, FEEDS[0]);

        assertThat(alice.size()).isZero();
    }

    @Test
    void aBookWithTooFewFeedsTakesOnlyClosingOrdersUntilItHasThree() {
        send.setFeeds(PERPETUAL, FEEDS[0], FEEDS[1]);
        price(100, FEEDS[0], FEEDS[1]);
        alice.buysFrom(maker, 10, 100);

        switchTo(7);
        alice.buys(1).at(99);
        alice.isRefused(RejectReason.NoPriceQuorum);
        price(101, FEEDS[0], FEEDS[1]);
        assertThat(exchange.core.instrument(PERPETUAL).markPrice()).isEqualTo(101);
        alice.sells(1).at(110);
        alice.hears("accepted #3: Sell 1 at 110");

        send.setFeeds(PERPETUAL, FEEDS);
        alice.buys(1).at(99);
        alice.hears("accepted #4: Buy 1 at 99");
    }

    @Test
    void aLoneFeedFromBeforeItCannotMoveTheMark() {
        send.setFeeds(PERPETUAL, FEEDS[0]);
        switchTo(7);

        LongStream.of(99, 98, 50, 50).forEach(wrong -> price(wrong, FEEDS[0]));
        assertThat(exchange.core.instrument(PERPETUAL).markPrice()).isEqualTo(100);

        send.index(PERPETUAL, 101);
        assertThat(exchange.core.instrument(PERPETUAL).markPrice()).isEqualTo(101);
    }

    @Test
    void aShortPositionThatTheFundTookBeforeItCostsTheOtherSideAndNotTheRestOfTheFund() {
        Trader funds = exchange.trader(PERPETUAL, 0);
        Trader loser = exchange.trader(PERPETUAL, 1_000);
        send.fundInsurance(50_000);
        send.setFundCap(funds.account(), 1_000);
        maker.buysFrom(loser, 100, 100);
        send.index(PERPETUAL, 106);
        send.liquidate(loser.account(), PERPETUAL, 0, -2);
        assertThat(funds.size()).isNegative();
        send.deposit(loser.account(), DOLLARS, 100_000);
        send.switchTo(7);
        long fund = exchange.core.insuranceFund();

        exchange.jump(PERPETUAL, 1_000);
        funds.isLiquidated(maker);

        assertThat(funds.size()).isZero();
        assertThat(exchange.core.insuranceFund()).isGreaterThanOrEqualTo(fund);
    }

    @Test
    void aBookWithNoFeedsTakesOnlyClosingOrdersUntilTheVersionGoesBack() {
        send.setFeeds(PERPETUAL, FEEDS);
        switchTo(7);

        send.setFeeds(PERPETUAL);
        alice.buys(1).at(99);
        alice.isRefused(RejectReason.NoPriceQuorum);

        switchTo(6);
        alice.buys(1).at(99);
        alice.hears("accepted #2: Buy 1 at 99");
    }

    private void switchTo(int version) {
        send.switchTo(version);
        exchange.expectOperator("done");
    }

    private void price(long price, int... feeds) {
        IntStream.of(feeds).forEach(feed -> send.index(feed, PERPETUAL, price, send.nowNanos()));
    }
}
