package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Round trips between machines must not pass for a queue. The replicas carry 100 orders a millisecond. */
@Tag("slow")
class BelowCapacityTest {
    /** What an order takes on this stepped venue when it is idle, and has no lag. */
    private static final int HOPS_MILLIS = 5;

    private final SteppedVenue venue = new SteppedVenue();
    private final Crowd crowd = new Crowd(venue, 600);

    @ParameterizedTest
    @ValueSource(ints = {5, 10, 20})
    void nobodyWaitsForTheWindowWhenACrashBringsFiveTimesTheOrders(int roundTripMillis) {
        venue.replicas().forEach(replica -> {
            replica.recordsPerCycle = 100;
            replica.lagNanos = MILLISECONDS.toNanos(roundTripMillis);
        });

        crowd.trade(19, 1_000);
        crowd.trade(95, 1_500);

        assertThat(crowd.refusals()).isZero();
        assertThat(crowd.worstWaitMillis()).isLessThanOrEqualTo(roundTripMillis + HOPS_MILLIS);
    }
}
