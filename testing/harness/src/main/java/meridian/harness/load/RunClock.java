package meridian.harness.load;

import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;

/** Nanoseconds since the Unix epoch that never jump: the one clock that all processes of a run share. */
public final class RunClock {
    public static final Clock CLOCK = new Clock() {
        @Override
        public long nanoTime() {
            return now();
        }

        @Override
        public long epochNanos() {
            return now();
        }
    };

    private static final String OFFSET_PROPERTY = "meridian.runClockOffset";

    private static volatile long offsetNanos = Long.getLong(OFFSET_PROPERTY, offset());

    private RunClock() {}

    public static long now() {
        return System.nanoTime() + offsetNanos;
    }

    /** Call before a run. The venue stamps its records by the wall clock, which may have stepped since this process started. */
    public static void setByWallClock() {
        offsetNanos = offset();
    }

    /** Gives another JVM on this machine the very same clock. Both count from the machine's monotonic clock, which no step moves. */
    static String jvmFlag() {
        return "-D" + OFFSET_PROPERTY + "=" + offsetNanos;
    }

    public static void sleepUntil(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos - now());
    }

    /** A delay between the two readings can only make the offset too small, so the largest of several is the best. */
    private static long offset() {
        long best = Long.MIN_VALUE;
        for (int attempt = 0; attempt < 100; attempt++) {
            best = Math.max(best, Clock.SYSTEM.epochNanos() - System.nanoTime());
        }
        return best;
    }
}
