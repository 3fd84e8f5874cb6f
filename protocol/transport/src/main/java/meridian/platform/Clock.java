package meridian.platform;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Injected wherever time is read, so that a simulation can supply its own. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public long epochNanos() {
            Instant now = Instant.now();
            return TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
        }
    };

    /** Monotonic; for timeouts. */
    long nanoTime();

    /** The wall clock, which may be wrong or jump. */
    long epochNanos();
}
