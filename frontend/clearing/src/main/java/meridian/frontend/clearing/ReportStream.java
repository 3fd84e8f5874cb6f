package meridian.frontend.clearing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.ClearingStream;
import meridian.protocol.fix.Fix;
import meridian.protocol.sbe.LogonBar;
import org.agrona.DirectBuffer;

/**
 * What one FIX connection is sent. Every MsgSeqNum stands for a number of the session's stream. A report is written in FIX, and a
 * number that this connection reserved becomes its next session message. A number that was reserved with a negative token
 * {@linkplain Repeats repeats} the report which that names, and any other becomes a gap fill. Nothing is stored, so any front end
 * can continue.
 */
final class ReportStream {
    static final long NO_TOKEN = 0;

    /** So that one connection does not use up its firm's reservations. */
    private static final long RESERVATION_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MESSAGES_PER_TURN = 1_024;

    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final InboundNumbers inbound;

    /** How far the engine's messages have been acted on. */
    private final LongSupplier actedOn;

    private final SessionWriter writer;
    private final NumberReset reset;
    private final Queue<SessionMessage> waiting = new ArrayDeque<>();
    private final Repeats repeats = new Repeats();

    /** Null until the Logon has been submitted. */
    private Cursor search;
    /** Null until the Logon has been sequenced. */
    private LogonAnswer answer;

    // These are null until it is answered.
    private Resumption resumption;
    private LossNotice notice;
    private Era era;
    private Cursor cursor;
    private Cursor originals;
    private ExpiredNumbers expired;
    private Receipts receipts;
    private DoubtedReports doubted;

    /** The last number of the stream that this front end had seen when the Logon came. */
    private long lastSeen;

    /** The number of the stream that the engine expected at its Logon, as far as it has said. It cannot have rejected any from there on. */
    private long expectedAtLogon;

    /** Whether the engine's numbers have begun again, and it has yet to say what it expects. */
    private boolean mayHaveLostRejects;

    private boolean testsBeforeLogout;

    /** Null unless the engine has been, or is about to be, asked for what it sent before its Logon. */
    private SessionMessage askForMissed;

    private long token = NO_TOKEN;
    private long reservedAtNanos;

    /** 0 until the first message has gone out. */
    private long highestSent;

    private long resendThrough;

    private boolean loggedOnInEarlierEra;

    /** From a Logon, a ResendRequest or a full socket until all has been sent. */
    private boolean firmKnowsOfBacklog = true;

