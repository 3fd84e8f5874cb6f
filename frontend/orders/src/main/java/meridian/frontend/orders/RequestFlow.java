package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.delivery.orders.Standing;
import meridian.delivery.orders.Waste;
import meridian.platform.Miniature;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;

/**
 * When one connection's requests go to the sequence. A session that passes a limit of its own is no longer read, so TCP holds
 * it back. One that only finds the venue full is still read: its requests wait here, where their age is known.
 */
final class RequestFlow {
    static final int LONGEST_TURN = 1_024;

    /** Late requests cost the venue little and must get their outcomes now, so only the others count towards this. */
    private static final int TIMELY_REQUESTS_PER_TURN = 16;

    private static final long LONGEST_ROUND_NANOS = MILLISECONDS.toNanos(250);

    private static final int MOST_IN_FLIGHT = Miniature.size(4_096, 128);

    private final Intake intake;
    private final Connection connection;
    private final int sessionId;
    private final int epoch;

    /** None until a request has had to wait. */
    private Backlog backlog;

    private int waiting;
    private int inFlight;
    private int creditParts;
    private boolean awaitsTurn;
    private boolean quiet;
    /** See {@link Turns#count}. */
    private double mark;
    /** Time that the session's own waste has cost it earns it no free rejections. */
    private long heldForWasteNanos;

    /** Unpaid units. Each visit pays for a period of them. */
    private int waste;

    private boolean onProbation;
    private long probationEndNanos;
    private boolean leaving;

    RequestFlow(Intake intake, Connection connection, int sessionId, int epoch) {
        this.intake = intake;
        this.connection = connection;
        this.sessionId = sessionId;
        this.epoch = epoch;
        heldForWasteNanos = intake.nowNanos();
    }

    /** Takes on what the session's earlier connections have done. Its own login counts only against later ones. */
    void inherit(Standing standing) {
        onProbation = standing.logsInOften();
        probationEndNanos = intake.nowNanos() + Waste.PROBATION_NANOS;
        countWaste(Math.max(0, standing.waste() - Waste.UNITS_PER_PERIOD));
    }

    int unanswered() {
        return waiting + inFlight;
    }

    void onRequest(DirectBuffer received, int receivedOffset, int length) {
        DirectBuffer request = intake.withDeadline(received, receivedOffset, length);
        int offset = request == received ? receivedOffset : 0;
        if (waiting == 0 && (connection.runsTheVenue() || intake.turns().mayGoAtOnce())) {
            intake.request(sessionId, epoch, request, offset, length);
            onSent(false);
            if (inFlight < mostInFlight()) {
                return;
            }
        } else {
            backlog = backlog == null ? intake.newBacklog() : backlog;
            backlog.add(intake.clockNanos(), request, offset, length);
            waiting++;
            mark = intake.turns().count(mark);
        }
        review();
    }

    /** It is asked again only if even the quiet have had to wait long, so a short burst costs a quiet session nothing. */
    boolean isStillQuiet(double quietMark) {
        quiet = mark <= quietMark || waiting == 0 || oldestWaitNanos() < LONGEST_ROUND_NANOS;
        return quiet;
    }

    /** Returns how many requests it sent. */
    int takeTurn() {
        awaitsTurn = false;
        int sent = 0;
        boolean late = false;
        // When turns come too seldom, they are made cheaper until they come often enough.
        boolean onlyLate = waiting > 0 && isOverdue(oldestWaitNanos() - LONGEST_ROUND_NANOS);
        for (int timely = 0;
                timely < TIMELY_REQUESTS_PER_TURN && sent < LONGEST_TURN && waiting > 0 && maySend();
                sent++) {
            if (onlyLate && !isOverdue(oldestWaitNanos())) {
                break;
            }
            late = sendOldest(late);
            timely += late ? 0 : 1;
        }
        review();
        return sent;
    }

    /** Returns whether it was late. A cancel has no deadline, so it is as late as the order before it. */
    private boolean sendOldest(boolean lastWasLate) {
        DirectBuffer request = backlog.oldest();
        int offset = backlog.oldestOffset();
        int length = backlog.oldestLength();
        boolean overdue = isOverdue(oldestWaitNanos());
        boolean isOrder = Envelope.isSheddable(request, offset, length);
        boolean expired = isOrder && Envelope.deadline(request, offset, length) < intake.venueNanos();
        if (isOrder && overdue && !expired) {
            intake.shed(sessionId, epoch, Envelope.requestId(request, offset));
        } else {
            intake.request(sessionId, epoch, request, offset, length);
        }
        backlog.removeOldest();
        waiting--;
        boolean late = overdue || (isOrder ? expired : lastWasLate);
        onSent(late);
        return late;
    }

    private boolean isOverdue(long waitedNanos) {
        return intake.patience().isOver(waitedNanos, quiet, intake.nowNanos());
    }

    private long oldestWaitNanos() {
        return intake.nowNanos() - Math.max(backlog.oldestReadNanos(), heldForWasteNanos);
    }

    private void onSent(boolean late) {
        int parts = connection.runsTheVenue() ? 0 : late ? 1 : Credits.PARTS;
        inFlight++;
        creditParts += parts;
        intake.credits().take(parts);
    }

    void onOutcome() {
        release(1);
        intake.onOutcome();
        if (waiting > 0 || connection.paused()) {
            review();
        }
    }

    /** Which of them were late is not kept, so each gives back the average. */
    private void release(int requests) {
        int parts = requests >= inFlight ? creditParts : requests * creditParts / inFlight;
        inFlight -= requests;
        creditParts -= parts;
        intake.onAnswered(requests, parts);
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
        waste = Math.max(0, waste - Waste.UNITS_PER_PERIOD);
        onProbation &= nowNanos - probationEndNanos < 0;
        review();
        leaving = false;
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

    private void review() {
        if (waiting > 0 && !awaitsTurn && maySend()) {
            awaitsTurn = true;
            quiet = intake.turns().join(this, mark);
        }
        boolean reads = maySend() && !leaving && (waiting == 0 || !backlog.isFull());
        // Some room first, or each outcome would cost two system calls.
        if (connection.paused() ? reads && inFlight <= mostInFlight() / 2 : !reads) {
            connection.pause(!reads);
        }
    }

    private boolean maySend() {
        return inFlight < mostInFlight() && waste <= Waste.UNITS_PER_PERIOD;
    }

    private int mostInFlight() {
        return onProbation ? Waste.UNITS_PER_PERIOD : MOST_IN_FLIGHT;
    }
}
