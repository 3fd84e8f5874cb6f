package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import meridian.delivery.orders.Standing;
import meridian.delivery.orders.Waste;
import meridian.frontend.orders.Turns.Lane;
import meridian.platform.Miniature;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;

/**
 * When one connection's requests go to the sequence. A session that passes a limit of its own is no longer read, so TCP holds
 * it back. One that only finds the venue full is still read: its requests wait here, where their age is known.
 */
final class RequestFlow {
    private static final int REQUESTS_PER_TURN = 16;
    private static final int REQUESTS_PER_LATE_TURN = 256;

    /** A late turn ends before a session's younger requests can keep other sessions' older ones waiting. */
    private static final long SPAN_OF_LATE_TURN_NANOS = MILLISECONDS.toNanos(200);

    private static final long WARNED_AFTER_NANOS = MILLISECONDS.toNanos(100);
    private static final long WARNING_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long JUDGED_AGAIN_NANOS = MILLISECONDS.toNanos(250);

    private static final int MOST_IN_FLIGHT = Miniature.size(4_096, 128);

    /** A power of two. Overload makes round trips long, and the busiest session's excess must still be rejected as fast as it comes. */
    private static final int MOST_WITH_LATE = 8 * MOST_IN_FLIGHT;

    private final Intake intake;
    private final Connection connection;
    private final int sessionId;
    private final int epoch;
    private final LateSessions.Place latePlace = new LateSessions.Place(this);
    private final Overdraft overdraft = new Overdraft();
    private final Habit habit;
    private final FirstSent firstSent;

    /** None until a request has had to wait. */
    private Backlog backlog;

    private int waiting;
    private int inFlight;
    private int sent;
    private long lastSentId;

    /** Two bits for each request in flight, by its count, which say in what lane it went. None until one has left the ordinary lane. */
    private BitSet lanes;

    private boolean awaitsTurn;
    private boolean quiet;
    /** See {@link Turns#count}. */
    private double mark;
    /** Time that the session's own waste has cost it earns it no free rejections. */
    private long heldForWasteNanos;

    /** Unpaid units. Each visit pays for a period of them. */
    private int waste;

    /** None until the login has been admitted. */
    private RateLimitExcuses excuses;

    private boolean onProbation;
    private long probationEndNanos;
    private boolean leaving;
    private long warnedNanos;

    RequestFlow(Intake intake, Connection connection, int sessionId, int epoch) {
        this.intake = intake;
        this.connection = connection;
        this.sessionId = sessionId;
        this.epoch = epoch;
        habit = new Habit(intake.nowNanos());
        firstSent = new FirstSent(intake.nowNanos());
        heldForWasteNanos = intake.nowNanos();
        warnedNanos = heldForWasteNanos - WARNING_INTERVAL_NANOS;
    }

    /** Takes on what the session's earlier connections have done. Its own login counts only against later ones. */
    void inherit(Standing standing) {
        onProbation = standing.logsInOften();
        probationEndNanos = intake.nowNanos() + Waste.PROBATION_NANOS;
        excuses = new RateLimitExcuses(standing.verdict().ordersPerSecond(), !onProbation, intake.nowNanos());
        countWaste(Math.max(0, standing.waste() - Waste.UNITS_PER_PERIOD));
    }

    boolean isOnProbation() {
        return onProbation;
    }

    int unanswered() {
        return waiting + inFlight;
    }

    void onRequest(DirectBuffer received, int receivedOffset, int length) {
        DirectBuffer request = intake.withDeadline(received, receivedOffset, length);
        int offset = request == received ? receivedOffset : 0;
        habit.onRequest();
        intake.habit().onRequest();
        boolean hasCredit = inFlight < MOST_IN_FLIGHT
                && (connection.runsTheVenue() || intake.turns().mayGoAtOnce());
        boolean mayGoAtOnce = hasCredit || mayUseReserve(request, offset);
        if (waiting == 0 && mayGoAtOnce && !intake.isClosedTo(connection)) {
            intake.request(sessionId, epoch, request, offset, length);
            onSent(Envelope.requestId(request, offset), hasCredit ? Lane.ORDINARY : Lane.QUIET);
            if (inFlight < mostInFlight()) {
                return;
            }
        } else {
            backlog = backlog == null ? intake.newBacklog() : backlog;
            long readNanos = intake.clockNanos();
            countAgainstWindow(request, offset, length, readNanos);
            long firstSentNanos = firstSent.of(request, offset, length, readNanos, intake.venueNanos());
            backlog.add(readNanos, firstSentNanos, request, offset, length);
            waiting++;
            mark = intake.turns().count(mark);
        }
        review();
    }

