package meridian.replica.archive;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The notes that said that an engine was there, for a snapshotter that was away at the time or has lost its disk. A front end repeats
 * receipts, but never speaks again of an engine that has left, and an archive keeps nothing for one that it has not heard of.
 */
final class RecentVisits {
    private static final int MOST_NOTES = 1 << 13;

    interface Handler {
        void onVisit(long stream, int engine, long from, long through);
    }

    private record Visit(long stream, int engine, long from) {}

    private record LastWord(long through, long atNanos) {}

    // Oldest word first. They are apart, so that one engine's many connections do not push out another engine.
    private final Map<Visit, LastWord> engines = new LinkedHashMap<>();
    private final Map<Visit, LastWord> connections = new LinkedHashMap<>();
    private final long keepNanos;

    RecentVisits(long keepNanos) {
        this.keepNanos = keepNanos;
    }

    /** For any note of an engine's. One with a negative beginning is a connection's span of numbers. */
    void add(long stream, int engine, long from, long through, long nowNanos) {
        put(engines, new Visit(stream, engine, 0), new LastWord(0, nowNanos));
        if (from < 0) {
            put(connections, new Visit(stream, engine, from), new LastWord(through, nowNanos));
        }
    }

    void repeat(long nowNanos, Handler handler) {
        for (Map<Visit, LastWord> notes : List.of(engines, connections)) {
            notes.values().removeIf(word -> nowNanos - word.atNanos() > keepNanos);
            notes.forEach(
                    (visit, word) -> handler.onVisit(visit.stream(), visit.engine(), visit.from(), word.through()));
        }
    }

    private static void put(Map<Visit, LastWord> notes, Visit visit, LastWord word) {
        notes.remove(visit);
        notes.put(visit, word);
        if (notes.size() > MOST_NOTES) {
            notes.remove(notes.keySet().iterator().next());
        }
    }
}
