package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;

/**
 * How many requests a desk may have in flight, which is from when they go to the sequence until their outcomes are back. It is what the
 * venue is measured to answer for this desk in an idle round trip and a short queue. So whatever is slowest, be it a core, the sequencers or
 * a link, always has work, and never a long queue, in which nobody would have priority. See {@code journal/290}.
 */
final class Window {
    /** It also rides out a slow fsync or a collection. */
    static final long QUEUE_NANOS = MILLISECONDS.toNanos(100);

    /** What a desk that has not been busy assumes. */
    private static final int LEAST_IDLE_PER_SECOND = Miniature.size(10_000, 240);

    private static final int SMALLEST = Miniature.size(384, 16);

    /** All desks wait in one queue and add this, so they settle on equal windows without hearing of each other. */
    private static final int INCREMENT = Miniature.size(64, 8);

    /** A venue that kept nobody waiting could have done more. */
    static final double HEADROOM = 1.25;

    private static final long MEMORY_NANOS = MILLISECONDS.toNanos(200);
    private static final long IDLE_MEMORY_NANOS = MILLISECONDS.toNanos(2_000);
    private static final long SHORTEST_SAMPLE_NANOS = MILLISECONDS.toNanos(10);
    private static final long LONGEST_PING_NANOS = MILLISECONDS.toNanos(1_000);
    private static final double SECOND_NANOS = 1e9;

    private final Latency latency = new Latency();
    private final LinkLength link = new LinkLength();
    private final Silence silence;

    private double perSecond = LEAST_IDLE_PER_SECOND;
    /** When round trips were last as short as they should be. */
    private double promptPerSecond = perSecond;

    private long sent;
    private long answered;
    private long answeredAtPoll;

    /** A round trip is over when all that had been sent at its start has been answered. */
    private long sentBeforeTrip;

    private long tripStartNanos;
    private long roundTripNanos;
    private boolean tripHasRequests;

    private long sampleStartNanos;
    private long answeredBeforeSample;
    private long sequence;
    private long sequenceAtPoll;
    private long sequenceBeforeSample;
    private boolean wasFull;
    private boolean stalled;
    private boolean shed;
    private long polledNanos;
    private long longCycleNanos;
    private long longPingNanos;
    private long lastPingNanos;

    Window(long nowNanos) {
        tripStartNanos = sampleStartNanos = polledNanos = nowNanos;
        silence = new Silence(nowNanos);
    }

    int size(long queueNanos) {
        return Math.max(SMALLEST, INCREMENT + answersIn(unqueuedTripNanos() + queueNanos));
    }

    /** The desk's own cycle is no queue that a smaller window could shorten. */
    long unqueuedTripNanos() {
        return Math.max(idleTripNanos(), longCycleNanos);
    }

    long longCycleNanos() {
        return longCycleNanos;
    }

    /** What the desk's own cycles do not explain of the last ping. It is 0 if the link seems dead. */
    long pingOnLinkNanos() {
        long ownNanos = Health.CYCLES_PER_PING * longCycleNanos;
        return lastPingNanos < LONGEST_PING_NANOS ? Math.max(0, lastPingNanos - ownNanos) : 0;
    }

    private long idleTripNanos() {
        return Math.max(link.nanos(), Math.max(latency.nanos(), silence.nanos()));
    }

    int answersIn(long nanos) {
        return (int) (perSecond * nanos / SECOND_NANOS);
    }

    /** Whether so many requests in that time are more than the venue answers, and clearly more than came in the calm. */
    boolean isFlood(long requests, long nanos) {
        return requests > answersIn(nanos) && requests > HEADROOM * silence.calmPerNano() * nanos;
    }

    int inFlight() {
        return (int) (sent - answered);
    }

    long answered() {
        return answered;
    }

    void onSent() {
        sent++;
    }

    void onAnswered(int requests) {
        answered += requests;
    }

