package meridian.frontend.orders;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sessions whose requests wait for {@link Credits}. They take turns, so the busiest wait and the others hardly do. The quiet
 * go ahead: those that have lately sent under half as much as the average session that waits. Having nothing in flight would
 * not tell them apart, since with very many sessions nearly all have nothing.
 */
final class Turns {
    /** So that the busy are served however many quiet sessions there are. */
    private static final int QUIET_REQUESTS_PER_BUSY = 3;

    /** A quiet session may be this many requests ahead of its rate. */
    private static final int QUIET_BURST = 2;

    /** One that stops flooding is soon quiet again. */
    private static final int LONGEST_MEMORY = 16;

    private final Credits credits;
    private final Queue<RequestFlow> quiet = new ArrayDeque<>();
    private final Queue<RequestFlow> busy = new ArrayDeque<>();

    /** How many requests a session could have had waiting so far, and still be quiet. */
    private double quietMark;

    private long owedToBusy;
    private long emptyNanos;

    Turns(Credits credits, long nowNanos) {
        this.credits = credits;
        emptyNanos = nowNanos;
    }

    boolean mayGoAtOnce() {
        return credits.areLeft() && waiting() == 0;
    }

    /** Counts a request that has to wait. Returns its session's new mark, given the last. */
    double count(double mark) {
        quietMark += 0.5 / (waiting() + 1);
        return Math.min(quietMark + LONGEST_MEMORY, Math.max(mark, quietMark - QUIET_BURST) + 1);
    }

    /** Returns whether it counts as quiet. */
    boolean join(RequestFlow session, double mark) {
        boolean isQuiet = mark <= quietMark;
        (isQuiet ? quiet : busy).add(session);
        return isQuiet;
    }

    /** Returns how many turns there were. */
    int give(long nowNanos) {
        int turns = 0;
        for (; waiting() > 0 && credits.areLeft(); turns++) {
            if (!quiet.isEmpty() && !quiet.element().isStillQuiet(quietMark)) {
                busy.add(quiet.remove()); // At the start of a crowd everybody looks quiet.
            } else if (busy.isEmpty()) {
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
            quietMark +=
                    turns > 0 ? LONGEST_MEMORY + QUIET_BURST : 0; // The crowd is over, and everybody starts afresh.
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
