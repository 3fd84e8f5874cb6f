package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;
import meridian.protocol.soup.OrderEntry;

/**
 * For how long a calm venue has suddenly given no answer, as in an election, or when every round trip grows by that much. The {@link Window}
 * is widened by it, so what comes meanwhile goes on in order. With fair turns, the busiest sessions would wait until the whole backlog had
 * gone. That holds only while requests come no faster than before, since the venue may otherwise be about to be overloaded. See {@code journal/542}.
 */
final class Silence {
    private static final long LONGEST_NANOS = MILLISECONDS.toNanos(500);
    private static final long BURST_NANOS = MILLISECONDS.toNanos(25);
    private static final int BURST_REQUESTS = Miniature.size(64, 8);

    private double calmPerNano;
    private boolean followsCalm;
    private long heardNanos;
    private long advancedNanos;
    private long sentBefore;
    private long presentNanos;
    private long pastNanos;

    Silence(long nowNanos) {
        heardNanos = advancedNanos = nowNanos;
    }

    long nanos() {
        return Math.max(presentNanos, pastNanos);
    }

    /** @param heard whether anything has been answered since the last call, or nothing is owed */
    void poll(long nowNanos, boolean heard, long sent, boolean windowWasFull) {
        if (heard) {
            pastNanos = nanos();
            heardNanos = advancedNanos = nowNanos;
            sentBefore = sent;
        }
        double usual = calmPerNano * (nowNanos - heardNanos + BURST_NANOS);
        followsCalm &= (isLong() || !windowWasFull) && sent - sentBefore <= BURST_REQUESTS + Window.HEADROOM * usual;
        // An outage's backlog needs fair turns, which a long queue would only delay. After an election the sequence
        // advances sooner than that, though this desk's answers may still wait behind those of others.
        followsCalm &= nowNanos - advancedNanos <= Health.TROUBLE_NANOS;
        followsCalm &= nowNanos - heardNanos <= OrderEntry.WINDOW_NANOS;
        presentNanos = followsCalm ? Math.min(LONGEST_NANOS, nowNanos - heardNanos) : 0;
    }

    double calmPerNano() {
        return calmPerNano;
    }

    void onSequenceAdvanced(long nowNanos) {
        advancedNanos = nowNanos;
    }

    boolean isLong() {
        return presentNanos > Window.QUEUE_NANOS;
    }

    /** It goes as the backlog does, and quickly if the wider window has not been enough. */
    void onTrip(long tripNanos, boolean windowWasFull) {
        pastNanos = Math.min(windowWasFull ? pastNanos / 2 : pastNanos, tripNanos);
    }

    /** No trip may follow for a long while, and the next burst has no claim to the wider window. */
    void onIdle() {
        pastNanos = 0;
    }

    void onSample(boolean calm, double answeredPerNano, double weight) {
        followsCalm = calm;
        calmPerNano += calm ? (answeredPerNano - calmPerNano) * weight : 0;
    }
}
