package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How far a session may run ahead of its outcomes. Every request that has an ID costs the venue a record, even if it is rejected, so only
 * the client can stop a backlog from growing. The window is a length of time: all sessions together then have at most that much of their
 * traffic unanswered, which a venue that is offered twice its capacity works off in twice that time. Nobody has to know its capacity.
 */
final class OrderWindow {
    /** A failover is over in less. Orders that have waited this long are about to expire in any case. */
    private static final long USUAL_NANOS = MILLISECONDS.toNanos(1_250);

    /** The venue is then shedding busy sessions' orders after a shorter wait than this, so few are refused that would have executed. */
    private static final long IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(250);

    private static final long OVERLOAD_ENDS_NANOS = MILLISECONDS.toNanos(2_000);

    private long overloadedNanos;
    private long readingSinceNanos;
    /** No request counts as older than this, once the client's own stalls are left out. */
    private long runningSinceNanos;

    OrderWindow(long nowNanos) {
        overloadedNanos = nowNanos - OVERLOAD_ENDS_NANOS;
        readingSinceNanos = runningSinceNanos = nowNanos;
    }

    void onOverload(long nowNanos) {
        overloadedNanos = nowNanos;
    }

    /** Time for which the client left its outcomes unread says nothing about the venue. */
    void onReadingResumed(long nowNanos) {
        readingSinceNanos = nowNanos;
    }

    /** Nor does time for which its thread did not run: the outcomes may be waiting in its socket. */
    void onOwnStall(long oldestMadeNanos, long stallNanos, long nowNanos) {
        runningSinceNanos = nowNanos - Math.max(0, runningNanos(oldestMadeNanos, nowNanos) - stallNanos);
    }

    /**
     * A stall excuses nothing in an overload, which the venue has announced and which may well be its cause.
     *
     * @param stallNanos one that has only just ended
     */
    boolean isFull(long oldestMadeNanos, long stallNanos, long nowNanos) {
        long waitedNanos = Math.min(nowNanos - oldestMadeNanos, nowNanos - readingSinceNanos);
        return nowNanos - overloadedNanos < OVERLOAD_ENDS_NANOS
                ? waitedNanos > IN_OVERLOAD_NANOS
                : Math.min(waitedNanos, runningNanos(oldestMadeNanos, nowNanos) - stallNanos) > USUAL_NANOS;
    }

    private long runningNanos(long oldestMadeNanos, long nowNanos) {
        return Math.min(nowNanos - oldestMadeNanos, nowNanos - runningSinceNanos);
    }
}
