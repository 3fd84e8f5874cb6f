package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.gateway.venue.VenueFeed;
import meridian.gateway.venue.Waste;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedOutDecoder;
import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/** One epoch of a session, from its sequenced login to the end of its connection: which requests it may send, and when. */
final class LiveSession {
    /** Of the count of recent requests, at each visit. Half is left after about nine seconds. */
    private static final double ACTIVITY_DECAY = 1 / 256.0;

    private static final double NEGLIGIBLE_ACTIVITY = 0.01;
    private static final int USUAL_REQUEST_BYTES = 48;

    private static final long TURN_SPAN_NANOS = MILLISECONDS.toNanos(300);
    private static final long TIME_NOTICE_NANOS = SECONDS.toNanos(60);

    private final Sessions sessions;
    private final Intake intake;
    private final Admission admission;
    private final Connection connection;
    private final ResponseCursor cursor;
    private final int id;
    private final int epoch;
    private final long loggedInNanos;

    private long nextClientOrderId;
    private int inFlight;
    private double activity;
    /** From when it is stopped for want of room until its turn. */
    private boolean held;

    private boolean inLine;
    private int leftInTurn;
    private long turnUntilNanos;
    private long readUpToNanos;
    private int unread;
    /** From when it is found to have a backlog until it is seen to have sent all that it had. */
    private boolean backlogged;
    /** One request at a time is timed, which needs no queue. 0 if none is. */
    private long timedId;

    private long timedSinceNanos;
    /** Unpaid units. Each visit pays for a period of them, and while there are more than that, TCP holds the client back. */
    private int waste;

    private boolean onProbation;
    private boolean leaving;
    private long toldTimeNanos;

    LiveSession(
            Sessions sessions,
            Connection connection,
            ResponseCursor cursor,
            int id,
            int epoch,
            long nextClientOrderId) {
        this.sessions = sessions;
        this.intake = sessions.intake();
        admission = intake.admission();
        this.connection = connection;
        this.cursor = cursor;
        this.id = id;
        this.epoch = epoch;
        this.nextClientOrderId = nextClientOrderId;
        toldTimeNanos = loggedInNanos = sessions.nowNanos();
    }

    /** Takes on what the session's earlier connections have done. */
    void inherit(VenueFeed.Standing standing) {
        onProbation = standing.logsInOften();
        countWaste(standing.waste());
    }

    Connection connection() {
        return connection;
    }

    ResponseCursor cursor() {
        return cursor;
    }

    int epoch() {
        return epoch;
    }

    double activity() {
        return activity;
    }

    /** Its recent requests, read or not. Going by those that were read, whoever is held back would look quiet. */
    double measureDemand() {
        unread = (int) ((connection.link().unreadBytes() + USUAL_REQUEST_BYTES - 1) / USUAL_REQUEST_BYTES);
        backlogged = unread > Math.max(activity, Admission.SHORTEST_TURN);
        return activity + unread;
    }

    /** Whether the client is owed nothing. */
    boolean isSettled() {
        return inFlight == 0 && !cursor.isBehind();
    }

    /** Anything with the right ID is sequenced: only the sequence rejects. */
    void onRequest(DirectBuffer request, int offset, int length) {
        long clientOrderId = Envelope.requestId(request, offset);
        if (clientOrderId != nextClientOrderId) {
            refuse(clientOrderId);
            return;
        }
        intake.request(id, epoch, request, offset, length);
        int padding = Waste.unitsOfPadding(length, connection.runsTheVenue());
        if (Envelope.isShed(Envelope.templateId(request, offset), length)) {
            countWaste(1);
        } else if (padding != 0) {
            countWaste(padding);
        }
        if (timedId == 0) {
            timedId = clientOrderId;
            timedSinceNanos = intake.timer().start();
        }
        nextClientOrderId++;
        addActivity(1);
        setInFlight(inFlight + 1);
        long madeNanos = madeNanos(request, offset, length);
        readUpToNanos = madeNanos == 0 ? readUpToNanos : madeNanos;
        leftInTurn = madeNanos > turnUntilNanos ? 0 : Math.max(0, leftInTurn - 1);
        if (inFlight >= mostInFlight()
                || (leftInTurn == 0 && !connection.runsTheVenue() && admission.mustWait(inFlight, activity))) {
            setHeld(true);
            connection.pause(true);
            resumeIfAllowed();
        }
    }

    private int mostInFlight() {
        return onProbation ? Waste.UNITS_PER_PERIOD : admission.mostPerSession();
    }

