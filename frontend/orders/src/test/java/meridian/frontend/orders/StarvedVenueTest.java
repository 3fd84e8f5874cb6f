package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.platform.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cold cores on full processors carry a thousand requests a second, which is a hundredth of what their twelve idle desks assume. */
@Tag("slow")
class StarvedVenueTest {
    private final SteppedVenue venue = new SteppedVenue(Setting.GATEWAY_CONNECTIONS.defaultValue(), 4);

    @ParameterizedTest
    @CsvSource({"120, 2", "360, 2", "360, 3"})
    void outcomesAreInTime(int sessions, int requestsPerMilli) {
        Crowd crowd = new Crowd(venue, sessions);
        venue.replicas().forEach(replica -> {
            replica.recordsPerCycle = 1;
            replica.rejectionsAreCheap = false;
        });

        crowd.trade(requestsPerMilli, 10_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }
}
