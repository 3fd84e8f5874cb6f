package meridian.harness.watch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The violations that the harness itself finds, besides the checker's. Any thread may add one. */
public final class Findings {
    private static final int EXAMPLES = 5;

    public enum Kind {
        PROCESS_ENDED,
        FAULT_DID_NOT_LAND,
        NOT_RECOVERED,
        SLOW_RECOVERY,
        LOAD_LATE,
        FAULT_AFTER_LOAD,
        NOT_FENCED,
        FENCED_WITHOUT_CAUSE,
        NO_FINAL_HASH,
        CLIENT_GAVE_UP,
        MARKETDATA_BEHIND,
        DROPCOPY_BEHIND,
        RISK_BEHIND,
        WRONG_ANSWER,
        LATE_ANSWER
    }

    private final List<String> lines = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    public synchronized void add(Kind kind, String description, long times) {
        lines.add(description);
        counts.merge(kind.name(), times, Long::sum);
    }

    /** For what can happen thousands of times in a run: all are counted, and the first few described. */
    public synchronized void addOneOfMany(Kind kind, String description) {
        if (counts.merge(kind.name(), 1L, Long::sum) <= EXAMPLES) {
            lines.add(kind + ": " + description);
        }
    }

    public synchronized List<String> inWords() {
        return List.copyOf(lines);
    }

    public synchronized Map<String, Long> counts() {
        return new TreeMap<>(counts);
    }
}
