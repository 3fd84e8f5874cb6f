package meridian.platform.net;

import java.util.concurrent.TimeUnit;

/**
 * Says when a thread with thousands of sockets is so busy that it should nap between looks instead of blocking on them. Blocked, it is
 * woken by each sender, and Linux tends to queue it behind that sender while other processors idle (journal/006). A look also costs the same for
 * one socket as for ten (journal/009). With less traffic a nap only adds to the wait (journal/247).
 */
final class CrowdPace {
    static final long PACE_NANOS = 300_000;

    private static final int CROWD_LINKS = 1_000;
    private static final long BUSY_EVENTS_PER_SECOND = 25_000;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private long windowStartNanos;
    private long events;
    private boolean busy;

    static boolean isCrowd(int links) {
        return links >= CROWD_LINKS;
    }

    void onPolled(int newEvents, long nowNanos) {
        events += newEvents;
        long elapsedNanos = Math.abs(nowNanos - windowStartNanos);
        if (elapsedNanos >= WINDOW_NANOS) {
            busy = TimeUnit.SECONDS.toNanos(events) / elapsedNanos >= BUSY_EVENTS_PER_SECOND;
            events = 0;
            windowStartNanos = nowNanos;
        }
    }

    boolean isBusy() {
        return busy;
    }
}
