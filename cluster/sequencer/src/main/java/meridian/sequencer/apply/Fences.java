package meridian.sequencer.apply;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;

/** The last few times that this member was shown to be the one in the wrong, in the form that replicas report too. */
final class Fences {
    private static final int KEPT = 16;

    private final Clock clock;
    private final List<Map<String, Object>> fences = new CopyOnWriteArrayList<>();

    Fences(Clock clock) {
        this.clock = clock;
    }

    /** Fingerprints are compared now and then, so the number is the first that may have been wrong. */
    void add(long firstSuspectSequence, String reason) {
        if (fences.size() == KEPT) {
            fences.remove(0);
        }
        long epochMillis = TimeUnit.NANOSECONDS.toMillis(clock.epochNanos());
        fences.add(Map.of("first_divergent_seq", firstSuspectSequence, "reason", reason, "at_ms", epochMillis));
    }

    /** From any thread. */
    List<Map<String, Object>> list() {
        return List.copyOf(fences);
    }
}
