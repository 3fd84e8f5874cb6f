package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.platform.Allowance;

/** Puts one thread's logins to the replicas, in turn and no faster than 10,000 a second. */
final class Logins {
    private static final long COST_NANOS = MICROSECONDS.toNanos(100);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(3);

    private final Queue<Login> waiting = new ArrayDeque<>();
    private final Allowance allowance;

    Logins(long nowNanos) {
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    void add(Login login) {
        waiting.add(login);
    }

    boolean anyWaiting() {
        return !waiting.isEmpty();
    }

    int poll(long nowNanos) {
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
