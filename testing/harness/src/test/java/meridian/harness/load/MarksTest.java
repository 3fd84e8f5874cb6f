package meridian.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import meridian.harness.report.Figures;
import meridian.harness.report.Mark;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One second of warm-up, nine measured ones, and a fault that began at 4.25 s. */
class MarksTest {
    private static final long MILLI = 1_000_000;
    private static final FaultWindows FAULT = new FaultWindows(List.of(4_250L));
    private static final Workload WORKLOAD = WorkloadFile.parse("""
            name = "marks"
            sessions = 1
            accounts = 1
            instruments = 1
            book_levels = 1
            pass = { max_shed = 0, max_shed_between_faults = 0, max_p99_ms = 25, max_wait_ms = 500, max_liquidation_lag_ms = 100 }
            phase = [{ seconds = 1, measured = false, mix = { limit = 1 } }, { seconds = 9, mix = { limit = 1 } }]
            """);

    private final Timeline timeline = new Timeline(WORKLOAD.phases());
    private final Stopwatch stopwatch = new Stopwatch(timeline);
    private final LagMeter feed = new LagMeter(NodeRole.MARKETDATA, timeline);
    private final LagMeter dropCopy = new LagMeter(NodeRole.DROPCOPY, timeline);

    MarksTest() {
        feed.startTimeline(0);
        dropCopy.startTimeline(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # due | wait | shed  | missed
            999   | 900  | true  | ''
            2000  | 24   | false | ''
            4249  | 26   | false | max_p99_ms
            4250  | 26   | false | ''
            6249  | 501  | false | max_wait_ms
            6250  | 501  | false | max_p99_ms max_wait_ms
            4249  | 1    | true  | max_shed max_shed_between_faults
            5000  | 1    | true  | max_shed
            """)
    void oneRequest(long dueMillis, long waitMillis, boolean shed, String missed) {
        stopwatch.onOutcome(dueMillis * MILLI, (dueMillis + waitMillis) * MILLI, true, shed);

        assertThat(String.join(" ", missed(0))).isEqualTo(missed);
    }

    @Test
    void marketDataCountsBetweenFaultsUnlessItIsConflated() {
        feed.onConflatedArrival(2_000 * MILLI, 2_100 * MILLI);
        feed.onArrival(5_000 * MILLI, 7_000 * MILLI);
        assertThat(missed(0)).isEmpty();

        feed.onArrival(2_000 * MILLI, 2_026 * MILLI);
        assertThat(missed(0)).containsExactly("max_p99_ms");
    }

    @Test
    void soDoesDropCopy() {
        dropCopy.onArrival(2_000 * MILLI, 2_026 * MILLI);

        assertThat(missed(0)).containsExactly("max_p99_ms");
    }

    @Test
    void aFigureMayEqualItsMark() {
        assertThat(missed(100_000)).isEmpty();
        assertThat(missed(100_001)).containsExactly("max_liquidation_lag_ms");
    }

    @Test
    void withoutFaultsTheFiguresBetweenThemAreTheWholeOnes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int request = 0; request < 90_000; request++) {
            long dueNanos = random.nextLong(1_000 * MILLI, 10_000 * MILLI);
            stopwatch.onSend(dueNanos, dueNanos);
            stopwatch.onOutcome(dueNanos, dueNanos + (long) Math.exp(random.nextDouble(25)), true, false);
        }
        for (int request = 0; request < 70_000; request++) {
            stopwatch.onSend(2_000 * MILLI, 2_000 * MILLI);
            stopwatch.onRefusal(2_000 * MILLI, 2_000 * MILLI);
        }

        Figures figures = figures(FaultWindows.NONE);
        assertThat(figures.latencyBetweenFaults()).isEqualTo(figures.measuredLatency());
        assertThat(figures.shedBetweenFaults()).isEqualTo(70_000);
        assertThat(figures.phases().get(1).executedRate()).isEqualTo(10_000);
    }

    private List<String> missed(long liquidationLagMicros) {
        return Mark.missed(Mark.ofRun(WORKLOAD.marks(), figures(FAULT), liquidationLagMicros));
    }

    private Figures figures(FaultWindows faults) {
        Measurements measurements = new Measurements();
        stopwatch.addTo(measurements);
        stopwatch.addBetweenFaultsTo(measurements, faults);
        feed.addTo(measurements, Measurements.MARKETDATA_LAG, faults);
        dropCopy.addTo(measurements, Measurements.DROPCOPY_LAG, faults);
        return new Figures(timeline, measurements);
    }
}
