package meridian.frontend.clearing;

import java.util.function.LongSupplier;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.ClearingStream;
import meridian.protocol.sbe.LogonBar;
import org.agrona.DirectBuffer;

/**
 * What one FIX connection is sent. Every MsgSeqNum stands for a number of the session's stream. A report is written in FIX, and a
 * number that this connection reserved becomes its next session message. A number that was reserved with a negative token
 * {@linkplain Repeats repeats} the report which that names, and any other becomes a gap fill. Nothing is stored, so any front end
 * can continue.
 *
 * <p>This class gets the Logon sequenced, and numbers reserved for the {@link SessionQueue}. {@link OutboundNumbers} sends the stream from
 * the answer on, and {@link Redelivery} decides what to repeat.
 */
final class ReportStream {
    /** What belongs to the connection from its Logon on. */
    record Parts(
            FixConnection connection,
            Clearing clearing,
            Engine engine,
            Logon logon,
            InboundNumbers inbound,
            LongSupplier actedOn,
            SessionWriter writer,
            NumberReset reset,
            SessionQueue queue) {}

    private final Parts parts;
    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final SessionWriter writer;
    private final SessionQueue queue;

    /** Null until the Logon has been submitted. */
    private Cursor search;
    /** Null until the Logon has been sequenced. */
    private LogonAnswer answer;
    /** Null until it has been accepted. */
    private OutboundNumbers outbound;

    /** The last number of the stream that this front end had seen when the Logon came. */
    private long lastSeen;

    ReportStream(
            FixConnection connection,
            Clearing clearing,
            Engine engine,
            Logon logon,
            InboundNumbers inbound,
            LongSupplier actedOn) {
        this.connection = connection;
        this.clearing = clearing;
        this.engine = engine;
        this.logon = logon;
        writer = new SessionWriter(connection, clearing);
        queue = new SessionQueue(clearing.clock().nanoTime());
        parts = new Parts(
                connection, clearing, engine, logon, inbound, actedOn, writer, new NumberReset(writer), queue);
        queue.add(SessionMessage.logon(logon.heartbeatSeconds(), logon.resets()));
        engine.connections.add(this);
        lastSeen = connection.verdict().lastResponse();
    }

    /** For a reset within a connection. The engine expects number 1 already, and is evidently there. */
    void takeOverFrom(ReportStream earlier) {
        lastSeen = Math.max(earlier.answer.number(), earlier.started() ? earlier.outbound.highestSent() : 0);
        writer.setTime(logon.answerTimeNanos(earlier.writer.sendingNanos()));
        connection.putOn(new Probation(writer, queue.first()).pass());
    }

    void enqueue(SessionMessage message) {
        queue.add(message);
        connection.serveSoon();
    }

    int waitingMessages() {
        return queue.size();
    }

    boolean started() {
        return outbound != null && outbound.started();
    }

    /** Once it has started. */
    LogonAnswer answer() {
        return answer;
    }

    long lastMsgSeqNum() {
        return outbound.lastMsgSeqNum();
    }

    long oldestWithheldNanos() {
        return outbound.oldestWithheldNanos();
    }

    SessionWriter writer() {
        return writer;
    }

    boolean hasResetNumbers() {
        return parts.reset().isDone();
    }

    void resend(long firstMsgSeqNum, long lastMsgSeqNum) {
        outbound.resend(firstMsgSeqNum, lastMsgSeqNum);
    }

    void onHeartbeat(String testRequestId) {
        if (!started()) {
            return;
        }
        outbound.onHeartbeat(testRequestId);
        afterMessage();
        if (!parts.inbound().hasGap()) {
            redelivery().onHeartbeat(testRequestId);
        }
        connection.serveSoon();
    }

    /** An engine's first message after the Logon asks for anything that it lacks. */
    void afterMessage() {
        if (started() && redelivery().takeLostRejects()) {
            onSkipped(0);
        }
    }

    /** The venue will never see some of the engine's messages, up to this MsgSeqNum. Any of them may have been a Reject. */
    void onSkipped(long lastMsgSeqNum) {
        if (!started() || logon.lifelong()) {
            return;
        }
        boolean wasSentHere = lastMsgSeqNum > logon.msgSeqNum() || hasResetNumbers();
        if (wasSentHere) {
            redelivery().doubtBefore(outbound.highestSent() + 1);
        } else {
            redelivery().doubtEarlierReports();
        }
    }