    private void countAgainstWindow(DirectBuffer request, int offset, int length, long readNanos) {
        if (waiting == 0) {
            overdraft.onEmptyBacklog();
        }
        boolean isOrder = Envelope.isSheddable(request, offset, length);
        if (isOrder && Envelope.deadline(request, offset, length) < intake.venueNanos()) {
            overdraft.onExpiredOrder(Envelope.deadline(request, offset, length));
        }
        overdraft.onRequest(isOrder, waiting == 0 ? 0 : readNanos - backlog.oldestReadNanos());
    }

    boolean isBeyondWindow() {
        return overdraft.isBeyondWindow();
    }

    /** A session that has nothing else on its way can cancel without waiting for a turn. */
    private boolean mayUseReserve(DirectBuffer request, int offset) {
        int templateId = Envelope.templateId(request, offset);
        return inFlight == 0
                && (templateId == CancelOrderDecoder.TEMPLATE_ID || templateId == MassCancelDecoder.TEMPLATE_ID)
                && intake.turns().credits(Lane.QUIET).haveReserve();
    }

    /** So is one that sends no more than it used to, while others do. The venue carried all that they used to send. */
    boolean isQuiet(double quietMark) {
        return mark <= quietMark || (habit.isKept() && !intake.habit().isKept() && !isBeyondWindow());
    }

    /** It is asked again only if even the quiet have had to wait long, so a short burst costs a quiet session nothing. */
    boolean isStillQuiet(double quietMark) {
        quiet = isQuiet(quietMark) || waiting == 0 || intake.nowNanos() - waitingSinceNanos() < JUDGED_AGAIN_NANOS;
        return quiet;
    }

    /** Returns how many requests it sent. A turn of the busy is for timely ones, so it first sends late ones if it can. */
    int takeTurn() {
        awaitsTurn = false;
        if (intake.isClosedTo(connection)) {
            return 0;
        }
        if (!quiet && hasLateRequest() && intake.turns().credits(Lane.LATE).areLeft()) {
            sendLateRequests();
        }
        int count = 0;
        for (; count < REQUESTS_PER_TURN && waiting > 0 && maySend(); count++) {
            sendOldest(hasLateRequest(), quiet ? Lane.QUIET : Lane.ORDINARY);
        }
        review();
        return count;
    }

    /** Whether it has been served since the oldest of its requests had been waiting from this time. */
    boolean hasMovedOnFrom(long sinceNanos) {
        return waiting == 0 || owedSinceNanos() - sinceNanos > 0;
    }

    int takeLateTurn() {
        int count = sendLateRequests();
        review();
        return count;
    }

    private int sendLateRequests() {
        int count = 0;
        long untilNanos = waiting == 0 ? 0 : owedSinceNanos() + SPAN_OF_LATE_TURN_NANOS;
        while (count < REQUESTS_PER_LATE_TURN && maySendLate() && !hasMovedOnFrom(untilNanos) && hasLateRequest()) {
            sendOldest(true, Lane.LATE);
            count++;
        }
        return count;
    }

    /** A cancel is sent however late it is. So is an order that has expired, for its rejection to say so. */
    private void sendOldest(boolean late, Lane lane) {
        DirectBuffer request = backlog.oldest();
        int offset = backlog.oldestOffset();
        int length = backlog.oldestLength();
        boolean isOrder = Envelope.isSheddable(request, offset, length);
        boolean expired = isOrder && Envelope.deadline(request, offset, length) < intake.venueNanos();
        if (late && isOrder && !expired) {
            intake.shed(sessionId, epoch, Envelope.requestId(request, offset));
        } else {
            intake.request(sessionId, epoch, request, offset, length);
        }
        onSent(Envelope.requestId(request, offset), lane);
        backlog.removeOldest();
        waiting--;
    }

    private boolean hasLateRequest() {
        if (waiting == 0) {
            return false;
        }
        long nowNanos = intake.nowNanos();
        boolean hasItsSecond = quiet && nowNanos - owedSinceNanos() < Patience.FOR_QUIET_NANOS;
        return intake.patience().isOver(nowNanos - waitingSinceNanos(), hasItsSecond, nowNanos);
    }

    private long waitingSinceNanos() {
        return Math.max(backlog.oldestReadNanos(), heldForWasteNanos);
    }

    /** It includes any wait at another front end. */
    private long owedSinceNanos() {
        return heldForWasteNanos - backlog.oldestReadNanos() > 0 ? heldForWasteNanos : backlog.oldestFirstSentNanos();
    }

