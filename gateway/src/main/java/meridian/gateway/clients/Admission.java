package meridian.gateway.clients;

/**
 * Who may send when there is not room for all. A request is <em>in flight</em> until its outcome has come back through this
 * gateway's own replica, so limiting those bounds every queue on the way, ours included.
 *
 * <p>While the desk is crowded, a session that exceeds its share is not read, and waits for a <em>turn</em>. A turn takes
 * dozens of requests at once, since each costs far less in a batch than alone. See {@code journal/092}.
 */
final class Admission {
    /** Every session may have this many, so one that waits for its outcomes is never held back by the others. */
    private static final int ALLOWANCE = 2;

    private static final int SHORTEST_TURN = 64;
    /** Most turns are not used up, so up to this many times the room is given out. */
    private static final int MOST_OVERBOOKING = 8;

    private final Line line = new Line();
    private final Pool pool;

    private int inFlight;
    private int borrowed;
    private int heldSessions;
    private double activity;
    private boolean leftSomeWaiting;
    /** Requests allowed by recent turns, and how many of those were sent. Both are halved as they pass the pool. */
    private long offered;

    private long used;

    Admission(Pool pool) {
        this.pool = pool;
    }

    int mostPerSession() {
        return pool.largestPart();
    }

    /** One session's count of requests in flight has changed. */
    void recount(int before, int after) {
        inFlight += after - before;
        borrowed += Math.max(after, ALLOWANCE) - Math.max(before, ALLOWANCE);
    }

    /** One session's count of recent requests has changed. */
    void addActivity(double change) {
        activity += change;
    }

    /** Whether a session that has no turn must stop here. */
    boolean isOverItsShare(int sessionInFlight, double sessionActivity) {
        return (borrowed >= pool.size() || !line.isEmpty()) && sessionInFlight > ALLOWANCE + share(sessionActivity);
    }

    /** Equal shares would all but stop a market maker whenever thousands of small sessions are a few requests behind. */
    private int share(double sessionActivity) {
        return (int) (pool.size() * sessionActivity / Math.max(1, activity));
    }

    void countHeld(int change) {
        heldSessions += change;
    }

    void awaitTurn(LiveSession session, boolean backlogged) {
        line.join(session, backlogged);
    }

    int turnLength(int sessionInFlight, double sessionActivity) {
        return Math.max(1, Math.min(SHORTEST_TURN + share(sessionActivity), mostPerSession() - sessionInFlight));
    }

    /** What these sessions have waiting is read before the next call. Returns how many they are. */
    int giveTurns() {
        if (line.isEmpty()) {
            leftSomeWaiting = false;
            offered = used = 0;
            return 0;
        }
        long room = (long) (pool.size() - borrowed) * Math.max(1, Math.min(MOST_OVERBOOKING, offered / (used + 1)));
        if (offered > pool.size()) {
            offered /= 2;
            used /= 2;
        }
        int turns = 0;
        for (; room > 0 && !line.isEmpty(); turns++) {
            int requests = line.giveTurn();
            room -= requests;
            offered += requests;
        }
        leftSomeWaiting = !line.isEmpty();
        return turns;
    }

    void onRequestInTurn() {
        used++;
    }

    boolean lacksRoom() {
        return leftSomeWaiting;
    }

    int inFlight() {
        return inFlight;
    }

    int heldSessions() {
        return heldSessions;
    }
}
