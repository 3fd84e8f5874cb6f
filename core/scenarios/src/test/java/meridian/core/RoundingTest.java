package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import org.junit.jupiter.api.Test;

/** Why the search for theft must allow a liquidation its rounding (L16). */
class RoundingTest {
    private static final int BOOK = 1;
    /** At an odd price, this is worth a whole number of atoms and a half. */
    private static final long HALF = 5_000;

    @Test
    void twoBuyersPayAnAtomLessForHalvesThanTheWholeWasWorth() {
        Crowd venue = new Crowd(6, 0);
        venue.send
                .listing(BOOK, InstrumentKind.Perpetual, 0, 1_000_000)
                .priceDecimals((short) 2)
                .quantityDecimals((short) 8);
        venue.send.request(Sender.OPERATOR);
        venue.send.fundInsurance(1_000_000);
        int buyer = venue.open(1, 110_000);
        venue.trade(buyer, venue.open(2, 1_000_000), BOOK, HALF, 1_000_000);
        venue.trade(buyer, venue.open(3, 1_000_000), BOOK, HALF, 1_000_000);
        venue.send.index(BOOK, 800_001);
        venue.send.deposit(1, DOLLARS, -venue.core.margin(1).equity());
        assertThat(venue.core.margin(1).equity()).isZero();

        venue.send.liquidate(1, BOOK, 0, 2, 3);

        assertThat(venue.core.positionSize(1, BOOK)).isZero();
        assertThat(venue.core.insuranceFund()).isEqualTo(1_000_000 - 1);
    }
}
