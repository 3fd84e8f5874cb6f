package meridian.platform.net;

import java.util.concurrent.TimeUnit;

/**
 * How long a thread with thousands of sockets leaves between looks at them. Blocked on them, it is woken by each sender, and Linux tends to
 * queue it behind that sender while other processors idle (journal/006). A look also costs the same for one socket as for ten, and a read or a
 * write for one message as for ten. So the busier the thread, the longer it naps (journal/341). With little to do a nap only adds to the wait.
 */
final class CrowdPace {
    private static final long LONGEST_PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final double LEAST_BUSY_SHARE = 0.3;

    private static final int CROWD_LINKS = 1_000;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private long windowStartNanos;
    private long idleNanos;
    private long paceNanos;

    static boolean isCrowd(int links) {
        return links >= CROWD_LINKS;
    }

    void onIdle(long nanos) {
        idleNanos += nanos;
    }

    /** 0 if the thread should block on its sockets. */
    long paceNanos(long nowNanos) {
        long elapsedNanos = Math.abs(nowNanos - windowStartNanos);
        if (elapsedNanos >= WINDOW_NANOS) {
            double busyShare = 1 - (double) idleNanos / elapsedNanos;
            paceNanos = busyShare < LEAST_BUSY_SHARE ? 0 : (long) (busyShare * LONGEST_PACE_NANOS);
            idleNanos = 0;
            windowStartNanos = nowNanos;
        }
        return paceNanos;
    }
}
