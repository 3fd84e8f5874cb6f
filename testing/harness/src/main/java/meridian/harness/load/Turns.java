package meridian.harness.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Shares one thread among thousands of sessions: at once for those that ask, and in rounds for heartbeats and timeouts. */
final class Turns {
    private static final long ROUND_NANOS = 25_000_000;

    private final List<TraderSession> sessions;
    private final Queue<TraderSession> asking = new ArrayDeque<>();
    /** Apart from the sessions, so that a round passes those at rest without fetching them from memory. */
    private final long[] restsUntilNanos;

    private long roundNanos = RunClock.now();
    private int nextInRound;

    /** @param sessions by seat; it may still grow to {@code seats} */
    Turns(List<TraderSession> sessions, int seats) {
        this.sessions = sessions;
        restsUntilNanos = new long[seats];
    }

    void giveSoon(TraderSession session) {
        asking.add(session);
    }

    void restUntil(int seat, long nanos) {
        restsUntilNanos[seat] = nanos;
    }

    void give(long nowNanos) {
        for (int waiting = asking.size(); waiting > 0; waiting--) {
            asking.remove().takeTurn(nowNanos);
        }
        goRound(nowNanos);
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
