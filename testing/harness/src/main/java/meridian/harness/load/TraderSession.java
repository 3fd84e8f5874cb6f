package meridian.harness.load;

import java.net.InetSocketAddress;
import java.util.function.IntPredicate;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.harness.traffic.Requests;
import meridian.harness.traffic.Trader;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.soup.Notice;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/** One trader on the client library's own session, with everything that passes recorded. */
final class TraderSession implements SessionListener {
    /** In place of a due time, for requests outside the phases. */
    static final long UNSCHEDULED = -1;

    private final Floor floor;
    private final Trader trader;
    private final int sessionId;
    private final Session session;
    private final IntPredicate roomToClose = this::hasRoomToClose;
    private final int seat;
    /** Each is twice a due time, plus one for a close. The oldest is kept apart, since it is nearly always the only one. */
    private final LongArrayQueue laterDueTimes;

    private long oldestDueTime;
    private int unanswered;
    private boolean connected;
    private boolean failed;
    private boolean awaitsTurn;
    private boolean sendingInvalid;
    private UnsafeBuffer copy;
    private long nextResponse;
    private long receivedNanos;
    private long readingSinceNanos;
    private long readySinceNanos;

    TraderSession(Floor floor, Network network, int seat, Trader trader, SessionConfig config) {
        this.seat = seat;
        this.floor = floor;
        this.trader = trader;
        sessionId = config.sessionId();
        session = new Session(network, RunClock.CLOCK, config, this, floor.requestPool());
        laterDueTimes = new LongArrayQueue();
    }

    Trader trader() {
        return trader;
    }

    long nextClientOrderId() {
        return session.nextClientOrderId();
    }

    boolean hasRoomForOrders() {
        return failed || session.hasRoomForOrders();
    }

    IntPredicate roomToClose() {
        return roomToClose;
    }

    private boolean hasRoomToClose(int instrumentId) {
        return failed || session.hasRoomToClose(instrumentId);
    }

    boolean isConnected() {
        return connected;
    }

    boolean hasFailed() {
        return failed;
    }

    /** Connects, flushes, sends heartbeats and notices silence. */
    void takeTurn(long nowNanos) {
        awaitsTurn = false;
        session.doWork(nowNanos);
        floor.turns().restUntil(seat, nowNanos + session.idleNanos());
    }

    /** Takes the due time on the timeline. Returns the request exactly as it was sent if a copy is wanted, or null. */
    DirectBuffer send(Requests request, long dueNanos, boolean invalid, boolean close, boolean wantCopy) {
        floor.onSend(failed);
        if (failed) {
            return null;
        }
        sendingInvalid = invalid;
        copy = wantCopy ? new UnsafeBuffer(new byte[request.length()]) : null;
        long dueTime = dueNanos << 1 | (close ? 1 : 0);
        if (unanswered++ == 0) {
            oldestDueTime = dueTime;
        } else {
            laterDueTimes.addLong(dueTime);
        }
        session.send(request.buffer(), 0, request.length());
        askForTurn();
        DirectBuffer filled = copy;
        copy = null;
        return filled;
    }

    void sendAgain(DirectBuffer request) {
        session.sendAgain(request, 0, request.capacity());
        askForTurn();
    }

    void changeGateway() {
        session.changeGateway();
    }

    void setReading(boolean reading, long nowNanos) {
        if (reading == (readingSinceNanos != Long.MAX_VALUE)) {
            return;
        }
        if (reading) {
            floor.recorder().readingResumed(sessionId, nowNanos);
        } else {
            floor.recorder().readingPaused(sessionId, nowNanos);
        }
        readingSinceNanos = reading ? nowNanos : Long.MAX_VALUE;
        session.pauseReading(!reading);
    }

    /** After unrecorded history, the recording starts as if the session had resumed just here. */
    void markStartOfRecording(long nowNanos) {
        floor.recorder().loginAccepted(sessionId, nextResponse, nextResponse, nowNanos);
    }

    @Override
    public void onRequest(DirectBuffer request, int offset, int length, long nowNanos) {
        Recorder recorder = floor.recorder();
        if (sendingInvalid) {
            sendingInvalid = false;
            recorder.invalidRequestSent(sessionId, request, offset, length, nowNanos);
        } else if (floor.records()) {
            recorder.requestSent(sessionId, request, offset, length, nowNanos);
        }
        if (copy != null) {
            copy.putBytes(0, request, offset, length);
        }
    }

    @Override
    public void onLoginAccepted(long requestedNumber, long grantedNumber) {
        if (floor.records()) {
            floor.recorder().loginAccepted(sessionId, requestedNumber, grantedNumber, RunClock.now());
        }
    }

    @Override
    public void onReceived(DirectBuffer message, int offset, int length, long nowNanos) {
        receivedNanos = nowNanos;
        if (floor.records()) {
            floor.recorder().responseReceived(sessionId, message, offset, length, nowNanos);
        }
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {
        nextResponse = number + 1;
        floor.flow().onResponse(trader, message, offset);
        if (Envelope.outcomeId(message, offset) != 0) {
            floor.onOutcome(
                    trader,
                    oldestDueTime >> 1,
                    (oldestDueTime & 1) == 1,
                    receivedNanos,
                    readingSinceNanos,
                    connected ? readySinceNanos : receivedNanos,
                    message,
                    offset);
            if (--unanswered > 0) {
                oldestDueTime = laterDueTimes.pollLong();
            } else {
                askForTurn(); // Now, while it is cached. Then it can rest until its heartbeat.
            }
        }
    }

    @Override
    public void onNotice(Notice notice) {
        floor.count("notice." + notice.code());
        if (floor.records()) {
            floor.recorder().noticeReceived(sessionId, notice.toString(), RunClock.now());
        }
    }

    @Override
    public void onReady(InetSocketAddress gateway) {
        connected = true;
        readySinceNanos = receivedNanos;
        askForTurn();
    }

    @Override
    public void onDisconnected(InetSocketAddress gateway, String reason) {
        if (connected) {
            floor.onDisconnected(reason);
        }
        connected = false;
        askForTurn();
    }

    @Override
    public void onFailed(String reason) {
        connected = false;
        failed = true;
        floor.onFailure(sessionId, reason, unanswered);
    }

    void askForTurn() {
        if (!awaitsTurn) {
            awaitsTurn = true;
            floor.turns().giveSoon(this);
        }
    }
}
