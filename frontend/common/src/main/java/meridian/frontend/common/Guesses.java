package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * After a wrong password, that address waits a second before it hears of that session again, on any of the port's threads.
 * Counting by session alone would let anybody lock a trader out, and by address alone would let one mistake stop a whole firm.
 */
final class Guesses {
    private static final long PENALTY_NANOS = SECONDS.toNanos(1);

    record Attempt(Object source, int sessionId) {}

    /** Oldest first. The rate of logins bounds it. */
    private final Map<Attempt, Long> failedAtNanos = new LinkedHashMap<>();

    synchronized boolean mustWait(Attempt attempt, long nowNanos) {
        Iterator<Long> oldestFirst = failedAtNanos.values().iterator();
        while (oldestFirst.hasNext() && nowNanos - oldestFirst.next() >= PENALTY_NANOS) {
            oldestFirst.remove();
        }
        return failedAtNanos.containsKey(attempt);
    }

    /**
     * Returns whether the verdict may be acted on. Many connections can have asked before the first of them is refused. Admitting
     * the right one among them would tell as much as refusing the others, so all of them wait.
     */
    synchronized boolean takeVerdict(Attempt attempt, boolean admitted, long nowNanos) {
        if (mustWait(attempt, nowNanos)) {
            return false;
        }
        if (!admitted) {
            failedAtNanos.put(attempt, nowNanos);
        }
        return true;
    }
}
