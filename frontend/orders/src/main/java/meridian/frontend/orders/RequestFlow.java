package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import meridian.delivery.orders.Standing;
import meridian.delivery.orders.Waste;
import meridian.platform.Miniature;
import meridian.protocol.Envelope;
import meridian.protocol.soup.Closes;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/**
 * When one connection's requests go to the sequence. A session that passes a limit of its own is no longer read, so TCP holds
 * it back. One that only finds the venue full is still read: its requests wait here, where their age is known.
 */
final class RequestFlow {
    /** A session with nothing else on its way may overdraw the window by so much, to cancel. */
    private static final int RESERVE = Miniature.size(256, 8);

    private static final int VISITS_REMEMBERED = 8;
    private static final long WARNED_AFTER_NANOS = MILLISECONDS.toNanos(100);
    private static final long WARNING_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);
    private static final long SWAMPED_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final int MOST_IN_FLIGHT = Miniature.size(4_096, 128);

    /** Overload makes round trips long, and the busiest session must not fall behind for that alone. */
    private static final int MOST_WHEN_OVERDUE = 8 * MOST_IN_FLIGHT;

    private final Intake intake;
    private final Client connection;
    private final int sessionId;
    private final int epoch;
    private final FirstSent firstSent;
    private final StalledInput stalled = new StalledInput();

    /** None until a request has had to wait. */
    private Backlog backlog;

    private Place place;
    private Closes waitingCloses;

    private int waiting;
    private int inFlight;
    private long lastSentId;
    private long lastOrderNanos;
    private int sentSinceVisit;
    private float usualPerVisit;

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
    private boolean hasHadToWait;

    RequestFlow(Intake intake, Client connection, int sessionId, int epoch) {
        this.intake = intake;
        this.connection = connection;
        this.sessionId = sessionId;
        this.epoch = epoch;
        firstSent = new FirstSent(intake.nowNanos());
        heldForWasteNanos = lastOrderNanos = intake.nowNanos();
        warnedNanos = heldForWasteNanos - WARNING_INTERVAL_NANOS;
    }

    /** Takes on what the session's earlier connections have done. Its own login counts only against later ones. */
    void inherit(Standing standing) {
        onProbation = standing.logsInOften();
        probationEndNanos = intake.nowNanos() + Waste.PROBATION_NANOS;
        excuses = new RateLimitExcuses(standing.verdict().ordersPerSecond(), !onProbation, intake.nowNanos());
        countWaste(Math.max(0, standing.waste() - Waste.UNITS_PER_PERIOD));
    }

    void onStillCatchingUp(long nowNanos) {
        firstSent.onStillCatchingUp(nowNanos);
    }

    boolean isOnProbation() {
        return onProbation;
    }

    boolean hasWaiting() {
        return waiting > 0;
    }

    int unanswered() {
        return waiting + inFlight;
    }

    void onRequest(DirectBuffer received, int receivedOffset, int length) {
        DirectBuffer request = intake.withDeadline(received, receivedOffset, length, stalled);
        int offset = request == received ? receivedOffset : 0;
        if (waiting == 0 && mayGoAtOnce(request, offset, length)) {
            intake.request(sessionId, epoch, request, offset, length);
            onSent(Envelope.requestId(request, offset));
            if (inFlight < mostInFlight()) {
                return;
            }
        } else {
            keep(request, offset, length);
        }
        review();
    }

    private boolean mayGoAtOnce(DirectBuffer request, int offset, int length) {
        return inFlight < MOST_IN_FLIGHT
                && !intake.isClosedTo(connection)
                && (intake.admission().mayGoAtOnce(0)
                        || connection.runsTheVenue()
                        || intake.admission().mayGoAtOnce(reserveFor(request, offset, length)));
    }

    /** Closes have a second window, since a shrinking one is overdrawn by more than the reserve without them. */
    private int reserveFor(DirectBuffer request, int offset, int length) {
        if (inFlight < OrderEntry.CLOSES_IN_WINDOW && Envelope.isClose(request, offset, length)) {
            return intake.admission().size();
        }
        return inFlight == 0 && Envelope.isCancel(request, offset, length) ? RESERVE : 0;
    }

    private void keep(DirectBuffer request, int offset, int length) {
        if (backlog == null) {
            backlog = intake.newBacklog();
            place = new Place(intake.admission(), this);
            waitingCloses = new Closes();
        }
        long readNanos = intake.clockNanos();
        long firstSentNanos = firstSent.of(request, offset, length, readNanos, intake.venueNanos());
        boolean isClose = Envelope.isClose(request, offset, length);
        boolean isAlwaysAllowed = isClose && waitingCloses.haveRoomFor(Closes.instrumentId(request, offset, length));
        backlog.add(readNanos, firstSentNanos, request, offset, length);
        waitingCloses.add(request, offset, length);
        waiting++;

        if (!isAlwaysAllowed) {
            boolean isOrder = Envelope.isSheddable(request, offset, length);
            // It may have been in the socket for the whole of a long cycle, and so have been sent before a warning
            // came.
            lastOrderNanos = isOrder ? intake.nowNanos() : lastOrderNanos;
            place.onRequest(isOrder, Math.max(readNanos - backlog.oldestReadNanos(), firstSent.resentSpanNanos()));
        }
    }

    /** What it sends between two visits while the desk is calm. */
    float usualPerVisit() {
        return usualPerVisit;
    }

    /** A mass quote weighs more than an order, as it does in the session's allowance. */
    int oldestUnits() {
        return Waste.units(backlog.oldestLength());
    }

    boolean oldestIsCancel() {
        return Envelope.isCancel(backlog.oldest(), backlog.oldestOffset(), backlog.oldestLength());
    }

    /** A cancel or a close is sent however late it is. So is an order that has expired, for its rejection to say so. */
    void sendOldest() {
        DirectBuffer request = backlog.oldest();
        int offset = backlog.oldestOffset();
        int length = backlog.oldestLength();
        boolean isOrder = Envelope.isSheddable(request, offset, length);
        boolean expired = isOrder && Envelope.deadline(request, offset, length) < intake.venueNanos();
        boolean late = intake.admission().sheds(waitingSinceNanos(), lastOrderNanos, intake.nowNanos());
        if (late && isOrder && !expired && !Envelope.isClose(request, offset, length)) {
            intake.shed(sessionId, epoch, request, offset, length);
        } else {
            intake.request(sessionId, epoch, request, offset, length);
        }
        onSent(Envelope.requestId(request, offset));
        hasHadToWait = intake.nowNanos() - waitingSinceNanos() >= WARNED_AFTER_NANOS;
        waitingCloses.remove(request, offset, length);
        backlog.removeOldest();
        waiting--;
    }

    boolean isOverdue() {
        return waiting > 0 && intake.nowNanos() - owedSinceNanos() >= Admission.OVERDUE_NANOS;
    }

    private long waitingSinceNanos() {
        return Math.max(backlog.oldestReadNanos(), heldForWasteNanos);
    }

    /** It includes any wait at another front end. */
    long owedSinceNanos() {
        return heldForWasteNanos - backlog.oldestReadNanos() > 0 ? heldForWasteNanos : backlog.oldestFirstSentNanos();
    }

    private void onSent(long clientOrderId) {
        // The sequence would drop it in silence, and the desk would take the missing outcome for a fault of its link.
        if (lastSentId != 0 && clientOrderId != lastSentId + 1) {
            throw new IllegalStateException(
                    "session " + sessionId + " has request " + clientOrderId + " sent after " + lastSentId);
        }
        lastSentId = clientOrderId;
        inFlight++;
        sentSinceVisit++;
        if (!connection.runsTheVenue()) {
            intake.admission().window().onSent();
        }
    }

    void onOutcome() {
        release(1);
        intake.onOutcome();
        if (hasHadToWait) {
            hasHadToWait = false;
            renewWarning();
        }
        if (waiting > 0 || connection.paused()) {
            review();
        }
    }

    private void release(int requests) {
        if (!connection.runsTheVenue()) {
            intake.admission().window().onAnswered(requests);
        }
        inFlight -= requests;
        intake.onAnswered(requests);
    }

    void onOverRateLimit() {
        if (!excuses.tryUse()) {
            countWaste(1);
        }
    }

    void countWaste(int units) {
        waste += units;
        if (waste > Waste.UNITS_PER_PERIOD) {
            heldForWasteNanos = intake.nowNanos();
            connection.pause(true);
            intake.reportWaste(sessionId);
        }
    }

    boolean isIdle() {
        return waste == 0 && !onProbation && excuses != null && excuses.areAllSaved();
    }

    void onVisitsSpared(int visits, long nowNanos) {
        if (visits > 0 && intake.admission().isCalm(nowNanos)) {
            usualPerVisit *= (float) Math.pow(1 - 1.0 / VISITS_REMEMBERED, visits);
        }
    }

    void visit(long nowNanos) {
        heldForWasteNanos = waste > Waste.UNITS_PER_PERIOD ? nowNanos : heldForWasteNanos;
        waste = Math.max(0, waste - Waste.UNITS_PER_PERIOD);
        if (excuses != null) {
            excuses.earn(nowNanos, unanswered(), !connection.paused());
        }
        usualPerVisit += intake.admission().isCalm(nowNanos) ? (sentSinceVisit - usualPerVisit) / VISITS_REMEMBERED : 0;
        sentSinceVisit = 0;
        onProbation &= nowNanos - probationEndNanos < 0;
        review();
        warnOfOverload(nowNanos);
        leaving = false;
    }

    /** A rejection would say the same, but only after it had waited in the very queue that must stop growing. */
    private void warnOfOverload(long nowNanos) {
        Admission admission = intake.admission();
        if (waiting == 0 || !admission.isOverloaded()) {
            return;
        }
        boolean addsToIt = nowNanos - waitingSinceNanos() >= WARNED_AFTER_NANOS
                || (admission.isSwamped() && waiting > 1 + 2 * usualPerVisit);
        if (addsToIt && nowNanos - warnedNanos >= WARNING_INTERVAL_NANOS) {
            warn();
        }
    }

    /** A short window must be renewed often. With an outcome that costs no packet, and packets may be what the desk is short of. */
    private void renewWarning() {
        Admission admission = intake.admission();
        if (admission.isOverloaded()
                && admission.isSwamped()
                && intake.nowNanos() - warnedNanos >= SWAMPED_INTERVAL_NANOS) {
            warn();
        }
    }

    private void warn() {
        Admission admission = intake.admission();
        warnedNanos = intake.nowNanos();
        intake.onWarning();
        long windowMillis = admission.isSwamped() ? NANOSECONDS.toMillis(admission.swampedWindowNanos()) : 0;
        connection.tell(Code.OVERLOADED, windowMillis, "more requests are waiting than can be answered in time");
    }

    /** Takes no more requests, so that it will settle. It must be asked at each visit, since a drain can be called off. */
    void startLeaving() {
        leaving = true;
        connection.pause(true);
    }

    /** What was still waiting is not in the sequence, as the client's next login will tell it. */
    void end() {
        release(inFlight);
        if (waiting > 0) {
            backlog.clear();
            waiting = 0;
        }
    }

    void review() {
        if (maySendOldest()) {
            place.join();
        }
        boolean reads = !leaving && maySend(waiting > 0) && (waiting == 0 || !backlog.isFull());
        // Some room first, or each outcome would cost two system calls.
        if (connection.paused() ? reads && (waiting > 0 || inFlight <= mostInFlight() / 2) : !reads) {
            connection.pause(!reads);
        }
    }

    boolean maySendOldest() {
        return waiting > 0 && !intake.isClosedTo(connection) && maySend(isOverdue());
    }

    private boolean maySend(boolean overdue) {
        return inFlight < (overdue && !onProbation ? MOST_WHEN_OVERDUE : mostInFlight())
                && waste <= Waste.UNITS_PER_PERIOD;
    }

    private int mostInFlight() {
        return onProbation ? Waste.UNITS_PER_PERIOD : MOST_IN_FLIGHT;
    }
}
