package meridian.core.theft;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** What came of one episode: the first breach that the goal asks for, the peak of each measure, and the events. */
final class Verdict {
    private final Goal goal;
    private final double[] peaks = new double[Measure.values().length];
    private final int[] peakSteps = new int[peaks.length];
    private long events;
    private int steps;
    private long records;
    private Breach breach;

    record Breach(Promise promise, String detail) {}

    /** Only these promises end an episode, and only if broken by at least {@code times} the group's money in. */
    record Goal(Set<Promise> promises, double times) {
        static final Goal ANY = new Goal(EnumSet.allOf(Promise.class), 0);
    }

    Verdict(Goal goal) {
        this.goal = goal;
        Arrays.fill(peaks, Double.NEGATIVE_INFINITY);
    }

    void broken(Promise promise, String format, Object... arguments) {
        brokenBy(0, promise, format, arguments);
    }

    /** @param times the size of the breach, over the group's money in */
    void brokenBy(double times, Promise promise, String format, Object... arguments) {
        if (breach == null && goal.promises().contains(promise) && times >= goal.times()) {
            breach = new Breach(promise, format.formatted(arguments));
        }
    }

    void measure(Measure measure, double value) {
        if (value > peaks[measure.ordinal()]) {
            peaks[measure.ordinal()] = value;
            peakSteps[measure.ordinal()] = steps;
        }
    }

    void reached(Event event) {
        events |= 1L << event.ordinal();
    }

    void countStep() {
        steps++;
    }

    void countRecord() {
        records++;
    }

    Breach breach() {
        return breach;
    }

    double peak(Measure measure) {
        return peaks[measure.ordinal()];
    }

    /** How many steps it took to reach the peak. */
    int stepsTo(Measure measure) {
        return peakSteps[measure.ordinal()];
    }

    boolean hasReached(Event event) {
        return (events & 1L << event.ordinal()) != 0;
    }

    long events() {
        return events;
    }

    int steps() {
        return steps;
    }

    long records() {
        return records;
    }
}
