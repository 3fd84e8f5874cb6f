package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Traders who need under a sixth of the venue go on sending while it is down for 25 s. */
@Tag("slow")
class BacklogOfAPowerCutTest {
    @Test
    void isAnsweredInTime() {
        assertThat(worstWaitMillisAfterThePowerCut(true)).isLessThan(2_000);
    }

    @Test
    @ExpectedToFail(
            value = "X38: each of 150,000 requests needs a record, which is four seconds of work",
            withExceptions = AssertionError.class)
    void evenIfTheyKeepNoWindow() {
        assertThat(worstWaitMillisAfterThePowerCut(false)).isLessThan(2_000);
    }

    private static long worstWaitMillisAfterThePowerCut(boolean keepsWindows) {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 200);
        crowd.keepsWindows = keepsWindows;
        venue.sequence.recordsPerMilli = 40;
        crowd.trade(6, 500);
        venue.quorum = false;
        crowd.trade(6, 25_000);
        IntStream.rangeClosed(1, 3).forEach(venue::restart);
        crowd.traders.forEach(LibraryClient::startWaitsAfresh);
        venue.quorum = true;
        crowd.trade(6, 2_500);
        return crowd.worstWaitMillis();
    }
}
