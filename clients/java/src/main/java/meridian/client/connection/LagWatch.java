package meridian.client.connection;

import java.util.concurrent.TimeUnit;

/** How far a reader is behind the venue, by its own clock. Its proofs come behind the data, so the delay of every hop counts. */
final class LagWatch {
    private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Long before the first reading, so that any moment that matters is a positive number. */
    private final long originNanos;

    private long asOfNanos;
    private boolean hasEverLoggedIn;
    private long firstLoginNanos;

    /** A front end of an earlier release gives no proofs. */
    private boolean isJudging;

    LagWatch(long nowNanos) {
        originNanos = nowNanos - TimeUnit.HOURS.toNanos(1);
        asOfNanos = originNanos;
    }

    long readingMillis(long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - originNanos);
    }

    void onLoggedIn(long nowNanos) {
        firstLoginNanos = hasEverLoggedIn ? firstLoginNanos : nowNanos;
        hasEverLoggedIn = true;
        isJudging = false;
    }

    /** All has come that was sequenced by this reading. */
    void onProof(long millis) {
        isJudging = true;
        asOfNanos += Math.max(0, originNanos + TimeUnit.MILLISECONDS.toNanos(millis) - asOfNanos);
    }

    boolean isJudging() {
        return isJudging;
    }

    long asOfNanos() {
        return asOfNanos;
    }

    boolean isBehind(long nowNanos) {
        return isJudging && Math.min(nowNanos - asOfNanos, nowNanos - firstLoginNanos) >= MAX_LAG_NANOS;
    }
}
