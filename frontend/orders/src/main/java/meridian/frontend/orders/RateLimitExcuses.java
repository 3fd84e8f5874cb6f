package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many {@code RateLimit} rejections a session may have before they are waste. Whatever delays its requests bunches them, and the
 * sequence refuses a bunch however evenly it was sent. Holding the session back for that would build the next bunch, for ever.
 * So it is excused as many as its rate would have let it send, which at most doubles what it can write into the sequence.
 */
final class RateLimitExcuses {
    /** For requests that were delayed before this desk read them, as in a failover. */
    private static final double SAVED_SECONDS = 2;

    private final int ordersPerSecond;

    private double left;
    private long earnedNanos;

    RateLimitExcuses(int ordersPerSecond, boolean startsWithSavings, long nowNanos) {
        this.ordersPerSecond = ordersPerSecond;
        left = startsWithSavings ? SAVED_SECONDS * ordersPerSecond : 0;
        earnedNanos = nowNanos;
    }

    /** @param beingRead if it is not, nobody knows how many requests wait in its socket */
    void earn(long nowNanos, int unanswered, boolean beingRead) {
        left += (double) ordersPerSecond * (nowNanos - earnedNanos) / SECONDS.toNanos(1);
        left = beingRead ? Math.min(left, SAVED_SECONDS * ordersPerSecond + unanswered) : left;
        earnedNanos = nowNanos;
    }

    boolean areAllSaved() {
        return left >= SAVED_SECONDS * ordersPerSecond;
    }

    boolean tryUse() {
        if (left < 1) {
            return false;
        }
        left--;
        return true;
    }
}
