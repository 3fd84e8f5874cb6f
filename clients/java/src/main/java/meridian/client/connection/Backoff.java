package meridian.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.SplittableRandom;

/** Rests that grow to about a second, and differ from client to client, so that a crowd does not come back all at once. */
public final class Backoff {
    private static final long FIRST_NANOS = MILLISECONDS.toNanos(100);
    private static final long LONGEST_NANOS = SECONDS.toNanos(1);

    private final SplittableRandom random;
    private long restNanos = FIRST_NANOS;

    public Backoff(long seed) {
        random = new SplittableRandom(seed);
    }

    public long next() {
        long nanos = restNanos - anyUpTo(restNanos / 3);
        restNanos = Math.min(2 * restNanos, LONGEST_NANOS);
        return nanos;
    }

    long anyUpTo(long nanos) {
        return random.nextLong(nanos + 1);
    }

    public void reset() {
        restNanos = FIRST_NANOS;
    }
}
