package meridian.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import meridian.platform.Clock;

/** What happened in a run: a hash of every frame and event with its time, and the events in words. */
public final class Trace {
    private final Clock clock;
    private final List<String> story = new ArrayList<>();
    private final Set<String> events = new TreeSet<>();
    private long hash;

    public Trace(Clock clock) {
        this.clock = clock;
    }

    public void mix(long value) {
        hash = Long.rotateLeft((hash ^ value) * 0x9E37_79B9_7F4A_7C15L, 29) + clock.nanoTime();
    }

    /** The detail stays out of the hash, since it may name a temporary file. */
    public void note(String who, String kind, String detail) {
        mix(31L * who.hashCode() + kind.hashCode());
        saw(kind);
        story.add(clock.nanoTime() / 1_000_000 + " ms  " + who + "  " + kind + "  " + detail);
    }

    /** For what is too frequent to tell. */
    public void saw(String kind) {
        events.add(kind);
    }

    public long hash() {
        return hash;
    }

    public List<String> story() {
        return story;
    }

    /** The kinds that there have been. */
    public Set<String> events() {
        return events;
    }
}
