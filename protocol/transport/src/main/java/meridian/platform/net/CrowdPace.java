package meridian.platform.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a thread with thousands of sockets leaves between looks at them. A read or a write costs about the same for one message as for
 * ten, so a nap pays as far as the same sockets speak again and again (journal/341). A thread that is mostly busy naps in any case, and the busier
 * the longer (journal/532): blocked, it is woken by each sender, and Linux tends to queue it behind that sender while other processors idle (journal/006).
 * With little to do a nap only adds to the wait (journal/247).
 */
final class CrowdPace {
    static final long LEAST_TASK_BUDGET_NANOS = MILLISECONDS.toNanos(1);
    private static final long MOST_TASK_BUDGET_NANOS = MILLISECONDS.toNanos(20);

    private static final long SHORTEST_PACE_NANOS = MICROSECONDS.toNanos(300);
    private static final long LONGEST_PACE_NANOS = MILLISECONDS.toNanos(2);
    private static final double SHARE_WORTH_SAVING = 0.15;
    private static final double BUSY_SHARE = 0.5;

    private static final int CROWD_LINKS = 1_000;
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(20);

    private long cycleNanos;
    private long lastCycleTookNanos;
    private long windowStartNanos;
    private long idleNanos;
    private long reads;
    private long repeatedReads;
    private long paceNanos;

    static boolean isCrowd(int links) {
        return links >= CROWD_LINKS;
    }

    void onIdle(long nanos) {
        idleNanos += nanos;
    }

    /** For a link to or from a client. Takes what this returned for the link's last read. */
    long onRead(long lastReadNanos) {
        reads++;
        repeatedReads += Math.abs(cycleNanos - lastReadNanos) < 2 * LONGEST_PACE_NANOS ? 1 : 0;
        return cycleNanos;
    }

    /** Asked before each look. 0 if the thread should block on its sockets. */
    long paceNanos(long nowNanos) {
        lastCycleTookNanos = nowNanos - cycleNanos;
        cycleNanos = nowNanos;
        long elapsedNanos = Math.abs(nowNanos - windowStartNanos);
        if (elapsedNanos >= WINDOW_NANOS) {
            double busyShare = 1 - (double) idleNanos / elapsedNanos;
            long payingNanos = LONGEST_PACE_NANOS * repeatedReads / Math.max(1, reads);
            boolean pays = busyShare >= SHARE_WORTH_SAVING && payingNanos > SHORTEST_PACE_NANOS;
            paceNanos = Math.max(pays ? payingNanos : 0, underPressureNanos(busyShare));
            idleNanos = reads = repeatedReads = 0;
            windowStartNanos = nowNanos;
        }
        return paceNanos;
    }

    /**
     * For what other threads have posted, which is mostly the steps of handshakes. They may have half of a cycle, or a busy thread would
     * keep those who have lost their front end waiting for dozens of its long cycles (journal/622).
     */
    long taskBudgetNanos() {
        return Math.max(LEAST_TASK_BUDGET_NANOS, Math.min(MOST_TASK_BUDGET_NANOS, lastCycleTookNanos / 2));
    }

    /** Time spent waiting for a processor counts as busy, so this also grows as the machine fills. */
    private static long underPressureNanos(double busyShare) {
        double pressure = (busyShare - BUSY_SHARE) / (1 - BUSY_SHARE);
        return pressure < 0 ? 0 : SHORTEST_PACE_NANOS + (long) (pressure * (LONGEST_PACE_NANOS - SHORTEST_PACE_NANOS));
    }
}
