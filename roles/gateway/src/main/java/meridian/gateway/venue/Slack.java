package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Whether the replica's thread could apply half as many records again as it is given. */
final class Slack {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

    private long periodNanos;
    private long cycleNanos;
    private long sequence;
    private long idleNanos;
    private boolean ample;

    Slack(long nowNanos) {
        periodNanos = cycleNanos = nowNanos;
    }

    void onCycle(long nowNanos, long applied) {
        if (applied == sequence) {
            idleNanos += nowNanos - cycleNanos;
        }
        sequence = applied;
        cycleNanos = nowNanos;
        if (nowNanos - periodNanos >= PERIOD_NANOS) {
            ample = 3 * idleNanos >= nowNanos - periodNanos;
            idleNanos = 0;
            periodNanos = nowNanos;
        }
    }

    boolean isAmple() {
        return ample;
    }
}
