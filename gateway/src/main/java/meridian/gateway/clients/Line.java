package meridian.gateway.clients;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The sessions that wait for a turn. The quietest go first, since equal shares of an overloaded venue are too little for
 * nearly everybody. Part of the room goes to whoever has waited longest, so that no flood is held back for ever.
 */
final class Line {
    private static final int QUIETEST_PARTS_TO_OLDEST = 7;
    /** A session keeps its place until its demand has grown by this much, so it can be sent back only a few times. */
    private static final double TOLERATED_GROWTH = 1.25;

    private record Place(double demand, long ticket, LiveSession session) {}

    private final NavigableSet<Place> quietestFirst =
            new TreeSet<>(Comparator.comparingDouble(Place::demand).thenComparingLong(Place::ticket));
    private final Map<LiveSession, Place> oldestFirst = new LinkedHashMap<>();

    private long tickets;
    private long owedToOldest;

    boolean isEmpty() {
        return quietestFirst.isEmpty();
    }

    void join(LiveSession session) {
        place(session, session.activity());
    }

    /** Returns about how many requests the turn will bring. */
    int giveTurn() {
        boolean toOldest = owedToOldest > 0;
        Place place = toOldest ? oldest() : quietest();
        quietestFirst.remove(place);
        oldestFirst.remove(place.session());
        int requests = place.session().takeTurn();
        owedToOldest += toOldest ? -QUIETEST_PARTS_TO_OLDEST * requests : requests;
        return requests;
    }

    private Place oldest() {
        Place oldest = oldestFirst.values().iterator().next();
        oldest.session().measureDemand();
        return oldest;
    }

    /** Looking into a socket is dear, so only whoever seems to be next is looked at. The others can only have grown louder. */
    private Place quietest() {
        while (true) {
            Place first = quietestFirst.first();
            double demand = first.session().measureDemand();
            if (demand <= first.demand() * TOLERATED_GROWTH + 1) {
                return first;
            }
            quietestFirst.remove(first);
            place(first.session(), demand);
        }
    }

    private void place(LiveSession session, double demand) {
        Place place = new Place(demand, tickets++, session);
        quietestFirst.add(place);
        oldestFirst.put(session, place);
    }
}
