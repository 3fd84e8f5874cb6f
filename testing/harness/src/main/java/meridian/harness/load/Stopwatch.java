package meridian.harness.load;

import java.util.Arrays;
import java.util.stream.Stream;
import meridian.harness.traffic.Timeline;
import org.HdrHistogram.Histogram;

/** Times scheduled requests, from when they were due. Times are on the {@link Timeline}. */
final class Stopwatch {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long DRAIN_ALLOWANCE_NANOS = 120 * SECOND_NANOS;

    private final Timeline timeline;
    private final Histogram[][] latencies;
    private final Histogram sendLateness = Measurements.newHistogram();
    private final Histogram[] quietHalves;
    private final long[] worstWaitsNanos;
    private final long[] lastOutcomesNanos;
    private final long[] due;
    private final long[] answered;
    private final long[] shed;
    private final WaitLog timedWaits = new WaitLog();
    private final WaitLog shedWaits = new WaitLog();
    private final SlowOutcomes slow;

    Stopwatch(Timeline timeline) {
        this.timeline = timeline;
        slow = new SlowOutcomes(timeline);
        latencies = oneForEachSecond();
        worstWaitsNanos =
                new long[(int) ((timeline.endNanos() + DRAIN_ALLOWANCE_NANOS) / Measurements.WAIT_SLOT_NANOS)];
        lastOutcomesNanos = new long[(int) (timeline.endNanos() / Measurements.WAIT_SLOT_NANOS) + 1];
        quietHalves = Stream.generate(Measurements::newHistogram)
                .limit(timeline.phaseCount())
                .toArray(Histogram[]::new);
        due = new long[timeline.phaseCount()];
        answered = new long[timeline.phaseCount()];
        shed = new long[timeline.phaseCount()];
    }

    private Histogram[][] oneForEachSecond() {
        Histogram[][] histograms = new Histogram[timeline.phaseCount()][];
        Arrays.setAll(
                histograms,
                phase -> Stream.generate(Measurements::newHistogram)
                        .limit(timeline.phase(phase).startedSeconds())
                        .toArray(Histogram[]::new));
        return histograms;
    }

    private Histogram at(long dueNanos, Histogram[][] histograms) {
        int phase = timeline.phaseAt(dueNanos);
        return histograms[phase][(int) ((dueNanos - timeline.startNanos(phase)) / SECOND_NANOS)];
    }

    void onSend(long dueNanos, long nowNanos) {
        int phase = timeline.phaseAt(dueNanos);
        due[phase]++;
        slow.onSend(dueNanos, nowNanos);
        if (timeline.phase(phase).measured()) {
            Measurements.record(sendLateness, nowNanos - dueNanos);
        }
    }

    /** An outcome counts towards the rate of the phase in which it arrives, so a venue that falls behind shows it. */
    void onOutcome(long dueNanos, long nowNanos, boolean timed, boolean wasShed) {
        if (nowNanos < timeline.endNanos()) {
            answered[timeline.phaseAt(nowNanos)]++;
        }
        record(dueNanos, nowNanos, timed, wasShed);
    }

    /** It is shed and timed, but is no part of the rate, or a venue that had stopped would seem to keep up. */
    void onRefusal(long dueNanos, long nowNanos) {
        record(dueNanos, nowNanos, true, true);
    }

    private void record(long dueNanos, long nowNanos, boolean timed, boolean wasShed) {
        if (wasShed) {
            shed[timeline.phaseAt(dueNanos)]++;
            shedWaits.add(dueNanos, 0);
        }
        if (timed) {
            Measurements.record(at(dueNanos, latencies), nowNanos - dueNanos);
            timedWaits.add(dueNanos, nowNanos - dueNanos);
            int slot = (int) Math.min(nowNanos / Measurements.WAIT_SLOT_NANOS, worstWaitsNanos.length - 1);
            worstWaitsNanos[slot] = Math.max(worstWaitsNanos[slot], nowNanos - dueNanos);
            int dueSlot = (int) (dueNanos / Measurements.WAIT_SLOT_NANOS);
            lastOutcomesNanos[dueSlot] = Math.max(lastOutcomesNanos[dueSlot], nowNanos);
        }
    }

    SlowOutcomes slowOutcomes() {
        return slow;
    }

    /** Under overload, the sessions that send least show whether the others are held back. */
    void onQuietSessionsOutcome(long dueNanos, long nowNanos) {
        Measurements.record(quietHalves[timeline.phaseAt(dueNanos)], nowNanos - dueNanos);
    }

    void addBetweenFaultsTo(Measurements measurements, FaultWindows faults) {
        Histogram[][] between = oneForEachSecond();
        long[] shedBetween = new long[shed.length];
        timedWaits.forEachOutside(
                faults, (dueNanos, micros, count) -> at(dueNanos, between).recordValueWithCount(micros, count));
        shedWaits.forEachOutside(faults, (dueNanos, micros, count) -> shedBetween[timeline.phaseAt(dueNanos)] += count);
        for (int phase = 0; phase < between.length; phase++) {
            measurements.add(Measurements.betweenFaults(Measurements.shedIn(phase)), shedBetween[phase]);
            for (int second = 0; second < between[phase].length; second++) {
                measurements.add(
                        Measurements.betweenFaults(Measurements.latencyIn(phase, second)), between[phase][second]);
            }
        }
    }

    void addTo(Measurements measurements) {
        for (int phase = 0; phase < latencies.length; phase++) {
            measurements.add(Measurements.dueIn(phase), due[phase]);
            measurements.add(Measurements.answeredIn(phase), answered[phase]);
            measurements.add(Measurements.shedIn(phase), shed[phase]);
            measurements.add(Measurements.quietHalfLatencyIn(phase), quietHalves[phase]);
            for (int second = 0; second < latencies[phase].length; second++) {
                measurements.add(Measurements.latencyIn(phase, second), latencies[phase][second]);
            }
        }
        slow.addTo(measurements);
        measurements.add(Measurements.SEND_LATENESS, sendLateness);
        Arrays.stream(worstWaitsNanos)
                .forEach(nanos -> measurements.worstWaitsMicros().add(nanos / 1_000));
        Arrays.stream(lastOutcomesNanos)
                .forEach(nanos -> measurements.lastOutcomesMicros().add(nanos / 1_000));
    }
}
