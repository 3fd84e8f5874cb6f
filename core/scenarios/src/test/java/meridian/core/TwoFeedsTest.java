package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Test;

/** While two feeds run, neither decides the index alone (K12). */
class TwoFeedsTest {
    private static final long MILLI_NANOS = 1_000_000;
    private static final int SOUND = 100;
    private static final int OTHER = 101;

    private final Exchange exchange = Exchange.bitcoin(terms -> {});
    private final Sender send = exchange.send;
    private final Trader trader = exchange.trader(PERPETUAL, 1_000_000 * USD);

    TwoFeedsTest() {
        send.openSession(SOUND, SessionKind.PriceFeed, 0);
        send.openSession(OTHER, SessionKind.PriceFeed, 0);
        send.setFeeds(PERPETUAL, SOUND, OTHER);
        price(SOUND, MARK);
    }

    @Test
    void wildPricesFromOneMoveNothing() {
        for (int count = 0; count < 100; count++) {
            send.advance(100 * MILLI_NANOS);
            price(count % 10 == 9 ? SOUND : OTHER, count % 10 == 9 ? MARK : MARK / 2);

            assertThat(mark()).isEqualTo(MARK);
        }
    }

    @Test
    void norDoesARunOfSmallSteps() {
        for (int step = 1; step <= 20; step++) {
            price(OTHER, MARK * (100 - 2 * step) / 100);
        }

        assertThat(mark()).isEqualTo(MARK);
    }

    @Test
    void aJumpThatBothSeeIsFollowedAndTrusted() {
        price(OTHER, MARK / 2);
        price(SOUND, MARK / 2 + 100);

        assertThat(mark()).isEqualTo(MARK / 2 + 100);
        assertThat(exchange.core.instrument(PERPETUAL).staleIndex()).isFalse();
    }

    @Test
    void aFeedThatIsStuckDoesNotOpenTheBookAtTheOldPrice() {
        price(SOUND, MARK * 7 / 10);
        price(OTHER, MARK);

        trader.sells(COIN).at(MARK);

        trader.isRefused(RejectReason.StaleIndex);
    }

    @Test
    void norDoesAPriceThatWasSeenJustBeforeTheJump() {
        send.advance(1_000 * MILLI_NANOS);
        price(SOUND, MARK * 7 / 10);
        send.index(OTHER, PERPETUAL, MARK, send.nowNanos() - 900 * MILLI_NANOS);

        trader.sells(COIN).at(MARK);

        trader.isRefused(RejectReason.StaleIndex);
    }

    @Test
    void oneThatHasStoppedHoldsTheOtherBackUntilTheOperatorSaysOtherwise() {
        price(OTHER, MARK);
        for (int second = 1; second <= 50; second++) {
            send.advance((second % 2 + 1) * 1_000 * MILLI_NANOS);
            price(SOUND, MARK / 2);
            price(SOUND, MARK / 2);
            assertThat(mark()).isEqualTo(MARK);
        }

        send.setFeeds(PERPETUAL, SOUND);
        price(SOUND, MARK / 2);

        assertThat(mark()).isEqualTo(MARK / 2);
    }

    @Test
    void aPriceCountsForExactlySixSeconds() {
        for (int nanosMore = 1; nanosMore >= 0; nanosMore--) {
            price(OTHER, MARK / 2);
            send.advance(6_000 * MILLI_NANOS + nanosMore);
            price(SOUND, MARK / 2);

            assertThat(mark()).isEqualTo(nanosMore == 0 ? MARK / 2 : MARK);
            price(SOUND, MARK);
        }
    }

    @Test
    void anOutageLeavesNeitherAlone() {
        send.advance(10_000 * MILLI_NANOS);
        price(OTHER, MARK / 2);
        price(OTHER, MARK / 2);

        assertThat(mark()).isEqualTo(MARK);
    }

    private void price(int feed, long price) {
        send.index(feed, PERPETUAL, price, send.nowNanos());
    }

    private long mark() {
        return exchange.core.markPrice(PERPETUAL);
    }
}
