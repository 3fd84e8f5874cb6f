package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Desks tell a queue from a longer way, in an overload too. The venue carries 20 requests a millisecond. */
@Tag("slow")
class DistanceTest {
    private final SteppedVenue venue = new SteppedVenue();
    private final Crowd crowd = new Crowd(venue, 300);

    @Test
    void aPauseOfTheReplicasLeavesNoLongerQueueBehind() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
        crowd.trade(30, 1_500);

        venue.replicas().forEach(replica -> replica.frozen = true);
        crowd.trade(30, 200);
        venue.replicas().forEach(replica -> replica.frozen = false);
        crowd.trade(30, 1_500);

        assertThat(venue.frontEnds()).allSatisfy(frontEnd -> {
            assertThat(frontEnd.gauge("replicas_queue_ms")).isBetween(25L, 200L);
            assertThat(frontEnd.gauge("distance_ms")).isLessThan(75);
        });
    }

    /** If it passed for a long way, the desks would put their whole backlog ahead of a lost zone's logins. */
    @Test
    void norDoesAnElectionThatIsOverBeforeTheLeaderIsMissed() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
        crowd.trade(30, 1_500);

        venue.sequence.leaderFallsSilent = true;
        venue.quorum = false;
        crowd.trade(30, 400);
        venue.quorum = true;

        for (int millis = 0; millis < 1_000; millis++) {
            crowd.trade(30, 1);
            assertThat(venue.sequence.entries.size() - venue.replicas().get(0).certified())
                    .as("records ahead of a login, of which 20 go in a millisecond")
                    .isLessThan(4_000);
        }
    }

    /** Beyond 275 ms it is the clients' own windows that leave the venue idle. */
    @ParameterizedTest
    @CsvSource({"150, 95", "300, 85", "450, 60"})
    void aSecondAfterItsWayHasGotLongerAnOverloadedVenueIsBusyAgain(int lagMillis, int leastPercent) {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
        crowd.trade(30, 1_500);

        venue.replicas().forEach(replica -> replica.lagNanos = MILLISECONDS.toNanos(lagMillis));
        crowd.trade(30, 1_000);
        int before = venue.sequence.entries.size();
        crowd.trade(30, 2_000);

        assertThat(venue.sequence.entries.size() - before).isGreaterThan(20 * 2_000 * leastPercent / 100);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }
}
