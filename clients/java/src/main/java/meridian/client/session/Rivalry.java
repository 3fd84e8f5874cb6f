package meridian.client.session;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells whether a newer login is another client's. A login that this one gave up on can be held in a congested network,
 * and evict its successor when it arrives at last.
 */
final class Rivalry {
    private static final long RIVALRY_NANOS = SECONDS.toNanos(5);
    /** About as long as TCP goes on trying to deliver for a socket that was closed. */
    private static final long STRAY_NANOS = SECONDS.toNanos(120);

    private static final int MAX_STRAYS = 64;

    private int strays;
    private long abandonedNanos;
    private boolean everReplaced;
    private long replacedNanos;

    void onLoginAbandoned(long nowNanos) {
        strays = Math.min(MAX_STRAYS, straysAt(nowNanos) + 1);
        abandonedNanos = nowNanos;
    }

    /** Takes note of an eviction. Two in a row that no stray explains are a rival, and taking turns helps neither. */
    boolean isRival(long nowNanos) {
        if (straysAt(nowNanos) > 0) {
            strays--;
            return false;
        }
        boolean again = everReplaced && nowNanos - replacedNanos < RIVALRY_NANOS;
        everReplaced = true;
        replacedNanos = nowNanos;
        return again;
    }

    private int straysAt(long nowNanos) {
        return nowNanos - abandonedNanos < STRAY_NANOS ? strays : 0;
    }
}
