package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long an order may wait at a desk before it is shed. At first that is long enough to ride out a failover or a burst. Once
 * an order has waited all of it, the venue has more than it can carry and must shed the excess anyway. A long queue would then
 * only delay everybody, cancels included, so the busy sessions' limit is short for as long as orders keep passing it.
 */
final class Patience {
    /** A longer wait would leave a backlog that takes too long to work off, when the venue is at twice its capacity. */
    private static final long USUAL_NANOS = MILLISECONDS.toNanos(500);

    /** A failover's backlog is no sign of overload. This still leaves a rejection another second to arrive. */
    private static final long AFTER_STALL_NANOS = MILLISECONDS.toNanos(1_000);

    static final long FOR_QUIET_NANOS = AFTER_STALL_NANOS;

    private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(5_000);

    private static final long IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(100);
    private static final long OVERLOAD_ENDS_NANOS = MILLISECONDS.toNanos(500);

    private long overNanos;
    private long stalledNanos;

    Patience(long nowNanos) {
        overNanos = nowNanos - OVERLOAD_ENDS_NANOS;
        stalledNanos = nowNanos;
    }

    void onStall(long nowNanos) {
        stalledNanos = nowNanos;
    }

    boolean isShedding(long nowNanos) {
        return nowNanos - overNanos < OVERLOAD_ENDS_NANOS;
    }

    boolean isOver(long waitedNanos, boolean quietSession, long nowNanos) {
        boolean hurried = !quietSession && isShedding(nowNanos);
        long fullNanos = quietSession || nowNanos - stalledNanos < RECOVERY_NANOS ? AFTER_STALL_NANOS : USUAL_NANOS;
        boolean over = waitedNanos >= (hurried ? IN_OVERLOAD_NANOS : fullNanos);
        overNanos = over ? nowNanos : overNanos;
        return over;
    }
}
