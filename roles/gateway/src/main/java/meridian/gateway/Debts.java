package meridian.gateway;

import java.util.Arrays;

/** For each session, a debt that is measured in venue time, and that the passing of venue time pays off. */
final class Debts {
    private final long largestNanos;

    private long[] paidByNanos = new long[0];

    Debts(long largestNanos) {
        this.largestNanos = largestNanos;
    }

    long owedNanos(int sessionId, long venueNanos) {
        return sessionId < paidByNanos.length ? Math.max(0, paidByNanos[sessionId] - venueNanos) : 0;
    }

    void charge(int sessionId, long costNanos, long venueNanos) {
        if (sessionId >= paidByNanos.length) {
            paidByNanos = Arrays.copyOf(paidByNanos, 2 * Integer.highestOneBit(sessionId));
        }
        paidByNanos[sessionId] = venueNanos + Math.min(largestNanos, owedNanos(sessionId, venueNanos) + costNanos);
    }
}
