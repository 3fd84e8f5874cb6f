package meridian.frontend.orders;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Knows which pairs of address and session have had a wrong password in the last second, and so must wait. Counting by session alone would let anybody
 * lock a trader out, and by address alone would let one mistake stop a whole firm. Pairs never share an entry, or a
 * stranger could choose a guess that shares a victim's.
 */
final class LoginThrottle {
    private static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Pair(Object source, int sessionId) {}

    /** Oldest first. It holds a second's failures at most. */
    private final Map<Pair, Long> failedAtNanos = new LinkedHashMap<>();

    boolean mayTry(LoginAttempt attempt, long nowNanos) {
        forgetOld(nowNanos);
        return !failedAtNanos.containsKey(new Pair(attempt.source(), attempt.sessionId()));
    }

    void onFailure(LoginAttempt attempt, long nowNanos) {
        Pair pair = new Pair(attempt.source(), attempt.sessionId());
        failedAtNanos.remove(pair);
        failedAtNanos.put(pair, nowNanos);
    }

    private void forgetOld(long nowNanos) {
        Iterator<Long> oldestFirst = failedAtNanos.values().iterator();
        while (oldestFirst.hasNext() && nowNanos - oldestFirst.next() >= PENALTY_NANOS) {
            oldestFirst.remove();
        }
    }
}
