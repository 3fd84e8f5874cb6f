package meridian.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class LagMeterTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void keepsTheWorstOfWhatCameOverTwoSecondsLate() {
        Phase phase = new Phase(
                9,
                1,
                true,
                Phase.Arrivals.POISSON,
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
        LagMeter meter = new LagMeter(NodeRole.DROPCOPY, new Timeline(List.of(phase)));
        meter.startTimeline(0);
        meter.onArrival(SECOND, 3 * SECOND);
        meter.onArrival(2 * SECOND, 4 * SECOND + 1);
        meter.onArrival(3 * SECOND, 6 * SECOND);
        meter.onArrival(3 * SECOND + 1, 7 * SECOND);

        Measurements measurements = new Measurements();
        meter.addTo(measurements, Measurements.DROPCOPY_LAG, FaultWindows.NONE);

        assertThat(measurements.delays())
                .containsExactlyInAnyOrder(
                        new Delay(NodeRole.DROPCOPY, null, 2 * SECOND, 4 * SECOND + 1),
                        new Delay(NodeRole.DROPCOPY, null, 3 * SECOND + 1, 7 * SECOND));
    }
}
