package meridian.core.theft;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** What came of one episode: the first breach that the goal asks for, the peak of each measure, and the events. */
final class Verdict {
    private final Goal goal;
    private final Peaks peaks = new Peaks();
    private final List<Step> effectiveSteps = new ArrayList<>();
    /** The step being played, until one of its records is accepted. */
    private Step pending;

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
        measure(measure, Shape.NONE, value);
    }

    void measure(Measure measure, int shape, double value) {
        peaks.note(measure, shape, value, effectiveSteps.size());
    }

    void reached(Event event) {
        events |= 1L << event.ordinal();
    }

    void reachedIf(boolean condition, Event event) {
        if (condition) {
            reached(event);
        }
    }

    void beginStep(Step step) {
        steps++;
        pending = step;
    }

    void endStep() {
        pending = null;
    }

    /** The core accepted something. */
    void tookEffect() {
        if (pending != null) {
            effectiveSteps.add(pending);
        }
        pending = null;
    }

    void countRecord() {
        records++;
    }

    Breach breach() {
        return breach;
    }

    List<Peaks.Peak> peaks() {
        return peaks.all();
    }

    /** The plan without the steps that changed nothing. */
    List<Step> effectiveSteps() {
        return effectiveSteps;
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
