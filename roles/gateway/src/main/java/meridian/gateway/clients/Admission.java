package meridian.gateway.clients;

/**
 * Who may send when there is not room for all. A request is <em>in flight</em> until its outcome has come back through this
 * gateway's own replica, so limiting those bounds every queue on the way, ours included.
 *
 * <p>While the desk is crowded, a session that exceeds its share is not read, and waits for a <em>turn</em>. A turn takes
 * dozens of requests at once, since each costs far less in a batch than alone. See {@code journal/092}.
 */
final class Admission {
    /** Every session may have this many, so one that waits for its outcomes is not held back by floods. */
    private static final int ALLOWANCE = 2;

    static final int SHORTEST_TURN = 64;

    private final Line line = new Line();
    private final Pool pool;

    /** Of sessions that never wait for a turn. Were these to take room, a busy price feed could leave none for ever. */
    private int inFlightBesidePool;

    private int inFlight;
    private int borrowed;
    private long answered;
    /** Answered here, but still ahead of a gateway that this one is waiting for. */
    private int outrun;

    private long outageEndNanos;
    private int heldSessions;
    private double activity;
    private boolean leftSomeWaiting;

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
        answered += Math.max(0, before - after);
    }

    /** The same for a session that never waits for a turn. */
    void recountBesidePool(int before, int after) {
        inFlightBesidePool += after - before;
    }

    /** How many requests have ever left the pool. */
    long answered() {
        return answered;
    }

    /** One session's count of recent requests has changed. */
    void addActivity(double change) {
        activity += change;
    }

    void setOutrun(int requests) {
        outrun = requests;
    }

    /** @param venueNanos when an outage ended, while its backlog may still be waiting; otherwise 0 */
    void setOutageEnd(long venueNanos) {
        outageEndNanos = venueNanos;
    }

    /** Whether a session that has no turn must stop here. */
    boolean mustWait(int sessionInFlight, double sessionActivity) {
        boolean crowded = borrowed + outrun >= pool.size() || !line.isEmpty();
        return isSwamped()
                || (outageEndNanos != 0 && !line.isEmpty())
                || (crowded && sessionInFlight > ALLOWANCE + share(sessionActivity));
    }

    /**
     * With thousands of sessions, their allowances alone can be seconds of queue, in which the quiet would wait like the rest.
     * The margin over the pool lets those who have had their turn go on without another.
     */
    private boolean isSwamped() {
        return inFlight - borrowed + outrun >= pool.size() + pool.size() / 4;
    }

    /** Equal shares would all but stop a market maker whenever thousands of small sessions are a few requests behind. */
    private int share(double sessionActivity) {
        return (int) (pool.size() * sessionActivity / Math.max(1, activity));
    }

    void countHeld(int change) {
        heldSessions += change;
    }

    void awaitTurn(LiveSession session) {
        line.join(session);
    }

    int turnLength(int sessionInFlight, double sessionActivity) {
        return Math.max(1, Math.min(SHORTEST_TURN + share(sessionActivity), mostPerSession() - sessionInFlight));
    }

    /** What these sessions have waiting is read before the next call. Returns how many they are. */
    int giveTurns() {
        int turns = 0;
        for (int room = pool.size() - inFlight - outrun; room > 0 && !line.isEmpty(); turns++) {
            line.arrangeFor(outageEndNanos);
            room -= line.giveTurn();
        }
        leftSomeWaiting = !line.isEmpty();
        return turns;
    }

    boolean lacksRoom() {
        return leftSomeWaiting;
    }

    int inFlight() {
        return inFlight + inFlightBesidePool;
    }

    int heldSessions() {
        return heldSessions;
    }
}
