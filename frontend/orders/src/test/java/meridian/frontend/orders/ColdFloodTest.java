package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A flood takes paths that have not been compiled, so the venue is at first much slower than its desks have measured. */
@Tag("slow")
class ColdFloodTest {
    @Test
    void outcomesAreInTimeAtEightTimesAWarmVenuesCapacity() {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 600);
        venue.sequence.recordsPerMilli = 20;
        crowd.trade(10, 1_000);
        crowd.trade(160, 4_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** Its desks assume a seventh of its capacity, and the burst is 400 ms more than it can do at once. */
    @Test
    void aBurstOnAnIdleVenueLosesNothing() {
        SteppedVenue venue = new SteppedVenue();
        Crowd crowd = new Crowd(venue, 600);
        venue.sequence.recordsPerMilli = 200;
        crowd.trade(2, 1_000);
        crowd.trade(600, 200);
        crowd.trade(2, 1_000);

        assertThat(crowd.refusals()).isZero();
    }

    @Test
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
