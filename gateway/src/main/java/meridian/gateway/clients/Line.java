package meridian.gateway.clients;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The sessions that wait for a turn. The quietest go first, since equal shares of an overloaded venue are too little for
 * nearly everybody. Part of the room goes to whoever has waited longest, so that no flood is held back for ever.
 */
final class Line {
    private static final int QUIETEST_PARTS_TO_OLDEST = 7;

    private record Place(boolean backlogged, double activity, long ticket, LiveSession session) {}

    private final NavigableSet<Place> quietestFirst = new TreeSet<>(Comparator.comparing(Place::backlogged)
            .thenComparingDouble(Place::activity)
            .thenComparingLong(Place::ticket));
    private final Set<Place> oldestFirst = new LinkedHashSet<>();

    private long tickets;
    private long owedToOldest;

    boolean isEmpty() {
        return quietestFirst.isEmpty();
    }

    /** @param backlogged whether its last turn was not enough for it */
    void join(LiveSession session, boolean backlogged) {
        Place place = new Place(backlogged, session.activity(), tickets++, session);
        quietestFirst.add(place);
        oldestFirst.add(place);
    }

    /** Returns the length of the turn. */
    int giveTurn() {
        boolean toOldest = owedToOldest > 0;
        Place place = toOldest ? oldestFirst.iterator().next() : quietestFirst.first();
        quietestFirst.remove(place);
        oldestFirst.remove(place);
        int requests = place.session().takeTurn();
        owedToOldest += toOldest ? -QUIETEST_PARTS_TO_OLDEST * requests : requests;
        return requests;
    }
}
