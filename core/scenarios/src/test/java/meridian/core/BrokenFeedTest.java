package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntConsumer;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.RiskReplicas;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One feed is wrong while the others are right, and a long of $4.8 million has a tenth of that behind it (K12). */
class BrokenFeedTest {
    private static final int BOOK = 1;
    private static final int LONG = 1;
    private static final long SIZE = 80_000_000;
    private static final long FUND = 1_000_000 * USD;
    private static final int SOUND = 100;
    private static final int ALSO_SOUND = 101;
    private static final int BROKEN = 102;

    private final Crowd venue = new Crowd(6, 0);
    private final Sender send = venue.send;
    private final RiskReplicas risk = new RiskReplicas(venue.core, send, 2);

    BrokenFeedTest() {
        send.fundInsurance(FUND);
        send.listing(BOOK, InstrumentKind.Perpetual, 0, MARK)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 6)
                .maxPrice(2 * MARK)
                .maxQuantity(SIZE)
                .tierQuantity(SIZE + 1)
                .maxOpenInterest(SIZE)
                .liquidationFeeBps((short) 0)
                .indexStepBps((short) 250)
                .indexTimeoutMillis(60_000);
        send.request(Sender.OPERATOR);
        venue.trade(venue.open(LONG, 480_001 * USD), venue.open(2, 4_800_000 * USD), BOOK, SIZE, MARK);
        assertThat(venue.core.positionSize(LONG, BOOK)).isEqualTo(SIZE);
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            send.openSession(feed, SessionKind.PriceFeed, 0);
        }
    }

    @ParameterizedTest(name = "at {0}% of the first price")
    @ValueSource(ints = {50, 100, 150})
    void oneOfThreeDoesNotHoldUpLiquidationThoughItAlwaysHasTheLastWord(int wrong) {
        fall(percent -> {
            for (int feed = SOUND; feed <= ALSO_SOUND; feed++) {
                price(feed, percent);
                price(BROKEN, wrong);
            }
        });

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 86 / 100);
        expectNoLoss();
    }

    @Test
    void norKeepTheBookInDoubt() {
        price(SOUND, 100);
        price(ALSO_SOUND, 100);

        price(BROKEN, 50);
        price(BROKEN, 50);

        assertThat(venue.rejection()).isEqualTo(RejectReason.SuspectIndex);
        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK);
        assertThat(venue.core.instrument(BOOK).staleIndex()).isFalse();
    }

    @Test
    void norUndoAJumpThatTheOthersHaveSeen() {
        for (int feed = SOUND; feed <= BROKEN; feed++) {
            price(feed, 100);
        }

        price(SOUND, 130);
        price(BROKEN, 100);
        price(ALSO_SOUND, 130);
        price(BROKEN, 100);

        assertThat(venue.core.markPrice(BOOK)).isEqualTo(MARK * 130 / 100);
    }

    @Test
    @ExpectedToFail(
            value = "K12: of two feeds, the wrong one can hold the index",
            withExceptions = AssertionError.class)
    void oneOfTwoDoesNotHoldUpLiquidation() {
        fall(percent -> {
            price(BROKEN, 150);
            price(SOUND, percent);
        });
        risk.run(3_001);
        price(SOUND, 86);

        expectNoLoss();
    }

    @Test
    @ExpectedToFail(value = "K12: a feed's last word counts for 3 s", withExceptions = AssertionError.class)
    void norDoesOneWildPriceAfterWhichItStops() {
        fall(percent -> {
            price(SOUND, percent);
            if (percent == 93) {
                price(BROKEN, 150);
            }
        });

        expectNoLoss();
    }

    /** By 1% a second, with no bids. */
    private void fall(IntConsumer everySecond) {
        for (int percent = 100; percent >= 86; percent--) {
            everySecond.accept(percent);
            risk.run(1_000);
        }
    }

    private void expectNoLoss() {
        assertThat(venue.core.cover() - venue.core.asset(DOLLARS).fees()).isEqualTo(FUND);
    }

    private void price(int feed, int percent) {
        send.index(feed, BOOK, MARK * percent / 100, send.nowNanos());
    }
}