    /** Going by its deadline; 0 if that does not tell. A client that lies gains only a place in line, just after an outage. */
    private long madeNanos(DirectBuffer request, int offset, int length) {
        long deadlineNanos = Envelope.deadline(request, offset, length);
        long madeNanos = deadlineNanos - OrderEntry.ORDER_LIFETIME_NANOS;
        return deadlineNanos <= 0 || madeNanos > intake.venueNanos() + TURN_SPAN_NANOS ? 0 : madeNanos;
    }

    /** The venue time after which its unread requests were made, as far as is known. */
    long readUpToNanos() {
        return readUpToNanos;
    }

    /**
     * Returns about how many requests it will now send, going by the last {@link #measureDemand}.
     *
     * @param fromNanos unless 0, the turn is only for requests that were made before this or soon after
     */
    int takeTurn(long fromNanos) {
        inLine = false;
        if (connection.isClosed()) {
            return 0;
        }
        setHeld(false);
        turnUntilNanos = fromNanos == 0 ? Long.MAX_VALUE : fromNanos + TURN_SPAN_NANOS;
        readUpToNanos = intake.venueNanos();
        leftInTurn = admission.turnLength(inFlight, activity);
        resumeIfAllowed();
        return Math.min(leftInTurn, unread);
    }

    private void setHeld(boolean hold) {
        admission.countHeld(Boolean.compare(hold, held));
        held = hold;
    }

    private void addActivity(double change) {
        admission.addActivity(change);
        activity += change;
    }

    private void setInFlight(int count) {
        if (connection.runsTheVenue()) {
            admission.recountBesidePool(inFlight, count);
        } else {
            admission.recount(inFlight, count);
        }
        inFlight = count;
    }

    private void refuse(long clientOrderId) {
        if (clientOrderId < 1 || clientOrderId > nextClientOrderId) {
            connection.tell(Code.SKIPPED_ID, nextClientOrderId, "the next client order ID is " + nextClientOrderId);
        } else if (clientOrderId >= nextClientOrderId - inFlight) {
            connection.tell(Code.ALREADY_PENDING, clientOrderId, "a copy was dropped; the outcome is to come");
        } else {
            connection.tell(Code.ALREADY_SEQUENCED, clientOrderId, "a copy was dropped; the outcome has a number");
        }
        countWaste(1);
    }

    void countWaste(int units) {
        waste += units;
        if (waste > Waste.UNITS_PER_PERIOD) {
            connection.pause(true);
            sessions.reportWaste(id);
        }
    }

    void onResponse(long number, DirectBuffer message, int offset, int length) {
        cursor.onLive(number, message, offset, length);
        int templateId = Envelope.templateId(message, offset);
        long outcomeId = Envelope.outcomeId(message, offset);
        if (outcomeId != 0) {
            if (outcomeId == timedId) {
                timedId = 0;
                intake.timer().stop(timedSinceNanos);
            }
            intake.onOutcome();
            setInFlight(inFlight - 1);
            if (Waste.isRefusal(templateId, message, offset)) {
                countWaste(1);
            }
            resumeIfAllowed();
        } else if (templateId == LoggedOutDecoder.TEMPLATE_ID) {
            cursor.endAt(number);
            sessions.onLoggedOut(this);
        }
    }

    long touch() {
        return timedId + (cursor.isBehind() ? 1 : 0);
    }

    void visit(long nowNanos) {
        if (!connection.paused()) {
            leftInTurn = 0;
            backlogged = false;
        }
        waste = Math.max(0, waste - Waste.UNITS_PER_PERIOD);
        onProbation &= nowNanos - loggedInNanos < Waste.PROBATION_NANOS;
        if (!backlogged) { // A socket shows only the start of a flood.
            addActivity(activity < NEGLIGIBLE_ACTIVITY ? -activity : -activity * ACTIVITY_DECAY);
        }
        resumeIfAllowed();
        leaving = false;
        cursor.catchUp();
        if (nowNanos - toldTimeNanos >= TIME_NOTICE_NANOS && intake.flowing(nowNanos) && connection.hasRoom()) {
            toldTimeNanos = nowNanos;
            connection.tell(Code.TIME, intake.venueNanos(), "venue time");
        }
    }

    private void resumeIfAllowed() {
        if (!held) {
            if (connection.paused() && !leaving && waste <= Waste.UNITS_PER_PERIOD) {
                connection.pause(false);
            }
        } else if (!inLine && inFlight <= mostInFlight() / 2) {
            if (connection.runsTheVenue()) {
                takeTurn(0);
            } else {
                inLine = true;
                admission.awaitTurn(this);
            }
        }
    }

    /** Takes no more requests, so that it will settle. It must be asked at each visit, since a drain can be called off. */
    void startLeaving() {
        leaving = true;
        connection.pause(true);
    }

    void end() {
        intake.logout(id, epoch);
        setHeld(false);
        setInFlight(0);
        addActivity(-activity);
        sessions.remove(id);
    }
}