    /** @param newest the venue's newest record whose output has come */
    void onReplicas(long newest, long pingNanos) {
        sequence = newest;
        lastPingNanos = Math.min(pingNanos, LONGEST_PING_NANOS);
        longPingNanos = Math.max(longPingNanos, lastPingNanos);
    }

    void setSpansSites(boolean spans) {
        latency.setSpansSites(spans);
    }

    void onFull() {
        wasFull = true;
    }

    /** A stall says nothing of what the venue will do after it. */
    void onStall() {
        stalled = true;
    }

    void onShed() {
        shed = true;
    }

    boolean isStalled() {
        return stalled;
    }

    void poll(long nowNanos) {
        long cycleNanos = Math.min(nowNanos - polledNanos, Latency.LONGEST_DRIFT_NANOS);
        longCycleNanos = Math.max(cycleNanos, longCycleNanos - cycleNanos / 2);
        polledNanos = nowNanos;
        if (sequence > sequenceAtPoll) {
            silence.onSequenceAdvanced(nowNanos);
        }
        sequenceAtPoll = sequence;
        silence.poll(nowNanos, answered != answeredAtPoll || !tripHasRequests, sent, wasFull);
        answeredAtPoll = answered;
        stalled |= silence.isLong();
        if (answered < sentBeforeTrip) {
            return;
        }
        roundTripNanos = nowNanos - tripStartNanos;
        if (tripHasRequests) {
            latency.onTrip(roundTripNanos, !wasFull && !stalled);
            silence.onTrip(roundTripNanos, wasFull);
        } else if (inFlight() == 0) {
            silence.onIdle();
        }
        tripHasRequests = sent > answered;
        tripStartNanos = nowNanos;
        sentBeforeTrip = sent;
        if (nowNanos - sampleStartNanos >= SHORTEST_SAMPLE_NANOS) {
            measure(nowNanos - sampleStartNanos);
            sampleStartNanos = nowNanos;
        }
    }

    private void measure(long sampleNanos) {
        double shown = (answered - answeredBeforeSample) * SECOND_NANOS / sampleNanos;
        boolean tooLong = roundTripNanos > idleTripNanos() + QUEUE_NANOS;
        boolean atCapacity = wasFull || tooLong;
        double estimate = atCapacity ? shown : Math.max(LEAST_IDLE_PER_SECOND, HEADROOM * shown);
        long memoryNanos = atCapacity || estimate > perSecond ? MEMORY_NANOS : IDLE_MEMORY_NANOS;
        if (!stalled) {
            // A pause is one round trip, so it can do no more than halve the figure.
            perSecond += (estimate - perSecond)
                    * Math.min(estimate > perSecond ? 1 : 0.5, (double) sampleNanos / memoryNanos);
        }
        double recordsPerSecond = (sequence - sequenceBeforeSample) * SECOND_NANOS / sampleNanos;
        // A trip begins and ends in one of the desk's own cycles. A queue on its link delays pings too, and hides what
        // the venue does.
        boolean unexplained = roundTripNanos > idleTripNanos() + QUEUE_NANOS + 2 * longCycleNanos + longPingNanos;
        longPingNanos /= 2;
        link.onTrip(pingOnLinkNanos());
        double weight = Math.min(1, (double) sampleNanos / MEMORY_NANOS);
        if (!atCapacity && !stalled) {
            latency.onCalm(recordsPerSecond, weight);
        }
        silence.onSample(!atCapacity && !stalled, shown / SECOND_NANOS, weight);
        if (latency.provesStubborn(roundTripNanos, unexplained && wasFull && !stalled, shed, recordsPerSecond)) {
            perSecond = Math.max(perSecond, promptPerSecond);
        }
        promptPerSecond = tooLong ? promptPerSecond : perSecond;
        sequenceBeforeSample = sequence;
        answeredBeforeSample = answered;
        wasFull = stalled = shed = false;
    }

    /** The last one, or the present one so far if that is longer. */
    long roundTripNanos(long nowNanos) {
        return Math.max(roundTripNanos, nowNanos - tripStartNanos);
    }
}
