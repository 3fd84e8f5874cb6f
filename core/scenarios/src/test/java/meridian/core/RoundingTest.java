package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A liquidation can lose by rounding (L16), but that never overdraws the fund while the other side has the profit to pay (KN1). */
class RoundingTest {
    private static final int BOOK = 1;
    /** At an odd price, this is worth a whole number of atoms and a half. */
    private static final long HALF = 5_000;

    @Test
    void twoBuyersPayAnAtomLessForHalvesThanTheWholeWasWorth() {
        assertThat(fundAfterHalvesAreDeleveraged(1_000_000, 0)).isEqualTo(1_000_000 - 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void anEmptyFundDoesNotPayThatAtom(long deficit) {
        assertThat(fundAfterHalvesAreDeleveraged(0, deficit)).isNotNegative();
    }

    @Test
    void aFundThatJustCoversTheDeficitDoesNotEither() {
        assertThat(fundAfterHalvesAreDeleveraged(700, 700)).isNotNegative();
    }

    @Test
    void aDeficitThatIsNoWholePriceOnEachUnitIsStillPaidAndWithdrawalsGoOn() {
        Crowd venue = new Crowd(1);
        venue.trade(venue.open(1, 105), venue.open(2, 10_000), BOOK, 10, 100);
        venue.open(3, 50);
        venue.send.index(BOOK, 70);

        venue.send.liquidate(1, BOOK, 0, 2);

        // The long lacks $195, so the short gives up $20 on each of 10, and what is left over is the fund's.
        assertThat(venue.core.margin(2).equity()).isEqualTo(10_100);
        assertThat(venue.core.margin(1).equity()).isZero();
        assertThat(venue.core.insuranceFund()).isEqualTo(5);
        venue.send.withdraw(3, DOLLARS, 50);
        assertThat(venue.rejection()).isNull();
    }

    @Test
    void soIsOneThatTwoBooksShare() {
        Crowd venue = new Crowd(2);
        int loser = venue.open(1, 21);
        int winner = venue.open(2, 10_000);
        for (int book = 1; book <= 2; book++) {
            venue.trade(loser, winner, book, 1, 100);
        }
        venue.send.index(1, 70);
        venue.send.index(2, 70);

        venue.send.liquidate(1, 1, 0, 2);
        assertThat(venue.core.margin(1).equity()).as("20 of the 39 are paid").isEqualTo(-19);
        venue.send.liquidate(1, 2, 1, 2);

        assertThat(venue.core.insuranceFund()).isZero();
    }

    private static long fundAfterHalvesAreDeleveraged(long fund, long deficit) {
        Crowd venue = new Crowd(6, 0);
        venue.send
                .listing(BOOK, InstrumentKind.Perpetual, 0, 1_000_000)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 8);
        venue.send.request(Sender.OPERATOR);
        venue.send.fundInsurance(fund); // Nothing, if it is 0.
        int buyer = venue.open(1, 110_000);
        venue.trade(buyer, venue.open(2, 1_000_000), BOOK, HALF, 1_000_000);
        venue.trade(buyer, venue.open(3, 1_000_000), BOOK, HALF, 1_000_000);
        venue.send.index(BOOK, 800_001);
        venue.send.deposit(1, DOLLARS, -venue.core.margin(1).equity() - deficit);
        assertThat(venue.core.margin(1).equity()).isEqualTo(-deficit);

        venue.send.liquidate(1, BOOK, 0, 2, 3);

        assertThat(venue.core.positionSize(1, BOOK)).isZero();
        return venue.core.insuranceFund();
    }
}
