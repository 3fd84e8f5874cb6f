package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The sessions whose requests wait for {@link Credits}, of which there are two kinds. Ordinary ones are for whoever finds nobody
 * waiting, and for the turns of busy sessions. Urgent ones are for the quiet, and for late requests, which must get their outcomes now
 * and cost the venue little. They put up with a longer queue, so the ordinary ones make way for them, at every desk.
 *
 * <p>A quiet session has lately sent under half as much as the average one. Having nothing in flight would not tell
 * them apart, since with very many sessions nearly all have nothing.
 */
final class Turns {
    private static final long ORDINARY_QUEUE_NANOS = MILLISECONDS.toNanos(40);
    private static final long URGENT_QUEUE_NANOS = MILLISECONDS.toNanos(80);

    /** So that late requests are answered however many quiet sessions there are, and the reverse. */
    private static final int QUIET_REQUESTS_PER_LATE = 3;

    /** A quiet session may be this many requests ahead of its rate. */
    private static final int QUIET_BURST = 2;

    /** One that stops flooding is soon quiet again. */
    private static final int LONGEST_MEMORY = 16;

    private final Credits ordinary;
    private final Credits urgent;
    private final Queue<RequestFlow> quiet = new ArrayDeque<>();
    private final Queue<RequestFlow> busy = new ArrayDeque<>();

    private final LateSessions late = new LateSessions();

    /** How many requests a session could have had waiting so far, and still be quiet. */
    private double quietMark;

    private int sessions = 1;
    private long owedToLate;
    private long emptyNanos;

    Turns(long nowNanos) {
        ordinary = new Credits(Credits.USUAL / 8, nowNanos);
        urgent = new Credits(Credits.USUAL, nowNanos);
        emptyNanos = nowNanos;
    }

    Credits credits(boolean isUrgent) {
        return isUrgent ? urgent : ordinary;
    }

    void setSessions(int count) {
        sessions = Math.max(1, count);
    }

    boolean mayGoAtOnce() {
        return ordinary.areLeft() && waiting() == 0;
    }

    /** Counts a request that has to wait. Returns its session's new mark, given the last. */
    double count(double mark) {
        quietMark += 0.5 / sessions;
        return Math.min(quietMark + LONGEST_MEMORY, Math.max(mark, quietMark - QUIET_BURST) + 1);
    }

    /** Returns whether it counts as quiet. */
    boolean join(RequestFlow session, double mark) {
        boolean isQuiet = mark <= quietMark;
        (isQuiet ? quiet : busy).add(session);
        return isQuiet;
    }

    /** A session there keeps any place that it has for its timely requests. */
    LateSessions late() {
        return late;
    }

    void give(long nowNanos) {
        ordinary.poll(nowNanos, ordinary.idleTripNanos(), ORDINARY_QUEUE_NANOS);
        urgent.poll(nowNanos, ordinary.idleTripNanos(), URGENT_QUEUE_NANOS);
        boolean wasCrowded = waiting() > 0;
        while (!(quiet.isEmpty() && late.isEmpty()) && urgent.areLeft()) {
            giveUrgentTurn();
        }
        while (!busy.isEmpty() && ordinary.areLeft()) {
            busy.remove().takeTurn();
        }
        if (waiting() == 0) {
            // The crowd is over, and everybody starts afresh.
            quietMark += wasCrowded ? LONGEST_MEMORY + QUIET_BURST : 0;
            emptyNanos = nowNanos;
        }
    }

    private void giveUrgentTurn() {
        boolean contested = !quiet.isEmpty() && !late.isEmpty();
        if (contested ? owedToLate > 0 : quiet.isEmpty()) {
            owedToLate -= QUIET_REQUESTS_PER_LATE * late.giveTurn();
        } else if (quiet.element().isStillQuiet(quietMark)) {
            owedToLate += quiet.remove().takeTurn();
        } else {
            busy.add(quiet.remove()); // At the start of a crowd everybody looks quiet.
        }
        owedToLate = contested ? owedToLate : 0;
    }

    int waiting() {
        return quiet.size() + busy.size();
    }

    /** For how long somebody has been waiting without a break. */
    long crowdedNanos(long nowNanos) {
        return nowNanos - emptyNanos;
    }

    /** The longer of the two kinds', so a desk that sends only one of them still knows it. */
    long roundTripNanos(long nowNanos) {
        return Math.max(ordinary.roundTripNanos(nowNanos), urgent.roundTripNanos(nowNanos));
    }
}
