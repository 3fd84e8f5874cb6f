package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OpenInterestTest {
    private static final int BOOK = 1;
    private static final long LIMIT = 1_000_000;
    private static final int PAIRS = 50;
    private static final long LARGEST = LIMIT / PAIRS;

    private final Crowd venue = new Crowd(0);

    @BeforeEach
    void listWithTheCommandLinesDefault() {
        venue.send
                .listing(BOOK, InstrumentKind.Perpetual, 0, PRICE)
                .maxOpenInterest(LIMIT)
                .maxQuantity(LARGEST);
        venue.send.request(Sender.OPERATOR);
    }

    @Test
    void theLimitIsReachedOnlyByAHundredAccounts() {
        for (int pair = 1; pair <= PAIRS; pair++) {
            venue.trade(openRich(2 * pair), openRich(2 * pair + 1), BOOK, LARGEST, PRICE);
            assertThat(venue.core.positionSize(2 * pair, BOOK)).isEqualTo(LARGEST);
        }

        venue.trade(openRich(200), openRich(201), BOOK, 1, PRICE);
        assertThat(venue.rejection()).isEqualTo(RejectReason.OpenInterestLimit);
    }

    @Test
    @ExpectedToFail(value = "K18: the core cannot tell colluders from strangers", withExceptions = AssertionError.class)
    void norDoAHundredAccountsKeepOthersOut() {
        for (int pair = 1; pair <= PAIRS; pair++) {
            venue.trade(openRich(2 * pair), openRich(2 * pair + 1), BOOK, LARGEST, PRICE);
        }

        venue.trade(openRich(200), openRich(201), BOOK, 1, PRICE);

        assertThat(venue.core.positionSize(200, BOOK)).isEqualTo(1);
    }

    @Test
    void othersCanStillOpenAPosition() {
        int buyer = openRich(1);
        int seller = openRich(2);
        for (int round = 0; round < PAIRS; round++) {
            venue.trade(buyer, seller, BOOK, LARGEST, PRICE);
        }
        assertThat(venue.rejection()).isEqualTo(RejectReason.PositionLimit);

        venue.trade(venue.open(3, 1_000), venue.open(4, 1_000), BOOK, 1, PRICE);

        assertThat(venue.core.positionSize(3, BOOK)).isEqualTo(1);
    }

    private int openRich(int account) {
        return venue.open(account, LIMIT * PRICE);
    }
}
