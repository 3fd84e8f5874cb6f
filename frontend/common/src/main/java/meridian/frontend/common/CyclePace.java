package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many turns each kind of bounded work has in a front end's cycle. A thread that makes few cycles has more in each, or a crowd would
 * wait for longer the busier the machine is, without limit. But a cycle reads only so much from the replicas, so the turns must not make it
 * so long that the feed outruns the thread (journal/1202).
 */
final class CyclePace {
    /** A turn is sized for a cycle this long. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(1);

    /** So that a cycle ends however much there is to do. */
    private static final int MOST_TURNS = 32;

    /** Half of what one poll of the network reads from a link. */
    private static final int AMPLE_INTAKE_BYTES = 256 << 10;

    private long cycleNanos;
    private long intakeBytes;
    private int turns = 1;

    CyclePace(long nowNanos) {
        cycleNanos = nowNanos;
    }

    void onIntake(int bytes) {
        intakeBytes += bytes;
    }

    void beginCycle(long nowNanos) {
        long most = Math.min(2 * turns, MOST_TURNS); // One stall does not make a busy thread.
        long leavingTimeForIntake = intakeBytes == 0 ? most : (long) turns * AMPLE_INTAKE_BYTES / intakeBytes;
        turns = (int) Math.max(1, Math.min((nowNanos - cycleNanos) / TURN_NANOS, Math.min(most, leavingTimeForIntake)));
        cycleNanos = nowNanos;
        intakeBytes = 0;
    }

    int turns() {
        return turns;
    }
}
