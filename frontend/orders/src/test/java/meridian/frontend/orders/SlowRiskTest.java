package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No outcome waits for a risk replica, and yet the desks admit no more than one can follow. The other replicas carry 20 orders a millisecond. */
@Tag("slow")
class SlowRiskTest {
    private static final int REPORT_MILLIS = 50;

    private final SteppedVenue venue = new SteppedVenue();
    private final Crowd crowd = new Crowd(venue, 600);
    private final List<RiskReplica> risk = new ArrayList<>();

    SlowRiskTest() {
        venue.replicas().forEach(replica -> replica.recordsPerCycle = 20);
    }

    @ParameterizedTest
    @CsvSource({"15, 40", "15, 19"})
    void theFasterRiskReplicaKeepsUpWithAnOverload(int ordersPerMilli, int offeredPerMilli) {
        RiskReplica slow = startRisk(ordersPerMilli);
        crowd.trade(offeredPerMilli, 10_000);

        assertThat(slow.worstLagMillis).isLessThan(1_200);
        assertThat(slow.replica.busyCycles).as("no more is shed than it needs").isGreaterThan(9_000);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    @Test
    @ExpectedToFail(value = "C2: nothing bounds the slower risk replica", withExceptions = AssertionError.class)
    void soDoesTheSlower() {
        assertThat(worstLagOfTheSlower(10, 5_000)).isLessThan(2_000);
    }

    @Test
    @ExpectedToFail(value = "C2: nothing bounds the slower risk replica", withExceptions = AssertionError.class)
    void evenAtAQuarterOfTheSpeed() {
        assertThat(worstLagOfTheSlower(5, 5_000)).isLessThan(2_000);
    }

    @Test
    @ExpectedToFail(value = "C2: nothing bounds the slower risk replica", withExceptions = AssertionError.class)
    void oneThatIsALittleSlowerKeepsUpForAsLongAsItLasts() {
        assertThat(worstLagOfTheSlower(17, 16_000)).isLessThan(2_000);
    }

    private long worstLagOfTheSlower(int ordersPerMilli, int overloadMillis) {
        startRisk(20);
        RiskReplica slower = startRisk(ordersPerMilli);
        crowd.trade(25, overloadMillis);
        return slower.worstLagMillis;
    }

    /** The witnesses have room for all of this. */
    @ParameterizedTest
    @ValueSource(ints = {5, 10, 15, 17})
    void aSlowerOneCostsNoOrderAndNoWaitWhileAnotherKeepsUp(int ordersPerMilli) {
        RiskReplica faster = startRisk(20);
        startRisk(ordersPerMilli);
        crowd.trade(20, 8_000);

        assertThat(crowd.refusals()).isZero();
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
        assertThat(faster.worstLagMillis).isLessThan(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 15, 17})
    void norDoesItSlowAnOverloadedVenue(int ordersPerMilli) {
        RiskReplica faster = startRisk(20);
        startRisk(ordersPerMilli);
        crowd.trade(25, 8_000);

        assertThat(faster.worstLagMillis).isLessThan(2_000);
        assertThat(faster.replica.busyCycles)
                .as("no more is shed than the venue needs")
                .isGreaterThan(7_800);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);
    }

    /** As after a snapshot, on a machine that has just enough speed. */
    @Test
    void noOrderWaitsForOneThatHasLostASecondAndHoldsItsDistance() {
        startRisk(20);
        RiskReplica saving = startRisk(20);
        crowd.trade(15, 2_000);
        saving.replica.recordsPerCycle = 12;
        crowd.trade(15, 4_500);
        saving.replica.recordsPerCycle = 15;
        crowd.trade(15, 3_000);

        assertThat(saving.worstLagMillis).isBetween(800L, 2_000L);
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    @Test
    void norForTheOnlyOneIfThatHasLostHalfASecond() {
        RiskReplica only = startRisk(14);
        crowd.trade(15, 7_000);
        only.replica.recordsPerCycle = 15;
        crowd.trade(15, 1_500);

        assertThat(only.worstLagMillis).isBetween(450L, 1_000L);
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    @Test
    void oneThatGoesOnGettingSlowerIsGivenUp() {
        startRisk(20);
        RiskReplica failing = startRisk(20);
        for (int ordersPerMilli = 17; ordersPerMilli >= 7; ordersPerMilli -= 2) {
            failing.replica.recordsPerCycle = ordersPerMilli;
            crowd.trade(15, 2_500);
        }
        crowd.trade(15, 3_000);

        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        crowd.trade(15, 1_000);
        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    /** One is dead, or its core has stopped and it repeats itself, or it is slow beside one that is not. */
    @ParameterizedTest
    @ValueSource(strings = {"dead", "stopped", "slower"})
    void noOrderWaitsForOneThatCannotBeHelpedOrIsNotNeeded(String trouble) {
        RiskReplica troubled = startRisk(20);
        crowd.trade(15, 500);
        switch (trouble) {
            case "dead" -> troubled.replica.frozen = true;
            case "stopped" -> troubled.replica.cutFromStream = true;
            default -> {
                troubled.replica.recordsPerCycle = 5;
                startRisk(200);
            }
        }
        crowd.trade(15, 2_000);

        assertThat(crowd.worstWaitMillis()).isLessThan(50);
    }

    @Test
    void theOnlyOneCannotStopTradingHoweverSlowItIs() {
        startRisk(1);
        crowd.trade(8, 8_000);
        assertThat(crowd.worstWaitMillis()).isLessThan(2_000);

        crowd.traders.forEach(trader -> trader.longestWaitMillis = 0);
        crowd.trade(8, 2_000);
        assertThat(crowd.worstWaitMillis()).as("once it has been given up").isLessThan(50);
    }

    private RiskReplica startRisk(int ordersPerMilli) {
        risk.add(new RiskReplica(90 + risk.size(), ordersPerMilli));
        return risk.get(risk.size() - 1);
    }

    private final class RiskReplica {
        private final SteppedReplica replica;
        private long worstLagMillis;

        RiskReplica(int id, int ordersPerMilli) {
            NodeConfig config = new NodeConfig(
                    id, "risk-" + id, Set.of(NodeRole.GATEWAY), "10.0.3." + id, 100 * id, Path.of("unused"));
            replica = new SteppedReplica(venue, config, id);
            replica.closeRole();
            replica.recordsPerCycle = ordersPerMilli;
            venue.stepAlso(this::step);
        }

        private void step(long nowNanos) {
            replica.step(nowNanos);
            long applied = replica.core().sequence();
            if (applied < venue.sequence.entries.size()) {
                long sequencedNanos = venue.sequence.entries.get((int) applied).timeNanos();
                worstLagMillis = Math.max(worstLagMillis, NANOSECONDS.toMillis(venue.epochNanos() - sequencedNanos));
            }
            if (!replica.frozen && NANOSECONDS.toMillis(nowNanos) % REPORT_MILLIS == 0) {
                venue.replicas().forEach(gateway -> gateway.appliedByRisk = Math.max(gateway.appliedByRisk, applied));
            }
        }
    }
}
