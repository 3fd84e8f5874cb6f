package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import meridian.platform.Allowance;

/** Puts one thread's logins to the replicas, in turn and no faster than 10,000 a second. */
final class Logins {
    private static final long COST_NANOS = MICROSECONDS.toNanos(100);

    /** About as long as a busy thread's cycle, or that could not keep to the rate. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(10);

    /** By address, in the order of their turns, so that a crowd or a flood from one holds up only itself. */
    private final Map<Object, Queue<Login>> waiting = new LinkedHashMap<>();

    private final Allowance allowance;

    Logins(long nowNanos) {
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    void add(Object source, Login login) {
        waiting.computeIfAbsent(source, absent -> new ArrayDeque<>()).add(login);
    }

    boolean anyWaiting() {
        return !waiting.isEmpty();
    }

    int poll(long nowNanos) {
        int asked = 0;
        while (!waiting.isEmpty() && allowance.isLeft(nowNanos)) {
            if (next().takeTurn()) {
                allowance.spend(COST_NANOS, nowNanos);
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