    /** The MsgSeqNum for which the Logon was answered in the earlier era, until the engine has borne that out. */
    private long presumed;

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
        this.inbound = inbound;
        this.actedOn = actedOn;
        writer = new SessionWriter(connection, clearing);
        reset = new NumberReset(writer);
        reservedAtNanos = clearing.clock().nanoTime() - RESERVATION_SPACING_NANOS;
        waiting.add(SessionMessage.logon(logon.heartbeatSeconds(), logon.resets()));
        engine.connections.add(this);
        lastSeen = connection.verdict().lastResponse();
    }

    /** For a reset within a connection. The engine expects number 1 already, and is evidently there. */
    void takeOverFrom(ReportStream earlier) {
        lastSeen = Math.max(earlier.answer.number(), earlier.highestSent);
        writer.setTime(logon.answerTimeNanos(earlier.writer.sendingNanos()));
        connection.putOn(new Probation(writer, waiting.element()).pass());
    }

    void enqueue(SessionMessage message) {
        waiting.add(message);
        connection.serveSoon();
    }

    int waitingMessages() {
        return waiting.size();
    }

    boolean started() {
        return highestSent > 0;
    }

    /** Once it has started. */
    LogonAnswer answer() {
        return answer;
    }

    /** Likewise. It is 0 while anything is still to be sent, or sent again. */
    long lastMsgSeqNum() {
        return cursor.isBehind() ? 0 : highestSent - era.base();
    }

    /** Once it has started. The venue time of the oldest message that waits for no reason that the firm can see. */
    long oldestWithheldNanos() {
        firmKnowsOfBacklog = cursor.isBehind() && (firmKnowsOfBacklog || resendThrough > 0 || !connection.hasRoom());
        return firmKnowsOfBacklog ? Cursor.NOTHING_UNSENT : cursor.oldestUnsentNanos(0);
    }

    SessionWriter writer() {
        return writer;
    }

    boolean hasResetNumbers() {
        return reset.isDone();
    }

    /** New reports wait until the range has been sent again, so the client need not buffer them. 0 means no end. */
    void resend(long firstMsgSeqNum, long lastMsgSeqNum) {
        if (resumption.awaitsEngine() && !resumption.onExpects(era, firstMsgSeqNum)) {
            return;
        }
        long highestMsgSeqNum = highestSent - era.base();
        if (firstMsgSeqNum < presumed) {
            connection.refuse("your numbers have been reset since your last Logon here: log on again");
        } else if (firstMsgSeqNum == 1 && era.base() > 0) {
            writer.sendGapFill(1, 2, true); // It was the Logon that reset the numbers.
            if (lastMsgSeqNum != 1) {
                resend(2, lastMsgSeqNum);
            }
        } else if (firstMsgSeqNum <= highestMsgSeqNum) {
            long from = era.base() + firstMsgSeqNum;
            long end = lastMsgSeqNum == 0 ? highestSent : era.base() + Math.min(lastMsgSeqNum, highestMsgSeqNum);
            // A range still being resent is merged with the new one: too much is harmless, too little is not.
            cursor.seek(resendThrough > 0 ? Math.min(from, cursor.next()) : from);
            expired.stop();
            expectedAtLogon = Math.min(expectedAtLogon, from);
            receipts.onResendRequest(clearing.clock().nanoTime());
            resendThrough = Math.max(resendThrough, end);
            presumed = 0;
            connection.serveSoon();
        } else if (highestSent == era.last()) {
            reset.resendSpareNumbers(firstMsgSeqNum);
        }
    }

    void onHeartbeat(String testRequestId) {
        if (!started()) {
            return;
        }
        reset.onHeartbeat(testRequestId);
        notice.onHeartbeat(testRequestId);
        afterMessage();
        if (!inbound.hasGap() && receipts.onHeartbeat(testRequestId)) {
            repeats.forgetThrough(receipts.confirmed());
            passOnReceipt();
        }
        connection.serveSoon();
    }

    /** An engine's first message after the Logon asks for anything that it lacks. */
    void afterMessage() {
        if (mayHaveLostRejects) {
            mayHaveLostRejects = false;
            onSkipped(0);
        }
    }

    /** The venue will never see some of the engine's messages, up to this MsgSeqNum. Any of them may have been a Reject. */
    void onSkipped(long lastMsgSeqNum) {
        if (!started() || logon.lifelong()) {
            return;
        }
        boolean wasSentHere = lastMsgSeqNum > logon.msgSeqNum() || reset.isDone();
        long first = Math.max(answer.firstUnconfirmed(), receipts.confirmed());
        if (answer.keepsReceipts() && first > 0) {
            doubted.add(
                    first, wasSentHere ? highestSent + 1 : Math.min(expectedAtLogon, answer.lastReportOrRepeat() + 1));
            connection.serveSoon();
        }
    }

    /** While it does, the core must not be told that the engine's messages have been acted on, or its reports taken. */
    boolean owesRepeats() {
        return engine.owesRepeats() || mayBeInDoubt();
    }

    private boolean mayBeInDoubt() {
        return mayHaveLostRejects || (doubted != null && doubted.isPending());
    }

    /** Once it has started. */
    boolean wantsReceipt(long nowNanos) {
        return !logon.lifelong() && receipts.isTestDue(nowNanos);
    }

    void onLogonTooLow(long expectedMsgSeqNum) {
        if (loggedOnInEarlierEra || era.isMissedBy(expectedMsgSeqNum, answer.number())) {
            engine.noteExpected(expectedMsgSeqNum);
        } else {
            resumption.onExpects(era, expectedMsgSeqNum);
        }
    }

    /** Returns whether a report is to be repeated for it. One that an engine cannot take at any time is repeated only once. */
    boolean onRejected(long msgSeqNum, boolean forItsTime) {
        if (!started() || !isOfStream(msgSeqNum) || logon.lifelong()) {
            return false;
        }
        long original = repeats.original(era.base() + msgSeqNum);
        boolean hopeless = !forItsTime && original != era.base() + msgSeqNum;
        clearing.onRejected(engine, msgSeqNum, hopeless);
        if (hopeless || !repeats.owe(original)) {
            return false;
        }
        engine.repeat(new Reservation(-original, answer.number(), mayBeInDoubt() ? 0 : actedOn.getAsLong(), 0, 0));
        return true;
    }

    /** After a reset, number 1 is the Logon that made it. */
    private boolean isOfStream(long msgSeqNum) {
        return msgSeqNum >= (era.base() > 0 ? 2 : 1) && msgSeqNum <= highestSent - era.base();
    }

    void onLive(long number, DirectBuffer message, int offset) {
        if (answer == null && isOurs(message, offset)) {
            answer = LogonAnswer.read(number, message, offset);
            search.stop();
        } else if (resumption != null && !ClearingStream.isReport(message, offset)) {
            resumption.onReserved(ClearingStream.token(message, offset));
            notice.onReserved(ClearingStream.token(message, offset));
        }
        connection.serveSoon();
    }

    int poll(long nowNanos) {
        searchForAnswer(nowNanos);
        if (answer != null && !started() && connection.isServed()) {
            answerLogon(nowNanos);
        }
        if (started()) {
            resumption.poll(nowNanos);
            leaveIfReplaced();
        }
        if (!connection.isServed() || (started() && !resumption.isSettled())) {
            return 0;
        }
        if (started() && notice.holdsBack(cursor.next())) {
            if (notice.isOverdue(nowNanos)) {
                connection.refuse(answer.refusalForLoss());
            }
            return 0;
        }
        int work = reserveNumber(nowNanos) + (started() ? doubted.poll(nowNanos) + sendSome(nowNanos) : 0);
        if ((started() && (cursor.isBehind() || (work > 0 && doubted.isPending())))
                || (token == NO_TOKEN && !waiting.isEmpty())) {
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
        if (cursor != null) {
            cursor.stop();
            originals.stop();
            expired.stop();
            doubted.stop();
            passOnReceipt();
        }
        engine.connections.remove(this);
    }

    /** This takes no number. A receipt that has to wait goes with a later reservation. */
    private void passOnReceipt() {
        if (answer.keepsReceipts() && receipts.hasNews() && !owesRepeats()) {
            clearing.reserve(engine, reservation(NO_TOKEN));
        }
    }

    private Reservation reservation(long withToken) {
        return owesRepeats()
                ? new Reservation(withToken, answer.number(), 0, 0, 0)
                : new Reservation(withToken, answer.number(), actedOn.getAsLong(), receipts.passOn(), 0);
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
        if (token != NO_TOKEN || waiting.isEmpty() || nowNanos - reservedAtNanos < RESERVATION_SPACING_NANOS) {
            return 0;
        }
        Probation probation = connection.probation();
        if (probation != null && !probation.isPassed()) {
            return 0;
        }
        token = clearing.newToken(engine, nowNanos);
        if (token == NO_TOKEN) {
            return 0;
        }
        reservedAtNanos = nowNanos;
        if (answer == null) {
            search = new Cursor(connection, engine.stream(), lastSeen + 1);
            clearing.logOn(engine, token, logon, connection.verdict(), lastSeen, probation != null);
        } else {
            clearing.reserve(engine, reservation(token));
        }
        return 1;
    }

    private void leaveIfReplaced() {
        if (engine.newestLogon() > answer.number()) {
            connection.refuse(LogonAnswer.REPLACED);
        }
    }

    private void answerLogon(long nowNanos) {
        writer.setTime(logon.answerTimeNanos(answer.timeNanos()));
        if (answer.bar() == LogonBar.Overtaken && logon.resets()) {
            connection.putOn(new Probation(writer, waiting.element()));
            search.stop();
            search = null;
            answer = null;
            token = NO_TOKEN;
            reservedAtNanos = nowNanos - RESERVATION_SPACING_NANOS;
            return;
        }
        if (!answer.accepted()) {
            answer.refuse(logon, connection);
            if (answer.bar() == LogonBar.HistoryLost) {
                clearing.onToldOfLoss(engine, logon);
            }
            return;
        }
        long number = answer.number();
        long noted = engine.takeExpected();
        long expected = logon.nextExpected() != 0 ? logon.nextExpected() : noted;
        loggedOnInEarlierEra = logon.eraOf(number, answer).isMissedBy(expected, number);
        era = loggedOnInEarlierEra ? Era.of(number).previous() : logon.eraOf(number, answer);
        resumption = new Resumption(connection, clearing, engine, logon, answer);
        notice = new LossNotice(logon, answer, resumption, () -> clearing.onHeardOfLoss(engine, number), nowNanos);
        long claimed = loggedOnInEarlierEra ? Math.min(expected, Era.LAST_MSG_SEQ_NUM + 1) : logon.nextExpected();
        if (claimed != 0 && !resumption.onExpects(era, claimed)) {
            return;
        }
        presumed = loggedOnInEarlierEra ? expected : 0;
        // After a reset the answer has MsgSeqNum 1, and reports that had no receipt lie between that and its place in
        // the stream.
        long lastUsed = logon.resets() ? era.base() + (connection.probation() == null ? 1 : 2) : number;
        sendSessionMessage(
                loggedOnInEarlierEra
                        ? reset.takeSpareNumber(expected)
                        : resumption.msgSeqNumOfAnswer(lastUsed - era.base(), noted));
        highestSent = Math.min(lastUsed, era.last());
        expectedAtLogon = logon.resets() ? 0 : highestSent + 1;
        mayHaveLostRejects = answer.numbersFell() && !logon.lifelong();
        receipts = new Receipts(logon, answer, nowNanos);
        doubted = new DoubtedReports(engine, repeats, new Cursor(connection, engine.stream(), number));
        cursor = new Cursor(connection, engine.stream(), highestSent + 1);
        originals = new Cursor(connection, engine.stream(), number);
        expired = new ExpiredNumbers(new Cursor(connection, engine.stream(), number));
        if (connection.probation() == null
                && logon.nextExpected() != 0
                && era.base() + logon.nextExpected() <= Math.min(lastUsed - 1, era.last())) {
            resend(logon.nextExpected(), 0);
        }
        askForMissed = logon.lifelong() ? null : inbound.askForMissed(answer.received());
        if (askForMissed != null) {
            enqueue(askForMissed);
        }
    }

    private int sendSome(long nowNanos) {
        int sent = 0;
        int most = MESSAGES_PER_TURN * clearing.turnsOfThisCycle();
        while (sent < most
                && connection.isServed()
                && !notice.holdsBack(cursor.next())
                && connection.makeRoom()
                && mayGoOnInEra()) {
            MessageRun run = cursor.fetch(nowNanos);
            if (run == null || !send(cursor.next(), run.bytes(), run.offset(cursor.next()), nowNanos)) {
                break;
            }
            sent++;
        }
        boolean isFromBeforeReset = resendThrough == 0 && cursor.next() < answer.resetAt();
        if ((resendThrough > 0 || isFromBeforeReset)
                && cursor.oldestInReach() > cursor.next()
                && mayPassExpired(nowNanos)) {
            return sent;
        }
        if (cursor.oldestRetained() != 0 && isFromBeforeReset) {
            // A refusal would only have the engine reset again.
            writer.send(
                    SessionMessage.notice(
                            logon.msgSeqNum(), "some reports from before the reset are " + Fix.NOT_RETAINED),
                    cursor.next() - era.base());
            passOver(cursor.next() + 1, cursor.oldestRetained() - 1, nowNanos);
        } else if (cursor.oldestRetained() != 0) {
            // A gap fill here would tell the firm that it had missed nothing.
            connection.refuse("messages before " + (cursor.oldestRetained() - era.base()) + " are " + Fix.NOT_RETAINED);
        } else if (repeats.isFull()) {
            connection.refuse("many reports have been repeated: log on again");
        } else if (!cursor.isBehind()) {
            originals.stop();
        }
        return sent;
    }

    /** Gap-fills what is no longer retained if it was only session messages. Returns false once it is known that it cannot. */
    private boolean mayPassExpired(long nowNanos) {
        long first = cursor.next();
        boolean mayHaveARepeat = first <= answer.lastRepeat() && !logon.lifelong();
        if (mayHaveARepeat && (cursor.oldestRetained() == 0 || resendThrough == 0)) {
            return false; // An absent node may still have it. And after a reset, the engine must hear that it is gone.
        }
        ExpiredNumbers.Finding finding = expired.lookInto(first, cursor.oldestInReach(), nowNanos);
        if (finding == ExpiredNumbers.Finding.NO_REPORT) {
            passOver(
                    first,
                    Math.min(cursor.oldestInReach() - 1, resendThrough > 0 ? resendThrough : Long.MAX_VALUE),
                    nowNanos);
        }
        return finding != ExpiredNumbers.Finding.MAYBE_A_REPORT;
    }

    private void passOver(long first, long last, long nowNanos) {
        if (first <= last) {
            writer.sendGapFill(first - era.base(), last + 1 - era.base(), first <= highestSent);
        }
        onSent(last, nowNanos);
    }

    private boolean mayGoOnInEra() {
        if (cursor.next() <= era.last()) {
            return true;
        }
        if (reset.resetIfReady(logon)) {
            era = era.next();
            loggedOnInEarlierEra = false;
            presumed = 0;
            inbound.onReset();
            return true;
        }
        if (!reset.awaitsFirm()) {
            askForMissedBeforeReset();
            reset.testFirm();
        }
        return false;
    }

    /** A reset makes the engine forget what it has sent. A number may have been reserved for the question, so a heartbeat takes that. */
    private void askForMissedBeforeReset() {
        if (waiting.remove(askForMissed)) {
            waiting.add(SessionMessage.heartbeat());
            writer.send(askForMissed, reset.takeSpareNumber(0));
        }
    }

    /** Returns false if the message has to wait. */
    private boolean send(long number, DirectBuffer message, int offset, long nowNanos) {
        boolean sent = true;
        if (ClearingStream.isReport(message, offset)) {
            sent = notice.admit(message, offset)
                    && sendReport(number, number < answer.resetAt(), message, offset, nowNanos);
        } else if (isOurs(message, offset)) {
            sendOwn(number);
        } else if (ClearingStream.token(message, offset) < 0 && !logon.lifelong()) {
            if (number > highestSent) {
                engine.onReserved(ClearingStream.token(message, offset));
            }
            sent = sendRepeat(number, -ClearingStream.token(message, offset), nowNanos);
        } else {
            engine.onAnswer(LogonAnswer.read(number, message, offset)); // Live output can have holes.
            leaveIfReplaced();
            if (connection.isServed()) {
                sendGapFill(number);
            }
        }
        if (sent) {
            onSent(number, nowNanos);
        }
        return sent;
    }

    private boolean sendRepeat(long number, long original, long nowNanos) {
        boolean exists = original > 0 && original < number;
        if (originals.next() != original) {
            originals.seek(original);
        }
        MessageRun run = exists ? originals.fetch(nowNanos) : null;
        if (run == null && exists && originals.oldestRetained() == 0) {
            return false;
        }
        if (run == null || !ClearingStream.isReport(run.bytes(), run.offset(original))) {
            sendGapFill(number); // What the engine rejected is no longer retained, or was no report.
        } else if (!sendReport(number, true, run.bytes(), run.offset(original), nowNanos)) {
            return false;
        }
        repeats.onSent(number, original);
        return true;
    }

    private boolean sendReport(long number, boolean isRepeat, DirectBuffer report, int offset, long nowNanos) {
        boolean sent = writer.sendReport(report, offset, number - era.base(), number <= highestSent, isRepeat);
        if (sent) {
            receipts.onReportSent(nowNanos);
        }
        return sent;
    }

    /** The Logout will first give way to a test, so that a session which ends in good order leaves nothing to be sent again. */
    void onAskedToLogOut() {
        testsBeforeLogout = !logon.lifelong();
    }

    private void sendOwn(long number) {
        boolean isLastTest = testsBeforeLogout && waiting.element().type() == Fix.LOGOUT && receipts.hasUntested();
        if (isLastTest || waiting.element().equals(Receipts.TEST)) {
            testsBeforeLogout &= !isLastTest;
            waiting.remove(Receipts.TEST);
            token = NO_TOKEN;
            writer.send(receipts.test(number), number - era.base());
        } else {
            sendSessionMessage(number - era.base());
        }
    }

    private void sendGapFill(long number) {
        SessionMessage instead = notice.take(number);
        if (instead != null) {
            writer.send(instead, number - era.base());
            if (instead.type() == Fix.REJECT && number == resendThrough && number + 1 < answer.number()) {
                resendThrough++; // QuickFIX/J does not ask for its next chunk after one that ends in a Reject.
            }
        } else {
            writer.sendGapFill(number - era.base(), number - era.base() + 1, number <= highestSent);
        }
    }

    private boolean isOurs(DirectBuffer message, int offset) {
        return token != NO_TOKEN
                && !ClearingStream.isReport(message, offset)
                && ClearingStream.token(message, offset) == token;
    }

    private void onSent(long last, long nowNanos) {
        notice.onSent(last, nowNanos);
        highestSent = Math.max(highestSent, last);
        if (last == resendThrough) {
            resendThrough = 0;
            cursor.seek(highestSent + 1);
        } else {
            cursor.seek(last + 1);
        }
    }

    private void sendSessionMessage(long msgSeqNum) {
        SessionMessage message = waiting.remove();
        token = NO_TOKEN;
        if (connection.probation() == null) { // Otherwise it is the Logon's answer, which the engine has had.
            writer.send(message, msgSeqNum);
        }
        if (message.type() == Fix.LOGOUT) {
            connection.leave();
        }
    }
}
