package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A flood takes paths that have not been compiled, so the venue is at first much slower than its desks have measured. */
class ColdFloodTest {
    @Test
    @ExpectedToFail(
            value = "P22: a window is a time, so what it admits does not shrink with the venue's speed",
            withExceptions = AssertionError.class)
    void sessionsThatKeepTheirWindowsAreAnsweredInTime() {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 1_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(18, 1_500);
        venue.sequence.recordsPerMilli = 5;
        crowd.trade(40, 2_500);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(40, 1_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }
}
