package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PricesTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    /** In the funding index's millionths of a price unit. */
    private static final long AN_HOURS_INTEREST = MARK * 100 / 8;

    private final Exchange exchange = Exchange.bitcoin(terms -> {});
    private final Trader maker = exchange.trader(PERPETUAL, 100_000_000 * USD);

    @Test
    void oneWildPriceMovesNothingAndRaisesAnAlert() {
        exchange.send.index(PERPETUAL, 1);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK);
        exchange.expectOperator("rejected: SuspectIndex 0");
        assertThat(exchange.core.suspectPrices()).isEqualTo(1);
    }

    @Test
    void nobodyCanOpenAPositionAheadOfAJumpThatMayBeTrue() {
        exchange.send.index(PERPETUAL, MARK / 2);
        maker.sells(COIN).at(MARK);
        maker.isRefused(RejectReason.StaleIndex);

        exchange.send.index(PERPETUAL, MARK);
        maker.sells(COIN).at(MARK);
        maker.hears("accepted #2: Sell 10000 at 6000000");
    }

    @Test
    void aSecondPriceConfirmsAJumpOnlyAsFarAsBothWent() {
        exchange.send.index(PERPETUAL, 4_000_000);
        exchange.send.index(PERPETUAL, 1);
        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(4_000_000);

        exchange.send.index(PERPETUAL, 20 * MARK);
        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(4_000_000);
    }

    @Test
    void aFallOfAThirdInAMinuteIsFollowedAtOnceAndCostsTheFundNothing() {
        Trader leveraged = exchange.trader(PERPETUAL, 61_000 * USD);
        maker.sells(10 * COIN).at(MARK);
        leveraged.buys(10 * COIN).at(MARK);

        for (int second = 1; second <= 60; second++) {
            long index = MARK - MARK * second / 180;
            exchange.send.advance(SECOND_NANOS);
            exchange.send.index(PERPETUAL, index);
            assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(index);
            leveraged.isLiquidated(maker);
            assertThat(leveraged.margin().equity()).isNotNegative();
            assertThat(exchange.core.insuranceFund()).isNotNegative();
        }
        assertThat(leveraged.size()).isLessThan(COIN);
    }

    @Test
    void theSameFallInStepsTooLargeToBelieveAloneIsFollowedAMessageBehind() {
        for (int step = 1; step <= 12; step++) {
            exchange.send.advance(5 * SECOND_NANOS);
            exchange.send.index(PERPETUAL, MARK - MARK * step / 36);

            assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK - MARK * (step - 1) / 36);
            assertThat(exchange.core.instrument(PERPETUAL).staleIndex()).isTrue();
        }
        exchange.send.index(PERPETUAL, 1);
        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK - MARK * 12 / 36);
    }

    @Test
    void oneWildPriceStraightAfterATrueJumpMovesNothing() {
        exchange.jump(PERPETUAL, MARK * 95 / 100);

        exchange.send.index(PERPETUAL, MARK * 86 / 100);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK * 95 / 100);
    }

    @Test
    void norDoesOneThatConfirmsAJumpGoBeyondIt() {
        exchange.send.index(PERPETUAL, MARK * 95 / 100);

        exchange.send.index(PERPETUAL, MARK * 86 / 100);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK * 95 / 100);
    }

    @Test
    void twoWildPricesFromOneFeedMoveNothing() {
        for (int feed = 100; feed <= 102; feed++) {
            exchange.send.openSession(feed, SessionKind.PriceFeed, 0);
        }
        exchange.send.setFeeds(PERPETUAL, 100, 101, 102);

        exchange.send.index(100, PERPETUAL, MARK / 2, exchange.send.nowNanos());
        exchange.send.index(100, PERPETUAL, MARK / 2, exchange.send.nowNanos());

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK);
    }

    @Test
    @ExpectedToFail(
            value = "M12: a lone feed that is wrong looks like one that reports a true jump",
            withExceptions = AssertionError.class)
    void norDoThoseOfABooksOnlyFeed() {
        exchange.send.openSession(100, SessionKind.PriceFeed, 0);
        exchange.send.setFeeds(PERPETUAL, 100);

        exchange.send.index(100, PERPETUAL, MARK / 2, exchange.send.nowNanos());
        exchange.send.index(100, PERPETUAL, MARK / 2, exchange.send.nowNanos());

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK);
    }

    @Test
    void aSuspectPriceStopsALiquidationOnlyIfItWouldHelpTheAccount() {
        Trader leveraged = exchange.trader(PERPETUAL, 61_000 * USD);
        maker.sells(10 * COIN).at(MARK);
        leveraged.buys(10 * COIN).at(MARK);
        exchange.jump(PERPETUAL, 5_450_000);

        exchange.send.index(PERPETUAL, MARK);
        leveraged.isLiquidated(maker);
        assertThat(leveraged.size()).isEqualTo(10 * COIN);

        exchange.send.index(PERPETUAL, 1);
        leveraged.isLiquidated(maker);
        assertThat(leveraged.size()).isLessThan(10 * COIN);
    }

    @Test
    void noOrderMovesTheMark() {
        maker.buys(100 * COIN).at(MARK + 30_000);

        feed(exchange, MARK, 60);

        assertThat(exchange.core.markPrice(PERPETUAL)).isEqualTo(MARK);
    }

    @Test
    void oneLotCannotMoveTheFunding() {
        maker.buys(100 * COIN).at(MARK - 12_000);
        maker.sells(100 * COIN).at(MARK + 12_000);
        exchange.trader(PERPETUAL, 10 * USD).buys(1).at(MARK + 11_999);

        feed(exchange, MARK, 360);

        assertThat(exchange.core.instrument(PERPETUAL).fundingIndex()).isEqualTo(AN_HOURS_INTEREST);
    }

    @Test
    void norCanAnOrderThatIsSmallBesideTheOpenInterest() {
        maker.sells(80 * COIN).at(MARK);
        exchange.trader(PERPETUAL, 1_000_000 * USD).buys(80 * COIN).at(MARK);
        maker.buys(COIN / 5).at(MARK + 30_000);

        feed(exchange, MARK, 360);

        assertThat(exchange.core.instrument(PERPETUAL).fundingIndex()).isEqualTo(AN_HOURS_INTEREST);
    }

    @Test
    void norCanALargeOrderThatIsShownOnlyAsEachPriceArrives() {
        for (int round = 0; round < 360; round++) {
            long bid = maker.buys(100 * COIN).at(MARK + 30_000);
            feed(exchange, MARK, 1);
            maker.cancels(bid);
        }
        assertThat(exchange.core.instrument(PERPETUAL).fundingIndex()).isEqualTo(AN_HOURS_INTEREST);

        maker.buys(100 * COIN).at(MARK + 30_000);
        feed(exchange, MARK, 360);

        // A premium of 0.5% is fifty times the interest, and counts from the second price.
        assertThat(exchange.core.instrument(PERPETUAL).fundingIndex())
                .isEqualTo(2 * AN_HOURS_INTEREST + 50 * AN_HOURS_INTEREST * 359 / 360);
    }

    @ParameterizedTest(name = "every {0} s at a price of {1}")
    @CsvSource({"3600, 6000000", "28800, 6000000", "10, 6000000", "10, 100"})
    void withNoPremiumLongsPayABasisPointInEightHours(int intervalSeconds, long price) {
        Exchange calm = Exchange.bitcoin(terms -> terms.referencePrice(price).fundingIntervalSeconds(intervalSeconds));
        Trader buyer = calm.trader(PERPETUAL, 100_000_000 * USD);
        calm.trader(PERPETUAL, 100_000_000 * USD).sells(100 * COIN).at(price);
        buyer.buys(100 * COIN).at(price);

        feed(calm, price, 8 * 360);

        assertThat(-buyer.position().unrealised()).isCloseTo(100 * COIN * price / 10_000, withinPercentage(0.1));
    }

    private static void feed(Exchange exchange, long index, int prices) {
        for (int count = 0; count < prices; count++) {
            exchange.send.advance(10 * SECOND_NANOS);
            exchange.send.index(PERPETUAL, index);
        }
    }
}
