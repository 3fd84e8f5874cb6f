package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sessions whose requests wait for {@link Credits}, in three lanes. Ordinary credits are for whoever finds nobody waiting, and for
 * the turns of busy sessions. The quiet have their own, and so do late requests, which must get their outcomes now. Each lane puts up with
 * a longer queue than the one before, which therefore makes way for it, at every desk, down to its least number of credits. Late
 * requests cost the venue little, so credits that they have earned must not be spent on whole orders.
 *
 * <p>A quiet session has lately sent under half as much as the average one. Having nothing in flight would not tell
 * them apart, since with very many sessions nearly all have nothing.
 */
final class Turns {
    enum Lane {
        ORDINARY,
        QUIET,
        LATE
    }

    private static final long ORDINARY_QUEUE_NANOS = MILLISECONDS.toNanos(40);
    private static final long QUIET_QUEUE_NANOS = MILLISECONDS.toNanos(80);
    private static final long LATE_QUEUE_NANOS = MILLISECONDS.toNanos(100);

    /** Credits change only once in a round trip, so at a desk with long cycles the late need more of them to clear a backlog in time. */
    private static final int LATE_CYCLES_PER_TRIP = 3;

    /** A quiet session may be this many requests ahead of its rate. */
    private static final int QUIET_BURST = 2;

    /** One that stops flooding is soon quiet again. */
    private static final int LONGEST_MEMORY = 16;

    /** It is shorter than a quiet session's patience, and leaves some time in every second for trading, however slow the risk replicas are. */
    private static final long PAUSE_NANOS = MILLISECONDS.toNanos(800);

    private static final long PAUSE_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

    private final Credits ordinary;
    private final Credits forQuiet;
    private final Credits forLate;
    private final Queue<RequestFlow> quiet = new ArrayDeque<>();
    private final Queue<RequestFlow> busy = new ArrayDeque<>();

    private final LateSessions late = new LateSessions();

    /** How many requests a session could have had waiting so far, and still be quiet. */
    private double quietMark;

    private int sessions = 1;
    private long emptyNanos;
    private boolean riskIsBehind;
    private boolean paused;

    Turns(long nowNanos) {
        ordinary = new Credits(Credits.USUAL / 8, 1, nowNanos);
        forQuiet = new Credits(Credits.USUAL, 1, nowNanos);
        forLate = new Credits(Credits.USUAL / 2, LATE_CYCLES_PER_TRIP, nowNanos);
        emptyNanos = nowNanos;
    }

    Credits credits(Lane lane) {
        return switch (lane) {
            case ORDINARY -> ordinary;
            case QUIET -> forQuiet;
            case LATE -> forLate;
        };
    }

    void setSessions(int count) {
        sessions = Math.max(1, count);
    }

    /**
     * While the risk replicas are behind, only late requests have turns for part of the time. All desks pause together, by venue time, or
     * the others' credits would grow to fill the gap.
     */
    void makeWayForRisk(boolean isBehind, long venueNanos) {
        riskIsBehind = isBehind;
        paused = isBehind && Math.floorMod(venueNanos, PAUSE_INTERVAL_NANOS) < PAUSE_NANOS;
    }

    boolean makesWayForRisk() {
        return riskIsBehind;
    }

    boolean mayGoAtOnce() {
        return !paused && ordinary.areLeft() && waiting() == 0;
    }

    /** Counts a request that has to wait. Returns its session's new mark, given the last. */
    double count(double mark) {
        quietMark += 0.5 / sessions;
        return Math.min(quietMark + LONGEST_MEMORY, Math.max(mark, quietMark - QUIET_BURST) + 1);
    }

    /** Returns whether it counts as quiet. */
    boolean join(RequestFlow session) {
        boolean isQuiet = session.isQuiet(quietMark);
        (isQuiet ? quiet : busy).add(session);
        return isQuiet;
    }

    /** A session there keeps any place that it has for its timely requests. */
    LateSessions late() {
        return late;
    }

    void give(long nowNanos) {
        ordinary.poll(nowNanos, ordinary.idleTripNanos(), ORDINARY_QUEUE_NANOS);
        forQuiet.poll(nowNanos, ordinary.idleTripNanos(), QUIET_QUEUE_NANOS);
        forLate.poll(nowNanos, ordinary.idleTripNanos(), LATE_QUEUE_NANOS);
        boolean wasCrowded = waiting() > 0;
        while (!late.isEmpty() && forLate.areLeft()) {
            late.giveTurn();
        }
        while (!paused && !quiet.isEmpty() && forQuiet.areLeft()) {
            if (quiet.element().isStillQuiet(quietMark)) {
                quiet.remove().takeTurn();
            } else {
                busy.add(quiet.remove()); // At the start of a crowd everybody looks quiet.
            }
        }
        while (!paused && !busy.isEmpty() && ordinary.areLeft()) {
            busy.remove().takeTurn();
        }
        if (waiting() == 0) {
            // The crowd is over, and everybody starts afresh.
            quietMark += wasCrowded ? LONGEST_MEMORY + QUIET_BURST : 0;
            emptyNanos = nowNanos;
        }
    }

    int waiting() {
        return quiet.size() + busy.size();
    }

    /** For how long somebody has been waiting without a break. */
    long crowdedNanos(long nowNanos) {
        return nowNanos - emptyNanos;
    }

    /** The longest of the lanes', so a desk that sends only one of them still knows it. */
    long roundTripNanos(long nowNanos) {
        return Math.max(
                ordinary.roundTripNanos(nowNanos),
                Math.max(forQuiet.roundTripNanos(nowNanos), forLate.roundTripNanos(nowNanos)));
    }
}
