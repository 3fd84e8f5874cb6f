package meridian.sequencer.apply;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import meridian.stream.block.HistoryEnd;

/** How far replicas and backups know the history to have gone. Their word proves a loss, but cannot mend it. Any thread may call. */
public final class Sightings {
    /** By sender. One that has fallen silent has still proved the loss. */
    private final Map<Integer, HistoryEnd> newest = new ConcurrentHashMap<>();

    public record Sighting(int senderId, long sequence) {}

    void add(int senderId, HistoryEnd seen) {
        newest.put(senderId, seen);
    }

    /** For while there is a leader, whose history stands. */
    void forget() {
        newest.clear();
    }

    Optional<Sighting> furthest(Predicate<HistoryEnd> wanted) {
        return newest.entrySet().stream()
                .filter(seen -> wanted.test(seen.getValue()))
                .map(seen -> new Sighting(seen.getKey(), seen.getValue().sequence()))
                .max(Comparator.comparingLong(Sighting::sequence));
    }
}
