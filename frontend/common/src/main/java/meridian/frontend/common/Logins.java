package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import meridian.platform.Allowance;

/**
 * Puts one thread's logins to the replicas, in turn and no faster than 10,000 a second. After a wrong password, that address
 * waits a second before it may try that session again. Counting by session alone would let anybody lock a trader out, and by
 * address alone would let one mistake stop a whole firm.
 */
final class Logins {
    private static final long COST_NANOS = MICROSECONDS.toNanos(100);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(3);
    private static final long PENALTY_NANOS = SECONDS.toNanos(1);

    record Attempt(Object source, int sessionId) {}

    private final Queue<Login> waiting = new ArrayDeque<>();
    private final Allowance allowance;

    /** Oldest first. The rate of logins bounds it. */
    private final Map<Attempt, Long> failedAtNanos = new LinkedHashMap<>();

    Logins(long nowNanos) {
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    void add(Login login) {
        waiting.add(login);
    }

    boolean mustWait(Attempt attempt) {
        return failedAtNanos.containsKey(attempt);
    }

    void onFailure(Attempt attempt, long nowNanos) {
        failedAtNanos.putIfAbsent(attempt, nowNanos);
    }

    boolean anyWaiting() {
        return !waiting.isEmpty();
    }

    int poll(long nowNanos) {
        if (!failedAtNanos.isEmpty()) {
            Iterator<Long> oldestFirst = failedAtNanos.values().iterator();
            while (oldestFirst.hasNext() && nowNanos - oldestFirst.next() >= PENALTY_NANOS) {
                oldestFirst.remove();
            }
        }
        int asked = 0;
        while (!waiting.isEmpty() && allowance.isLeft(nowNanos)) {
            if (waiting.remove().takeTurn()) {
                allowance.spend(COST_NANOS, nowNanos);
                asked++;
            }
        }
        return asked;
    }
}
