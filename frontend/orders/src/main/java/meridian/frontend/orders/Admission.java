package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * A desk's one rule of admission. A request goes to the sequence at once if the {@link Window} has room. Otherwise its session waits for a
 * fair turn. Fair turns alone would leave the busiest ever further behind, so a part of the window goes to overdue requests, oldest first.
 * An order that has not gone by the deadline is shed. A shed order costs a record too, so well before that clients are told to send less.
 */
final class Admission {
    static final long OVERDUE_NANOS = MILLISECONDS.toNanos(500);

    /** From this age on, overdue requests have three quarters of the window instead of one. That leaves time for a move and an election. */
    private static final long PRESSING_NANOS = MILLISECONDS.toNanos(600);

    /** A flood of so much work is no burst, and a request of this age may make the venue's queue longer. */
    private static final long URGENT_NANOS = MILLISECONDS.toNanos(800);

    private static final double LARGER_PART = 0.75;

    /** For each such time by which its oldest request is past being urgent, a desk puts up with as much queue again. */
    private static final long HASTE_NANOS = MILLISECONDS.toNanos(250);

    private static final int MOST_HASTE = 2;

    /** This leaves a rejection another second to arrive. */
    private static final long SHED_NANOS = MILLISECONDS.toNanos(1_000);

    /** A backlog is no burst if it has lasted this long, would take as long again, and grows. */
    private static final long LASTING_NANOS = MILLISECONDS.toNanos(400);

    private static final double GROWTH = 1.25;

    /** A request waits for so many of the desk's own cycles, which leaves less time for a backlog when it is short of processor time. */
    private static final int CYCLES_PER_OUTCOME = 4;

    /** By then a client has heard that the desk is overloaded. */
    private static final long WARNING_NANOS = MILLISECONDS.toNanos(250);

    /** With an idle round trip, this is the window that a swamped desk gives its clients. */
    private static final long SWAMPED_WINDOW_NANOS = MILLISECONDS.toNanos(25);

    /** For so long after an overload, clients may still be refusing orders. */
    private static final long HOLDING_BACK_NANOS = MILLISECONDS.toNanos(3_000);

    /** About what a session resends. */
    private static final int ROOM_FOR_A_MOVE = 8;

    private static final long RISK_ALLOWANCE_NANOS = MILLISECONDS.toNanos(300);

    /** For risk replicas that lose no more ground. From a second on, the core would look for distress itself. */
    private static final long STEADY_RISK_ALLOWANCE_NANOS = MILLISECONDS.toNanos(700);

    private final Window window;
    private final RiskProgress risk;
    private final Queue<Place> byShare = new PriorityQueue<>(Comparator.comparingDouble(Place::shareOnJoining));
    private final Queue<Place> byAge =
            new PriorityQueue<>((one, other) -> Long.signum(one.owedSinceNanos() - other.owedSinceNanos()));

    private int logins;
    private int size;
    private int sizeWithRisk;
    private long roomBeforeLimit = Long.MAX_VALUE;
    /** The backlog would be urgent before the limit had let it through, and would then pass that. Only a short window stops this. */
    private boolean outgrowsLimit;

    private int unanswered;
    private int leastUnanswered;
    /** Positive while more than their share of requests have gone by age. */
    private double owedToFairTurns;

    private long emptyNanos;
    private long stalledNanos;
    private boolean overloaded;
    private long overloadedNanos;
    private double fairShare;
    private long overloadedSinceNanos;

    Admission(long nowNanos) {
        window = new Window(nowNanos);
        risk = new RiskProgress(nowNanos);
        emptyNanos = stalledNanos = nowNanos;
        overloadedNanos = nowNanos - HOLDING_BACK_NANOS;
    }

    Window window() {
        return window;
    }

    void onStall(long nowNanos) {
        stalledNanos = nowNanos;
        window.onStall();
    }

