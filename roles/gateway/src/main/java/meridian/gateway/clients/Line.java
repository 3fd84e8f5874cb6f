package meridian.gateway.clients;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The sessions that wait for a turn. The quietest go first, since equal shares of an overloaded venue are too little for
 * nearly everybody. The backlog of an outage is different: there is soon room for all, and the longest wait is least if
 * requests go in the order that they were made. Either way part of the room goes to whoever has been in line longest, so
 * that nobody is held back for ever.
 */
final class Line {
    private static final int FIRST_PARTS_TO_OLDEST = 7;
    /** A session keeps its place until its demand has grown by this much, so it can be sent back only a few times. */
    private static final double TOLERATED_GROWTH = 1.25;

    /** Among those who have waited equally long the loudest go first, since their backlogs take the most round trips. */
    private record Place(long waitingSinceNanos, double demand, long ticket, LiveSession session) {
        double rank() {
            return waitingSinceNanos == 0 ? demand : -demand;
        }
    }

    private final NavigableSet<Place> inOrder = new TreeSet<>(Comparator.comparingLong(Place::waitingSinceNanos)
            .thenComparingDouble(Place::rank)
            .thenComparingLong(Place::ticket));
    private final Map<LiveSession, Place> oldestFirst = new LinkedHashMap<>();

    private long tickets;
    private long owedToOldest;
    /** 0 unless the line is in the order for a backlog. */
    private long outageEndNanos;

    boolean isEmpty() {
        return inOrder.isEmpty();
    }

    void join(LiveSession session) {
        place(session, session.activity());
    }

    /** @param endNanos the venue time at which an outage has just ended, or 0 if none has */
    void arrangeFor(long endNanos) {
        if (endNanos != outageEndNanos) {
            outageEndNanos = endNanos;
            inOrder.clear();
            oldestFirst.keySet().forEach(this::join);
        }
    }

    /** Returns about how many requests the turn will bring. */
    int giveTurn() {
        boolean toOldest = owedToOldest > 0;
        Place place = toOldest ? oldest() : first();
        inOrder.remove(place);
        oldestFirst.remove(place.session());
        int requests = place.session().takeTurn(place.waitingSinceNanos());
        owedToOldest += toOldest ? -FIRST_PARTS_TO_OLDEST * requests : requests;
        return requests;
    }

    private Place oldest() {
        Place oldest = oldestFirst.values().iterator().next();
        oldest.session().measureDemand();
        return oldest;
    }

    /** Looking into a socket is dear, so only whoever seems to be next is looked at. The others can only have grown louder. */
    private Place first() {
        while (true) {
            Place first = inOrder.first();
            double demand = first.session().measureDemand();
            if (outageEndNanos != 0 || demand <= first.demand() * TOLERATED_GROWTH + 1) {
                return first;
            }
            inOrder.remove(first);
            place(first.session(), demand);
        }
    }

    private void place(LiveSession session, double demand) {
        long waitingSinceNanos = outageEndNanos == 0 ? 0 : Math.max(outageEndNanos, session.readUpToNanos());
        Place place = new Place(waitingSinceNanos, demand, tickets++, session);
        inOrder.add(place);
        oldestFirst.put(session, place);
    }
}
