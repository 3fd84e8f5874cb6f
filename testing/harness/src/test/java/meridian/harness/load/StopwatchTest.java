package meridian.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.harness.fault.TimeLimits;
import meridian.harness.report.Figures;
import meridian.harness.traffic.Timeline;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import org.junit.jupiter.api.Test;

class StopwatchTest {
    private static final long MILLI = 1_000_000;

    private final Timeline timeline = new Timeline(List.of(phase(1, false), phase(2, true)));
    private final Stopwatch stopwatch = new Stopwatch(timeline);

    @Test
    void aSlowRequestsWaitIsSplitWhereItWasSentAndSequenced() {
        stopwatch.onSend(1_100 * MILLI, 1_300 * MILLI);
        stopwatch.slowOutcomes().onOutcome(1_100 * MILLI, 2_400 * MILLI, 2_500 * MILLI, false);
        stopwatch.slowOutcomes().onOutcome(1_100 * MILLI, 2_400 * MILLI, 3_400 * MILLI, true);
        Measurements measurements = new Measurements();
        stopwatch.addTo(measurements);

        assertThat(SlowOutcomes.describe(measurements, timeline))
                .containsExactly(
                        "due at 1 s, and moved: 1 over 1.5 s, 1 late; on average 200 ms unsent, 1100 until sequenced, 1000 on the way back");
    }

    @Test
    void aStallIsChargedToEveryRequestThatWasDueDuringIt() {
        for (long due = 1_000; due < 3_000; due++) {
            long answered = due >= 2_000 && due < 2_500 ? 2_500 : due + 1;
            stopwatch.onOutcome(due * MILLI, answered * MILLI, true, false);
        }

        var latency = figures().measuredLatency();
        assertThat(latency.p50()).isBetween(1_000L, 1_010L);
        assertThat(latency.p99()).isBetween(480_000L, 485_000L);
        assertThat(latency.worstSecondP99()).isBetween(490_000L, 495_000L);
        assertThat(measurements().worstWaitMicros(2_000 * MILLI, 2_600 * MILLI)).isEqualTo(500_000);
        assertThat(measurements().worstWaitMicros(0, 2_300 * MILLI)).isEqualTo(1_000);
    }

    @Test
    void aBacklogIsClearedWhenItsLastRequestIsAnsweredHoweverLongLaterOnesWait() {
        stopwatch.onOutcome(1_100 * MILLI, 2_300 * MILLI, true, true);
        stopwatch.onOutcome(1_990 * MILLI, 2_700 * MILLI, true, false);
        stopwatch.onOutcome(2_150 * MILLI, 2_950 * MILLI, true, false);

        assertThat(measurements().clearedAfterMicros(2_000 * MILLI)).isEqualTo(700_000);
        assertThat(measurements().clearedAfterMicros(500 * MILLI)).isZero();
    }

    @Test
    void warmUpAndSlowReadersAreLeftOutOfLatency() {
        stopwatch.onOutcome(500 * MILLI, 1_400 * MILLI, true, true);
        stopwatch.onOutcome(1_100 * MILLI, 2_900 * MILLI, false, false);
        stopwatch.onOutcome(1_200 * MILLI, 1_202 * MILLI, true, false);

        assertThat(figures().measuredLatency().max()).isBetween(2_000L, 2_020L);
        assertThat(figures().phases().get(0).shed()).isEqualTo(1);
        assertThat(figures().phases().get(1).shed()).isZero();
    }

    @Test
    void outcomesThatComeAfterTheEndDoNotCountTowardsTheRate() {
        for (long due = 1_000; due < 3_000; due++) {
            stopwatch.onOutcome(due * MILLI, (1_000 + 2 * (due - 1_000)) * MILLI, true, false);
        }

        assertThat(figures().measuredRate()).isEqualTo(500);
    }

    @Test
    void aRefusalIsShedAndTimedButIsNoPartOfTheRate() {
        for (long due = 1_000; due < 2_000; due++) {
            stopwatch.onRefusal(due * MILLI, (due + 3) * MILLI);
        }

        assertThat(figures().shed()).isEqualTo(1_000);
        assertThat(figures().measuredLatency().max()).isBetween(3_000L, 3_030L);
        assertThat(figures().measuredRate()).isZero();
    }

    /** The checker has no record of it, so nothing else would judge it. */
    @Test
    void aRefusalThatComesOverTwoSecondsAfterItWasDueIsNoPass() {
        stopwatch.onRefusal(1_000 * MILLI, 3_001 * MILLI);
        Findings findings = new Findings();
        new TimeLimits(0, findings).judgeLoad(measurements().worstWaitsMicros(), List.of());

        assertThat(findings.counts()).containsOnlyKeys("LOAD_LATE");
    }

    private Measurements measurements() {
        Measurements measurements = new Measurements();
        stopwatch.addTo(measurements);
        return measurements;
    }

    private Figures figures() {
        return new Figures(timeline, measurements());
    }

    private static Phase phase(double seconds, boolean measured) {
        return new Phase(
                seconds,
                1_000,
                measured,
                null,
                0,
                0,
                0,
                0,
                new Mix(1, 0, 0, 0, 0, 0, 0),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                null,
                null,
                0,
                0);
    }
}