    /** @param sessions those whose logins are on their way through the sequence */
    void onLogins(int sessions) {
        logins = sessions;
    }

    void onRiskProgress(long nowNanos, long appliedByRisk, long sequence) {
        risk.review(nowNanos, appliedByRisk, sequence, window.answered());
    }

    /**
     * @param limit the record beyond which the spare witness would be left behind, or 0
     * @param sequence the record up to which the desk has had its answers
     */
    void onLimit(long limit, long sequence) {
        roomBeforeLimit = limit == 0 ? Long.MAX_VALUE : limit - sequence;
    }

    /** @param reserve how far this request may overdraw the window. With any, it also passes those who wait */
    boolean mayGoAtOnce(int reserve) {
        return reserve > 0
                ? window.inFlight() < size + reserve
                : waitingSessions() == 0 && hasRoom() && !waitsForAReplica();
    }

    void awaitFairTurn(Place place) {
        fairShare = Math.nextUp(
                fairShare); // So that those who have had nothing are served in the order in which they came.
        byShare.add(place);
    }

    void awaitTurnByAge(Place place) {
        byAge.add(place);
    }

    /**
     * A session that sends on when it has been told not to loses an order as soon as that is overdue. Nothing is shed while all that waits
     * would fit in the window.
     *
     * @param lastOrderNanos the earliest at which the session's newest order can have come
     */
    boolean sheds(long readNanos, long lastOrderNanos, long nowNanos) {
        boolean ignoresWarning = overloaded
                && lastOrderNanos - readNanos >= OVERDUE_NANOS
                && lastOrderNanos - overloadedSinceNanos >= WARNING_NANOS;
        return (nowNanos - readNanos >= SHED_NANOS || ignoresWarning) && unanswered > size;
    }

    void poll(long nowNanos, int requestsInBacklogs) {
        unanswered = requestsInBacklogs + window.inFlight();
        window.poll(nowNanos, requestsInBacklogs, clientsHoldBack(nowNanos));
        long oldestNanos = oldestNanos(nowNanos);
        // A desk whose requests are older puts up with a longer queue, to which the other desks then yield.
        double haste = window.isStalled()
                ? 0
                : Math.max(0, Math.min(MOST_HASTE, (double) (oldestNanos - URGENT_NANOS) / HASTE_NANOS));
        size = haste > 0 ? window.size((long) (Window.QUEUE_NANOS * (1 + haste))) : unhurriedSize();
        sizeWithRisk = size + window.answersIn(RISK_ALLOWANCE_NANOS);
        giveTurns(oldestNanos > PRESSING_NANOS ? LARGER_PART : 1 - LARGER_PART, nowNanos);
        reviewBacklog(nowNanos);
    }

    /** A session that moves waits in the venue's queue twice, with its login and with what it resends. So room is kept for it. */
    private int unhurriedSize() {
        return Math.max(
                window.size(Window.QUEUE_NANOS / 4), window.size(Window.QUEUE_NANOS) - ROOM_FOR_A_MOVE * logins);
    }

    private long oldestNanos(long nowNanos) {
        return byAge.isEmpty() ? 0 : nowNanos - byAge.element().owedSinceNanos();
    }

    /** Overdue requests do not wait for the risk replicas, nor urgent ones for the spare witness. So these cannot stop trading, however slow. */
    private void giveTurns(double partByAge, long nowNanos) {
        // Haste ends with the last urgent request, since a session that moves waits in the longer queue twice.
        int unhurriedSize = unhurriedSize();
        while (window.inFlight() < (oldestNanos(nowNanos) > URGENT_NANOS ? size : unhurriedSize)) {
            boolean fairTurnIsOpen = !byShare.isEmpty() && !waitsForAReplica();
            if (fairTurnIsOpen && (owedToFairTurns > 0 || byAge.isEmpty())) {
                fairShare = Math.max(fairShare, byShare.element().shareOnJoining());
                int sent = byShare.remove().takeFairTurn();
                owedToFairTurns = byAge.isEmpty() ? 0 : owedToFairTurns - partByAge * sent;
            } else if (!byAge.isEmpty() && (!isAtLimit() || oldestNanos(nowNanos) > URGENT_NANOS)) {
                int sent = byAge.remove().takeTurnByAge();
                owedToFairTurns = fairTurnIsOpen ? owedToFairTurns + (1 - partByAge) * sent : 0;
            } else {
                return;
            }
        }
    }