    /** While it does, the core must not be told that the engine's messages have been acted on, or its reports taken. */
    boolean owesRepeats() {
        return engine.owesRepeats() || (started() && redelivery().mayBeInDoubt());
    }

    /** Once it has started. */
    boolean wantsReceipt(long nowNanos) {
        return !logon.lifelong() && redelivery().receipts.isTestDue(nowNanos);
    }

    void onLogonTooLow(long expectedMsgSeqNum) {
        outbound.onLogonTooLow(expectedMsgSeqNum);
    }

    /** Returns whether a report is to be repeated for it. */
    boolean onRejected(long msgSeqNum, boolean forItsTime) {
        return started() && !logon.lifelong() && outbound.onRejected(msgSeqNum, forItsTime);
    }

    void onAskedToLogOut() {
        outbound.onAskedToLogOut();
    }

    void onLive(long number, DirectBuffer message, int offset) {
        if (answer == null && queue.isOurs(message, offset)) {
            answer = LogonAnswer.read(number, message, offset);
            search.stop();
        } else if (outbound != null && !ClearingStream.isReport(message, offset)) {
            outbound.onReserved(ClearingStream.token(message, offset));
        }
        connection.serveSoon();
    }

    int poll(long nowNanos) {
        searchForAnswer(nowNanos);
        if (answer != null && !started() && connection.isServed()) {
            answerLogon(nowNanos);
        }
        if (!(started() ? outbound.mayGoOn(nowNanos) : connection.isServed())) {
            return 0;
        }
        int work =
                reserveNumber(nowNanos) + (started() ? redelivery().poll(nowNanos) + outbound.sendSome(nowNanos) : 0);
        if ((started() && (outbound.isBehind() || (work > 0 && redelivery().hasReportsToLookAt())))
                || queue.needsNumber()) {
            connection.serveSoon();
        }
        return work;
    }

    /** In place of {@link #poll}, once the connection has closed. It is null until the core has answered the Logon. */
    LogonAnswer awaitDecision(long nowNanos) {
        if (answer == null) {
            reserveNumber(nowNanos);
        }
        return answer;
    }

    void close() {
        if (search != null) {
            search.stop();
        }
        if (outbound != null) {
            outbound.close();
        }
        engine.connections.remove(this);
    }

    private Redelivery redelivery() {
        return outbound.redelivery();
    }

    /** Live output has a hole if the Logon was answered while no link to a replica had shown the password. */
    private void searchForAnswer(long nowNanos) {
        while (answer == null
                && search != null
                && connection.isServed()
                && search.next() <= engine.stream().lastNumber()) {
            long number = search.next();
            MessageRun run = search.fetch(nowNanos);
            if (run == null) {
                connection.serveSoon();
                return;
            }
            engine.onAnswer(LogonAnswer.read(number, run.bytes(), run.offset(number)));
            search.seek(number + 1);
            onLive(number, run.bytes(), run.offset(number));
        }
    }

    private int reserveNumber(long nowNanos) {
        if (!queue.mayReserve(nowNanos)) {
            return 0;
        }
        Probation probation = connection.probation();
        if (probation != null && !probation.isPassed()) {
            return 0;
        }
        long token = clearing.newToken(engine, nowNanos);
        if (token == SessionQueue.NO_TOKEN) {
            return 0;
        }
        queue.onReserving(token, nowNanos);
        if (answer == null) {
            search = new Cursor(connection, engine.stream(), lastSeen + 1);
            clearing.logOn(engine, token, logon, connection.verdict(), lastSeen, probation != null);
        } else {
            clearing.reserve(engine, redelivery().reservation(token));
        }
        return 1;
    }

    private void answerLogon(long nowNanos) {
        writer.setTime(logon.answerTimeNanos(answer.timeNanos()));
        if (answer.bar() == LogonBar.Overtaken && logon.resets()) {
            connection.putOn(new Probation(writer, queue.first()));
            search.stop();
            search = null;
            answer = null;
            queue.forgetReservation();
            queue.allowReservation(nowNanos);
            return;
        }
        if (!answer.accepted()) {
            answer.refuse(logon, connection);
            if (answer.bar() == LogonBar.HistoryLost) {
                clearing.onToldOfLoss(engine, logon);
            }
            return;
        }
        outbound = new OutboundNumbers(parts, answer, nowNanos);
        outbound.start(nowNanos);
    }
}
