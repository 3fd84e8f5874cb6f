package meridian.operator.office;

import meridian.protocol.Envelope;

/** The least that is left of a session's allowance, by the rules for rate limits and the venue's own times. */
final class Allowance {
    private static final int BYTES_PER_UNIT = 64;
    private static final long UNKNOWN = Long.MAX_VALUE / 2;

    private final long costNanos;
    private final long burstNanos;
    private long dueNanos = UNKNOWN;
    private long nowNanos;

    /** @param ordersPerSecond 0 for no limit */
    Allowance(int ordersPerSecond, int burst, int blockBytes) {
        long intervalNanos = ordersPerSecond == 0 ? 0 : 1_000_000_000L / ordersPerSecond;
        costNanos = intervalNanos * ((Envelope.HEADER_BYTES + blockBytes + BYTES_PER_UNIT - 1) / BYTES_PER_UNIT);
        burstNanos = intervalNanos * (burst - 1);
    }

    /** For a request that has passed the limit at that time. */
    void charge(long timeNanos) {
        nowNanos = timeNanos;
        dueNanos = Math.min(Math.max(dueNanos, nowNanos), nowNanos + burstNanos) + costNanos;
    }

    /** How many more requests are sure to pass, even if they come all at once. */
    long requestsLeft() {
        if (costNanos == 0) {
            return Long.MAX_VALUE;
        }
        long slackNanos = nowNanos + burstNanos - dueNanos;
        return slackNanos < 0 ? 0 : slackNanos / costNanos + 1;
    }
}
