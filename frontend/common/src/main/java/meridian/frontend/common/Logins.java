package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/** Puts one thread's logins to the replicas, in turn and no faster than 10,000 a second. */
final class Logins {
    private static final long COST_NANOS = MICROSECONDS.toNanos(100);

    /** A thread that makes few cycles has more turns in each, or it could not keep to the rate. */
    private static final long BURST_NANOS_PER_TURN = MILLISECONDS.toNanos(5);

    /** By address, in the order of their turns, so that a crowd or a flood from one holds up only itself. */
    private final Map<Object, Queue<Login>> waiting = new LinkedHashMap<>();

    private long spentUntilNanos;

    Logins(long nowNanos) {
        spentUntilNanos = nowNanos - BURST_NANOS_PER_TURN;
    }

    void add(Object source, Login login) {
        waiting.computeIfAbsent(source, absent -> new ArrayDeque<>()).add(login);
    }

    boolean anyWaiting() {
        return !waiting.isEmpty();
    }

    int poll(long nowNanos, int turns) {
        spentUntilNanos = nowNanos - Math.min(nowNanos - spentUntilNanos, turns * BURST_NANOS_PER_TURN);
        int asked = 0;
        while (!waiting.isEmpty() && nowNanos - spentUntilNanos >= 0) {
            if (next().takeTurn()) {
                spentUntilNanos += COST_NANOS;
                asked++;
            }
        }
        return asked;
    }

    private Login next() {
        Object source = waiting.keySet().iterator().next();
        Queue<Login> logins = waiting.remove(source);
        Login next = logins.remove();
        if (!logins.isEmpty()) {
            waiting.put(source, logins);
        }
        return next;
    }
}
