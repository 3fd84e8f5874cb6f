package meridian.replica.archive;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The notes that said that an engine was there, for a snapshotter that was away at the time. A front end repeats receipts, but never
 * speaks again of an engine that has left, and an archive keeps nothing for one that it has not heard of.
 */
final class RecentVisits {
    /** A snapshotter may have died before it had saved what it was last told. */
    private static final long UNSAVED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int MOST_VISITS = 1 << 14;

    interface Handler {
        void onVisit(long stream, int engine, long from, long through);
    }

    private record Visit(long stream, int engine, long from) {}

    private record LastWord(long through, long atNanos) {}

    /** Oldest word first. */
    private final Map<Visit, LastWord> visits = new LinkedHashMap<>();

    /** @param allAnsweredNanos every snapshotter has answered since then */
    void add(long stream, int engine, long from, long through, long nowNanos, long allAnsweredNanos) {
        Visit visit = new Visit(stream, engine, from);
        visits.remove(visit);
        visits.put(visit, new LastWord(through, nowNanos));
        for (Iterator<LastWord> oldest = visits.values().iterator(); oldest.hasNext(); oldest.remove()) {
            if (mayBeUnknown(oldest.next(), allAnsweredNanos) && visits.size() <= MOST_VISITS) {
                return;
            }
        }
    }

    /** For a snapshotter that last answered at that time. */
    void repeatSince(long answeredNanos, Handler handler) {
        visits.forEach((visit, word) -> {
            if (mayBeUnknown(word, answeredNanos)) {
                handler.onVisit(visit.stream(), visit.engine(), visit.from(), word.through());
            }
        });
    }

    private static boolean mayBeUnknown(LastWord word, long answeredNanos) {
        return answeredNanos - word.atNanos() < UNSAVED_NANOS;
    }
}
