package meridian.history;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.stream.block.Timelines;

/** The checkpoints that lie ahead of the database. Witnesses soon forget their chain values, so they are gathered even while it is down. */
final class Checkpoints {
    /** A day's worth. Beyond them the role falls back on a second replay. */
    private static final int MOST_ASKED = 200_000;

    private final NavigableMap<Long, Checkpoint> bySequence = new TreeMap<>();

    void add(Checkpoint checkpoint) {
        if (checkpoint instanceof Checkpoint.Passed || bySequence.size() < MOST_ASKED) {
            bySequence.put(checkpoint.sequence(), checkpoint);
        }
    }

    /** Null if there is none yet. */
    Checkpoint firstAfter(long sequence) {
        Map.Entry<Long, Checkpoint> next = bySequence.higherEntry(sequence);
        return next == null ? null : next.getValue();
    }

    void drop(Checkpoint checkpoint) {
        bySequence.remove(checkpoint.sequence());
    }

    void dropThrough(long sequence) {
        bySequence.headMap(sequence, true).clear();
    }

    void keepOnlyThoseOf(Timelines venue) {
        bySequence.values().removeIf(checkpoint -> checkpoint.timelineId() != venue.idAt(checkpoint.sequence()));
    }
}
