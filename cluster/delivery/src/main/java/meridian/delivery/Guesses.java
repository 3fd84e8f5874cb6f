package meridian.delivery;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Int2IntCounterMap;

/**
 * What the threads of a clients' port know of wrong passwords. After one, that address waits a second before it hears of that
 * session again. Counting by session alone would let anybody lock a trader out, and by address alone would let one mistake stop
 * a whole firm.
 */
public final class Guesses {
    /** Of one session, at a port. Replicas make such checks wait in line, and a short line keeps the owner's wait short. */
    public static final int MOST_CHECKS = 32;

    /** An address that has had a password wrong leaves the other places to those that have not. */
    private static final int MOST_CHECKS_FOR_SUSPECTS = 8;

    private static final long PENALTY_NANOS = SECONDS.toNanos(1);
    private static final long SUSPICION_NANOS = MINUTES.toNanos(1);

    public record Attempt(Object source, int sessionId) {}

    // Oldest first. The rate of logins bounds them.
    private final Map<Attempt, Long> failedAtNanos = new LinkedHashMap<>();
    private final Map<Object, Long> suspectedAtNanos = new LinkedHashMap<>();

    private final Int2IntCounterMap checksBySession = new Int2IntCounterMap(0);

    /** What is left of the penalty, or 0. */
    public synchronized long waitNanos(Attempt attempt, long nowNanos) {
        forget(failedAtNanos, nowNanos - PENALTY_NANOS);
        Long sinceNanos = failedAtNanos.get(attempt);
        return sinceNanos == null ? 0 : Math.max(1, sinceNanos + PENALTY_NANOS - nowNanos);
    }

    /** Returns whether the replicas may be asked now. If so, {@link #endCheck} must follow. */
    public synchronized boolean beginCheck(Attempt attempt, long nowNanos) {
        forget(suspectedAtNanos, nowNanos - SUSPICION_NANOS);
        int most = suspectedAtNanos.containsKey(attempt.source()) ? MOST_CHECKS_FOR_SUSPECTS : MOST_CHECKS;
        if (checksBySession.get(attempt.sessionId()) >= most) {
            return false;
        }
        checksBySession.incrementAndGet(attempt.sessionId());
        return true;
    }

    public synchronized void endCheck(Attempt attempt) {
        checksBySession.decrementAndGet(attempt.sessionId());
    }

    /**
     * Returns whether the verdict may be acted on. Many connections can have asked before the first of them is refused. Admitting
     * the right one among them would tell as much as refusing the others, so all of them wait.
     */
    public synchronized boolean takeVerdict(Attempt attempt, boolean admitted, long nowNanos) {
        if (waitNanos(attempt, nowNanos) > 0) {
            return false;
        }
        if (!admitted) {
            onFailure(attempt, nowNanos);
        }
        return true;
    }

    public synchronized void onFailure(Attempt attempt, long nowNanos) {
        failedAtNanos.remove(attempt);
        failedAtNanos.put(attempt, nowNanos);
        suspectedAtNanos.remove(attempt.source());
        suspectedAtNanos.put(attempt.source(), nowNanos);
    }

    private static void forget(Map<?, Long> sinceNanos, long throughNanos) {
        Iterator<Long> oldestFirst = sinceNanos.values().iterator();
        while (oldestFirst.hasNext() && throughNanos - oldestFirst.next() >= 0) {
            oldestFirst.remove();
        }
    }
}
