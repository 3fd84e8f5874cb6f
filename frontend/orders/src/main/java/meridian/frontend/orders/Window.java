package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.platform.Miniature;

/**
 * How many requests a desk may have in flight, which is from when they go to the sequence until their outcomes are back. It is what the
 * venue answers for this desk in the {@link Distance} and a short queue. So it shrinks while the queue is longer, and otherwise grows.
 * Whatever is slowest always has work, and never a long queue, in which nobody would have priority. See {@code journal/1261}.
 */
final class Window {
    /** It also rides out a slow fsync or a collection. */
    static final long QUEUE_NANOS = MILLISECONDS.toNanos(100);

    /** A queue at the replicas that is so much longer than a pause explains is a jam. */
    private static final long JAM_NANOS = MILLISECONDS.toNanos(300);

    /** A pause explains less by one part in so many of the time since. */
    private static final int PAUSE_FADES = 4;

    /** In a jam, a pace that is so many times less than was assumed is believed at once. */
    private static final int FAR_SLOWER = 4;

    /** What a desk that has not been busy assumes. */
    private static final int LEAST_IDLE_PER_SECOND = Miniature.size(10_000, 240);

    private static final int SMALLEST = Miniature.size(384, 16);

    /** All desks wait in one queue and add this, so they settle on equal windows without hearing of each other. */
    private static final int INCREMENT = Miniature.size(64, 8);

    /** A venue that kept nobody waiting could have done more. */
    private static final double HEADROOM = 1.25;

    private static final long MEMORY_NANOS = MILLISECONDS.toNanos(200);
    private static final long IDLE_MEMORY_NANOS = MILLISECONDS.toNanos(2_000);
    private static final long SHORTEST_SAMPLE_NANOS = MILLISECONDS.toNanos(10);
    private static final long LONGEST_CYCLE_NANOS = MILLISECONDS.toNanos(250);
    private static final long LONGEST_PING_NANOS = MILLISECONDS.toNanos(1_000);
    private static final double SECOND_NANOS = 1e9;

    private final Distance distance = new Distance();
    private final Trip trip = new Trip();

    /** What the venue could answer. A desk that is not busy gives it the benefit of the doubt. */
    private double perSecond = LEAST_IDLE_PER_SECOND;

    /** What it does answer. Only this fills the distance, or a long one would let a long queue form. */
    private double latelyPerSecond;

    /** In the newest trip, if that was part of a flood. Otherwise 0. */
    private double nanosPerAnswer;

    private long sent;
    private long sentNanos;
    private long answered;
    private long lastTripNanos;
    private long sampleStartNanos;
    private long answeredBeforeSample;
    private boolean wasFull;
    private boolean stalled;

    /** From a jam on, for as long as even the smallest window would be one. */
    private boolean starved;

    private long pauseNanos;

    private long sequence;
    private long sequenceAtPoll;
    private long advancedNanos;
    private long queuedNanos;
    private long pingNanos;
    private boolean hasSameLeader;
    private long leaderTerm;

    private long polledNanos;
    private long longCycleNanos;

    Window(long nowNanos) {
        sampleStartNanos = polledNanos = advancedNanos = nowNanos;
        trip.begin(nowNanos, nowNanos, 0, 0, 0);
    }

    int size(long queueNanos) {
        int onTheWay = (int) (latelyPerSecond * unqueuedTripNanos() / SECOND_NANOS);
        return Math.max(starved ? 0 : SMALLEST, INCREMENT + onTheWay + answersIn(queueNanos));
    }

    /** The desk's own cycle is no queue that a smaller window could shorten. */
    long unqueuedTripNanos() {
        return Math.max(distance.nanos(), longCycleNanos);
    }

    long distanceNanos() {
        return distance.nanos();
    }

    long queuedNanos() {
        return queuedNanos;
    }

    long longCycleNanos() {
        return longCycleNanos;
    }

    /** What the desk's own cycles do not explain of the last ping. It is 0 if the link seems dead. */
    long pingOnLinkNanos() {
        long ownNanos = Health.CYCLES_PER_PING * longCycleNanos;
        return pingNanos < LONGEST_PING_NANOS ? Math.max(0, pingNanos - ownNanos) : 0;
    }

    int answersIn(long nanos) {
        return (int) (perSecond * nanos / SECOND_NANOS);
    }

    /** How long so many requests would take, or 0 if there is no flood. A flood can make the venue slower, and this shows that at once. */
    long nanosFor(int requests) {
        return (long) (requests * nanosPerAnswer);
    }

    /** The last one, or the present one so far if that is longer. */
    long roundTripNanos(long nowNanos) {
        return Math.max(lastTripNanos, trip.nanos(nowNanos));
    }

    int inFlight() {
        return (int) (sent - answered);
    }

    long answered() {
        return answered;
    }

    void onSent() {
        sent++;
        sentNanos = polledNanos;
    }

