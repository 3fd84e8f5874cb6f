package meridian.client.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.soup.OrderEntry;

/**
 * How far a session may run ahead of its outcomes. Every request that has an ID costs the venue a record, even if it is rejected, so only
 * the client can stop a backlog from growing. The window is a length of time: all sessions together then have at most that much of their
 * traffic unanswered, and a desk shortens it when that is more than the venue can answer in time.
 */
final class OrderWindow {
    /** A desk says so only while much work is waiting, so whatever is refused leaves the venue no less to do. */
    private static final long IN_OVERLOAD_NANOS = MILLISECONDS.toNanos(275);

    private static final long OVERLOAD_ENDS_NANOS = MILLISECONDS.toNanos(2_000);

    /** A shortened window grows by one part in so many of the time that passes. At a stroke, the whole flood would come back. */
    private static final int REGROWTH = 8;

    private static final long SLOW_NANOS = MILLISECONDS.toNanos(500);
    private static final long GROWTH_NANOS = MILLISECONDS.toNanos(250);

    /** The shortest wait since outcomes became slow, or 0 if they are not. */
    private long leastSlowNanos;

    private long overloadedNanos;
    private long regrownNanos;
    private long readingSinceNanos;
    /** No request counts as older than this, once the client's own stalls are left out. */
    private long runningSinceNanos;

    OrderWindow(long nowNanos) {
        overloadedNanos = nowNanos - OVERLOAD_ENDS_NANOS;
        regrownNanos = readingSinceNanos = runningSinceNanos = nowNanos;
    }

    /** @param windowNanos 0 unless the desk asks for a shorter window than usual */
    void onOverload(long windowNanos, long nowNanos) {
        overloadedNanos = nowNanos;
        if (windowNanos > 0 && windowNanos < IN_OVERLOAD_NANOS) {
            regrownNanos = nowNanos + (IN_OVERLOAD_NANOS - windowNanos) * REGROWTH;
        }
    }

    /** No desk can see a queue on the way to its clients. After a failover waits get shorter, so those that keep growing are an overload. */
    void onOutcome(long madeNanos, long stallNanos, long nowNanos) {
        long waitedNanos = Math.min(nowNanos - readingSinceNanos, runningNanos(madeNanos, nowNanos) - stallNanos);
        if (waitedNanos < SLOW_NANOS) {
            leastSlowNanos = 0;
        } else if (leastSlowNanos == 0 || waitedNanos < leastSlowNanos) {
            leastSlowNanos = waitedNanos;
        } else if (waitedNanos - leastSlowNanos > GROWTH_NANOS) {
            overloadedNanos = nowNanos;
        }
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
                ? waitedNanos > IN_OVERLOAD_NANOS - Math.max(0, regrownNanos - nowNanos) / REGROWTH
                : Math.min(waitedNanos, runningNanos(oldestMadeNanos, nowNanos) - stallNanos) > OrderEntry.WINDOW_NANOS;
    }

    private long runningNanos(long oldestMadeNanos, long nowNanos) {
        return Math.min(nowNanos - oldestMadeNanos, nowNanos - runningSinceNanos);
    }
}
