package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelistingTest {
    private static final int BOOK = 1;
    private static final int SHORT = 1;
    private static final long TICK_NANOS = 100_000_000;

    /** Before that, a tick looks for bankrupt holders among 20,000 IDs. */
    @ParameterizedTest(name = "account {0}")
    @CsvSource({"2, 1", "60000, 62", "999999, 1049"})
    void aHighAccountIdWaitsATickForEachThousandAndIsPaidTheSame(int account, int ticks) {
        Crowd venue = new Crowd(1);
        Sender send = venue.send;
        venue.trade(venue.open(account, 10_000), venue.open(SHORT, 10_000), BOOK, 100, PRICE);
        send.index(BOOK, PRICE + 4);
        send.setStatus(BOOK, InstrumentStatus.Delisted);
        long equity = venue.core.margin(account).equity();

        for (int tick = 0; tick < ticks; tick++) {
            assertThat(venue.core.positionSize(account, BOOK)).isEqualTo(100);
            send.index(BOOK, PRICE);
            assertThat(venue.rejection()).isEqualTo(RejectReason.InstrumentNotOpen);
            send.advance(TICK_NANOS);
            send.tick();
            assertThat(venue.core.margin(account).equity()).isEqualTo(equity);
        }

        assertThat(venue.core.positionSize(account, BOOK)).isZero();
        assertThat(venue.core.positionSize(SHORT, BOOK)).isZero();
        assertThat(equity).isEqualTo(10_400);
        assertThat(venue.core.margin(SHORT).equity()).isEqualTo(9_600);
    }
}