    void onAnswered(int requests) {
        answered += requests;
    }

    /** @param newest the venue's newest record whose output has come */
    void onReplicas(long newest, long replicasQueuedNanos, long lastPingNanos) {
        sequence = newest;
        queuedNanos = replicasQueuedNanos;
        pingNanos = lastPingNanos;
    }

    void onLeader(boolean isHeard, long term) {
        hasSameLeader = isHeard && term == leaderTerm;
        leaderTerm = term;
    }

    void setSpansSites(boolean spans) {
        distance.setSpansSites(spans);
    }

    void onFull() {
        wasFull = true;
    }

    /** A stall says nothing of what the venue will do after it. */
    void onStall() {
        stalled = true;
    }

    boolean isStalled() {
        return stalled;
    }

    /** @param clientsHoldBack that hides a flood, and is no sign of room */
    void poll(long nowNanos, int waiting, boolean clientsHoldBack) {
        long breakNanos = polledNanos - advancedNanos; // Without this thread's own cycle.
        pauseNanos =
                Math.max(Math.min(breakNanos, LONGEST_PING_NANOS), pauseNanos - (nowNanos - polledNanos) / PAUSE_FADES);
        noteCycle(nowNanos);
        trip.observe(breakNanos, queuedNanos, hasSameLeader);
        distance.duringTrip(trip, wasFull);
        stalled |= breakNanos > QUEUE_NANOS && !wasFull;

        // Desks' answers come in clumps, so a part of a trip shows the pace only once the trip is overdue.
        long busyNanos = trip.busyNanos(nowNanos);
        if (trip.isOver(answered) || busyNanos > unqueuedTripNanos() + QUEUE_NANOS) {
            notePace(
                    busyNanos, clientsHoldBack || trip.receivedSince(sent + waiting) > answersIn(trip.nanos(nowNanos)));
        }
        if (trip.isOver(answered)) {
            endTrip(nowNanos, clientsHoldBack);
            trip.begin(nowNanos, sentNanos, sent + waiting, sent, answered);
            advancedNanos = nowNanos;
        }
    }

    private void notePace(long busyNanos, boolean floods) {
        double nanosEach =
                busyNanos > QUEUE_NANOS / 2 ? (double) busyNanos / Math.max(1, trip.answeredSince(answered)) : 0;
        boolean jammed = queuedNanos > pauseNanos + JAM_NANOS && nanosEach * perSecond > FAR_SLOWER * SECOND_NANOS;
        if (jammed) {
            perSecond = SECOND_NANOS / nanosEach; // The trip may not end for seconds.
        }
        starved = (starved || jammed) && answersIn(JAM_NANOS) < SMALLEST;
        nanosPerAnswer = floods || jammed || starved ? nanosEach : 0;
    }

    private void noteCycle(long nowNanos) {
        long cycleNanos = Math.min(nowNanos - polledNanos, LONGEST_CYCLE_NANOS);
        longCycleNanos = Math.max(cycleNanos, longCycleNanos - cycleNanos / 2);
        polledNanos = nowNanos;
        if (sequence > sequenceAtPoll || !trip.hasRequests()) {
            advancedNanos = nowNanos;
        }
        sequenceAtPoll = sequence;
    }

    private void endTrip(long nowNanos, boolean clientsHoldBack) {
        lastTripNanos = trip.nanos(nowNanos);
        if (trip.hasRequests() || inFlight() == 0) {
            distance.afterTrip(trip, nowNanos, pingNanos, wasFull, !wasFull || size(QUEUE_NANOS) == SMALLEST);
        }
        long sampleNanos = nowNanos - sampleStartNanos;
        if (sampleNanos < SHORTEST_SAMPLE_NANOS) {
            return;
        }
        if (!stalled) {
            measure(sampleNanos, clientsHoldBack || wasFull || lastTripNanos > distance.nanos() + QUEUE_NANOS);
        }
        sampleStartNanos = nowNanos;
        answeredBeforeSample = answered;
        wasFull = stalled = false;
    }

    private void measure(long sampleNanos, boolean atCapacity) {
        double shown = (answered - answeredBeforeSample) * SECOND_NANOS / sampleNanos * (atCapacity ? 1 : HEADROOM);
        latelyPerSecond = moved(latelyPerSecond, shown, (double) sampleNanos / MEMORY_NANOS);
        double estimate = atCapacity ? shown : Math.max(LEAST_IDLE_PER_SECOND, shown);
        long memoryNanos = atCapacity || estimate > perSecond ? MEMORY_NANOS : IDLE_MEMORY_NANOS;
        perSecond = moved(perSecond, estimate, (double) sampleNanos / memoryNanos);
    }

    /** A pause is one round trip, so it can do no more than halve a figure. */
    private static double moved(double from, double towards, double weight) {
        return from + (towards - from) * Math.min(towards > from ? 1 : 0.5, weight);
    }
}
