package meridian.frontend.orders;

/** What a desk measures in one round trip, which is over when all that it had sent at its start has been answered. Counts are the desk's totals. */
final class Trip {
    private long startNanos;
    private long lastSentNanos;
    private long sentBefore;
    private long answeredBefore;
    private long receivedBefore;
    private long longestBreakNanos;
    private long leastQueuedNanos;
    private boolean lostLeader;

    void begin(long nowNanos, long sentNanos, long received, long sent, long answered) {
        lastSentNanos = sent > answered ? sentNanos : nowNanos;
        startNanos = nowNanos;
        receivedBefore = received;
        sentBefore = sent;
        answeredBefore = answered;
        longestBreakNanos = 0;
        leastQueuedNanos = Long.MAX_VALUE;
        lostLeader = false;
    }

    /**
     * @param breakNanos for how long the venue's output has stood still
     * @param queuedNanos the replicas' last word
     */
    void observe(long breakNanos, long queuedNanos, boolean hasSameLeader) {
        longestBreakNanos = Math.max(longestBreakNanos, breakNanos);
        leastQueuedNanos = Math.min(leastQueuedNanos, queuedNanos);
        lostLeader |= !hasSameLeader;
    }

    boolean hasRequests() {
        return sentBefore > answeredBefore;
    }

    boolean isOver(long answered) {
        return answered >= sentBefore;
    }

    long nanos(long nowNanos) {
        return nowNanos - startNanos;
    }

    /** What its last request has taken. That may have been sent well before the trip began. */
    long lastRequestNanos(long nowNanos) {
        return nowNanos - lastSentNanos;
    }

    /** A pause is left out, so that it cannot pass for slowness. */
    long busyNanos(long nowNanos) {
        return nanos(nowNanos) - longestBreakNanos;
    }

    long longestBreakNanos() {
        return longestBreakNanos;
    }

    /** The replicas' queue that stood for the whole trip. */
    long standingQueueNanos() {
        return leastQueuedNanos;
    }

    boolean lostLeader() {
        return lostLeader;
    }

    long receivedSince(long received) {
        return received - receivedBefore;
    }

    long answeredSince(long answered) {
        return answered - answeredBefore;
    }
}
