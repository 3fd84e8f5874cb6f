package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long an order may wait at a desk before it is shed. At first that is long enough to ride out any failover or burst. Once
 * an order has waited all of it, the venue has more than it can carry and must shed the excess anyway. A long queue would then
 * only delay everybody, cancels included, so the busy sessions' limit is short for as long as orders keep passing it.
 */
final class Patience {
    /** It leaves a rejection another second to arrive. */
    private static final long USUAL_NANOS = MILLISECONDS.toNanos(1_000);

    private static final long IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(100);
    private static final long OVERLOAD_ENDS_NANOS = MILLISECONDS.toNanos(500);

    private long overNanos;

    Patience(long nowNanos) {
        overNanos = nowNanos - OVERLOAD_ENDS_NANOS;
    }

    boolean isOver(long waitedNanos, boolean quietSession, long nowNanos) {
        boolean hurried = !quietSession && nowNanos - overNanos < OVERLOAD_ENDS_NANOS;
        boolean over = waitedNanos >= (hurried ? IN_OVERLOAD_NANOS : USUAL_NANOS);
        overNanos = over ? nowNanos : overNanos;
        return over;
    }
}
