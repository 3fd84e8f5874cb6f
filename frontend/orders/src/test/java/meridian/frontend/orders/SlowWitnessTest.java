package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.replica.certify.SpareWitness;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two witnesses carry 20 orders a millisecond and give the outcomes. The loss of one would make orders wait for the third. */
@Tag("slow")
class SlowWitnessTest {
    private static final int[] WITNESSES = {1, 2, 3};

    private final SteppedVenue venue = new SteppedVenue();
    private final Crowd crowd = new Crowd(venue, 600);
    private final SpareWitness spare = new SpareWitness(0);
    private final SteppedReplica third = new SteppedReplica(
            venue, new NodeConfig(90, "third", Set.of(NodeRole.GATEWAY), "10.0.3.90", 9_000, Path.of("unused")), 90);
    private long worstLagMillis;

    SlowWitnessTest() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
        third.closeRole();
        third.recordsPerCycle = 20;
        venue.stepAlso(this::step);
        crowd.trade(5, 1_000);
    }

    @ParameterizedTest
    @CsvSource({"19, 25", "15, 40", "15, 19", "10, 25", "5, 15", "3, 25"})
    void aSlowOneStaysCloseBehind(int ordersPerMilli, int offeredPerMilli) {
        third.recordsPerCycle = ordersPerMilli;
        crowd.trade(offeredPerMilli, 14_000);
        worstLagMillis = third.busyCycles = 0;
        crowd.trade(offeredPerMilli, 4_000);

        assertThat(worstLagMillis).isLessThan(1_000);
        assertThat(third.busyCycles).as("no more is refused than it needs").isGreaterThan(3_600);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 600, 900, 3_000})
    void noOrderWaitsForOneThatStallsAndComesBack(int stalledMillis) {
        crowd.trade(17, 1_000);
        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        third.frozen = true;
        crowd.trade(17, stalledMillis);
        third.frozen = false;
        crowd.trade(17, 3_000);

        assertThat(crowd.refusals()).isZero();
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    @Test
    void norForOneThatGetsItsRecordsLate() {
        third.lagNanos = 600_000_000;
        crowd.trade(5, 2_000);
        crowd.trade(15, 3_000);

        assertThat(crowd.refusals()).isZero();
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    @Test
    void oneThatDiesWhileItIsWaitedForIsGivenUp() {
        third.recordsPerCycle = 10;
        crowd.trade(15, 4_000);
        assertThat(spare.awaited()).isEqualTo(3);

        third.frozen = true;
        assertThatNobodyWaitsAfter(2_000);
    }

    @Test
    void andNobodyWaitsForItUntilThen() {
        third.recordsPerCycle = 4;
        crowd.trade(6, 4_000);
        assertThat(spare.awaited()).isEqualTo(3);

        third.frozen = true;
        crowd.trade(6, 400);
        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        long refusals = crowd.refusals();
        crowd.trade(6, 2_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(50);
        assertThat(crowd.refusals()).isEqualTo(refusals);
    }

    @Test
    void oneThatIsFarTooSlowIsGivenUp() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 50);
        crowd.trade(30, 1_000);
        third.recordsPerCycle = 1;
        crowd.trade(30, 3_000);

        assertThatNobodyWaitsAfter(1_000);
    }

    private void assertThatNobodyWaitsAfter(int millis) {
        crowd.trade(15, millis);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        crowd.trade(15, 1_000);
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    private void step(long nowNanos) {
        third.step(nowNanos);
        long applied = third.core().sequence();
        if (applied < venue.sequence.entries.size()) {
            long sequencedNanos = venue.sequence.entries.get((int) applied).timeNanos();
            worstLagMillis = Math.max(worstLagMillis, NANOSECONDS.toMillis(venue.epochNanos() - sequencedNanos));
        }
        long certified = venue.replicas().get(0).core().sequence();
        spare.onAttestation(1, certified);
        spare.onAttestation(2, certified);
        spare.onAttestation(3, applied);
        spare.poll(nowNanos, WITNESSES, certified);
        venue.replicas().forEach(gateway -> gateway.admissionLimit = spare.limit());
    }
}