    private void reviewBacklog(long nowNanos) {
        if (waitingSessions() == 0) {
            emptyNanos = nowNanos;
            overloaded = outgrowsLimit = false;
            return;
        }
        window.onFull();
        long lastedNanos = Math.min(crowdedNanos(nowNanos), nowNanos - stalledNanos);
        leastUnanswered = lastedNanos < LASTING_NANOS / 2 ? unanswered : Math.min(leastUnanswered, unanswered);
        outgrowsLimit = roomBeforeLimit != Long.MAX_VALUE && lastedNanos > WARNING_NANOS;
        boolean lasts = lastedNanos > LASTING_NANOS && unanswered > GROWTH * leastUnanswered;
        long bearableNanos = Math.max(LASTING_NANOS, SHED_NANOS - CYCLES_PER_OUTCOME * window.longCycleNanos());
        if (!overloaded && (isSwamped() || unanswered > window.size(lasts ? LASTING_NANOS : bearableNanos))) {
            overloaded = true;
            overloadedSinceNanos = nowNanos;
        }
        overloadedNanos = overloaded ? nowNanos : overloadedNanos;
    }

    private boolean hasRoom() {
        return window.inFlight() < size;
    }

    boolean riskIsBehind() {
        return risk.comingLagNanos() > STEADY_RISK_ALLOWANCE_NANOS;
    }

    /** For one that gives no outcomes, so that the window does not show its lag. */
    private boolean waitsForAReplica() {
        return isAtLimit() || waitsForRisk();
    }

    private boolean isAtLimit() {
        return window.inFlight() >= roomBeforeLimit;
    }

    private boolean waitsForRisk() {
        int unapplied = risk.unapplied(window.answered());
        return unapplied > 0 && riskIsBehind() && window.inFlight() + unapplied >= sizeWithRisk;
    }

    /** Whether clients must send less, if all are to be answered in time. It then holds until nobody waits. */
    boolean isOverloaded() {
        return overloaded;
    }

    /** The usual window of an overload admits more the larger a flood is. In this one it admits too much. */
    boolean isSwamped() {
        return window.nanosFor(unanswered) > URGENT_NANOS || outgrowsLimit;
    }

    long swampedWindowNanos() {
        return window.unqueuedTripNanos() + SWAMPED_WINDOW_NANOS;
    }

    /** Then the desk has no room to spare, even if nobody waits. */
    boolean clientsHoldBack(long nowNanos) {
        return nowNanos - overloadedNanos < HOLDING_BACK_NANOS;
    }

    /** A flood fills the replicas' queue before anybody waits here, and must not pass for what its sessions usually send. */
    boolean isCalm(long nowNanos) {
        return waitingSessions() == 0 && !clientsHoldBack(nowNanos) && window.queuedNanos() < Window.QUEUE_NANOS / 2;
    }

    /** How many orders a session with no past would have had by now, if it had always been waiting. */
    double fairShare() {
        return fairShare;
    }

    /** Whether a session's backlog is under half the average one. */
    boolean isSmall(int backlog) {
        return 2L * backlog * waitingSessions() < unanswered;
    }

    int size() {
        return size;
    }

    int waitingSessions() {
        return byShare.size();
    }

    /** For how long somebody has been waiting without a break. */
    long crowdedNanos(long nowNanos) {
        return nowNanos - emptyNanos;
    }
}
