package meridian.harness.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Shares one thread among thousands of sessions: at once for those that ask, and in rounds for heartbeats and timeouts. */
final class Turns {
    private static final long ROUND_NANOS = 25_000_000;

    /** A write costs both ends about the same however many requests it carries. What a request waits here is charged to the venue (journal/360). */
    private static final long MAKERS_PACE_NANOS = 1_000_000;

    private final List<TraderSession> sessions;
    private final int makers;
    private final Queue<TraderSession> makersAsking = new ArrayDeque<>();
    private final Queue<TraderSession> asking = new ArrayDeque<>();
    /** Apart from the sessions, so that a round passes those at rest without fetching them from memory. */
    private final long[] restsUntilNanos;

    private long roundNanos = RunClock.now();
    private int nextInRound;
    private long makersTurnNanos;

    /**
     * @param sessions by seat; it may still grow to {@code seats}
     * @param makers who have the first seats
     */
    Turns(List<TraderSession> sessions, int seats, int makers) {
        this.makers = makers;
        this.sessions = sessions;
        restsUntilNanos = new long[seats];
    }

    void giveSoon(int seat, TraderSession session) {
        (seat < makers ? makersAsking : asking).add(session);
    }

    void restUntil(int seat, long nanos) {
        restsUntilNanos[seat] = nanos;
    }

    /** Returns how long the thread may wait. */
    long give(long nowNanos) {
        if (nowNanos >= makersTurnNanos && !makersAsking.isEmpty()) {
            makersTurnNanos = nowNanos + MAKERS_PACE_NANOS;
            giveAll(makersAsking, nowNanos);
        }
        giveAll(asking, nowNanos);
        goRound(nowNanos);
        return makersAsking.isEmpty() ? Long.MAX_VALUE : makersTurnNanos - nowNanos;
    }

    private static void giveAll(Queue<TraderSession> queue, long nowNanos) {
        for (int waiting = queue.size(); waiting > 0; waiting--) {
            queue.remove().takeTurn(nowNanos);
        }
    }

    /** A little in every cycle, so that no request waits for thousands of sessions to be visited. */
    private void goRound(long nowNanos) {
        long passed = Math.min(nowNanos - roundNanos, ROUND_NANOS) * sessions.size() / ROUND_NANOS;
        for (; nextInRound < passed; nextInRound++) {
            if (restsUntilNanos[nextInRound] <= nowNanos) {
                sessions.get(nextInRound).takeTurn(nowNanos);
            }
        }
        if (nextInRound == sessions.size()) {
            nextInRound = 0;
            roundNanos = nowNanos;
        }
    }
}
