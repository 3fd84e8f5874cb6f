package meridian.frontend.orders;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sessions whose requests wait for {@link Credits}. They take turns, so the busiest wait and the others hardly do. One that
 * had nothing in flight goes ahead for its first turn.
 */
final class Turns {
    /** So that the busy are served however many quiet sessions there are. */
    private static final int QUIET_REQUESTS_PER_BUSY = 3;

    private final Credits credits;
    private final Queue<RequestFlow> quiet = new ArrayDeque<>();
    private final Queue<RequestFlow> busy = new ArrayDeque<>();

    private long owedToBusy;
    private long emptyNanos;

    Turns(Credits credits, long nowNanos) {
        this.credits = credits;
        emptyNanos = nowNanos;
    }

    boolean mayGoAtOnce() {
        return credits.areLeft() && waiting() == 0;
    }

    void join(RequestFlow session, boolean isQuiet) {
        (isQuiet ? quiet : busy).add(session);
    }

    /** Returns how many turns there were. */
    int give(long nowNanos) {
        int turns = 0;
        for (; waiting() > 0 && credits.areLeft(); turns++) {
            if (busy.isEmpty()) {
                owedToBusy = 0;
                quiet.remove().takeTurn();
            } else if (quiet.isEmpty() || owedToBusy > 0) {
                // The quiet save up no more than one long turn entitles them to.
                owedToBusy = Math.max(
                        -QUIET_REQUESTS_PER_BUSY * RequestFlow.LONGEST_TURN,
                        owedToBusy - QUIET_REQUESTS_PER_BUSY * busy.remove().takeTurn());
            } else {
                owedToBusy += quiet.remove().takeTurn();
            }
        }
        if (waiting() == 0) {
            emptyNanos = nowNanos;
        }
        return turns;
    }

    int waiting() {
        return quiet.size() + busy.size();
    }

    /** For how long somebody has been waiting without a break. */
    long crowdedNanos(long nowNanos) {
        return nowNanos - emptyNanos;
    }
}