    private void onSent(long clientOrderId, Lane lane) {
        // The sequence would drop it in silence, and the desk would take the missing outcome for a fault of its link.
        if (lastSentId != 0 && clientOrderId != lastSentId + 1) {
            throw new IllegalStateException(
                    "session " + sessionId + " has request " + clientOrderId + " sent after " + lastSentId);
        }
        lastSentId = clientOrderId;
        lanes = lane != Lane.ORDINARY && lanes == null ? new BitSet() : lanes;
        if (lanes != null) {
            lanes.set(laneBit(sent), lane == Lane.QUIET);
            lanes.set(laneBit(sent) + 1, lane == Lane.LATE);
        }
        sent++;
        inFlight++;
        if (!connection.runsTheVenue()) {
            intake.turns().credits(lane).take();
        }
    }

    void onOutcome() {
        releaseOldest();
        intake.onOutcome();
        if (waiting > 0 || connection.paused()) {
            review();
        }
    }

    private void releaseOldest() {
        if (!connection.runsTheVenue()) {
            intake.turns().credits(laneOf(sent - inFlight)).giveBack();
        }
        inFlight--;
        intake.onAnswered();
    }

    void onOverRateLimit() {
        if (!excuses.tryUse()) {
            countWaste(1);
        }
    }

    private Lane laneOf(int count) {
        if (lanes == null) {
            return Lane.ORDINARY;
        }
        return lanes.get(laneBit(count)) ? Lane.QUIET : lanes.get(laneBit(count) + 1) ? Lane.LATE : Lane.ORDINARY;
    }

    private static int laneBit(int count) {
        return 2 * (count & (MOST_WITH_LATE - 1));
    }

    void countWaste(int units) {
        waste += units;
        if (waste > Waste.UNITS_PER_PERIOD) {
            heldForWasteNanos = intake.nowNanos();
            connection.pause(true);
            intake.reportWaste(sessionId);
        }
    }

    void visit(long nowNanos) {
        heldForWasteNanos = waste > Waste.UNITS_PER_PERIOD ? nowNanos : heldForWasteNanos;
        waste = Math.max(0, waste - Waste.UNITS_PER_PERIOD);
        if (excuses != null) {
            excuses.earn(nowNanos, unanswered(), !connection.paused());
        }
        habit.review(nowNanos, intake.isCalm());
        onProbation &= nowNanos - probationEndNanos < 0;
        review();
        warnOfOverload(nowNanos);
        leaving = false;
    }

    /** A rejection would say the same, but only after it had waited in the very queue that must stop growing. */
    private void warnOfOverload(long nowNanos) {
        if (waiting > 0
                && nowNanos - warnedNanos >= WARNING_INTERVAL_NANOS
                && nowNanos - waitingSinceNanos() >= WARNED_AFTER_NANOS
                && intake.isOverfull()) {
            warnedNanos = nowNanos;
            connection.tell(Code.OVERLOADED, 0, "more requests are waiting than can be answered in time");
        }
    }

    /** Takes no more requests, so that it will settle. It must be asked at each visit, since a drain can be called off. */
    void startLeaving() {
        leaving = true;
        connection.pause(true);
    }

    /** What was still waiting is not in the sequence, as the client's next login will tell it. */
    void end() {
        while (inFlight > 0) {
            releaseOldest();
        }
        if (waiting > 0) {
            backlog.clear();
            waiting = 0;
        }
    }

    void review() {
        boolean open = !intake.isClosedTo(connection);
        if (open && waiting > 0 && !awaitsTurn && maySend()) {
            awaitsTurn = true;
            quiet = intake.turns().join(this);
        }
        if (open && !latePlace.isTaken() && maySendLate() && hasLateRequest()) {
            intake.turns().late().join(latePlace, owedSinceNanos());
        }
        boolean reads = !leaving && (waiting == 0 ? maySend() : maySendLate() && !backlog.isFull());
        // Some room first, or each outcome would cost two system calls.
        if (connection.paused() ? reads && (waiting > 0 || inFlight <= mostInFlight() / 2) : !reads) {
            connection.pause(!reads);
        }
    }

    private boolean maySend() {
        return inFlight < mostInFlight() && waste <= Waste.UNITS_PER_PERIOD;
    }

    private boolean maySendLate() {
        return maySend() || (!onProbation && inFlight < MOST_WITH_LATE && waste <= Waste.UNITS_PER_PERIOD);
    }

    private int mostInFlight() {
        return onProbation ? Waste.UNITS_PER_PERIOD : MOST_IN_FLIGHT;
    }
}
