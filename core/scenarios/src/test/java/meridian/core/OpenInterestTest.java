package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenInterestTest {
    private static final int BOOK = 1;
    private static final long LIMIT = 1_000_000;

    private final Crowd venue = new Crowd(0);

    @BeforeEach
    void aHedgedPairFillsTheLimit() {
        venue.send.listing(BOOK, InstrumentKind.Perpetual, 0, PRICE).maxOpenInterest(LIMIT);
        venue.send.request(Sender.OPERATOR);
        venue.trade(venue.open(1, LIMIT * PRICE), venue.open(2, LIMIT * PRICE), BOOK, LIMIT, PRICE);
    }

    @Test
    void theLimitCanBeReached() {
        assertThat(venue.core.positionSize(1, BOOK)).isEqualTo(LIMIT);
    }

    @Test
    @ExpectedToFail(
            value = "K18: a hedged pair can squat on a book's open interest",
            withExceptions = AssertionError.class)
    void othersCanStillOpenAPosition() {
        venue.trade(venue.open(3, 1_000), venue.open(4, 1_000), BOOK, 1, PRICE);

        assertThat(venue.rejection()).isNull();
    }
}
