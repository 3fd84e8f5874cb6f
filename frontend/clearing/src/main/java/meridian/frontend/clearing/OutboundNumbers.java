package meridian.frontend.clearing;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.ClearingStream;
import meridian.protocol.fix.Fix;
import org.agrona.DirectBuffer;

/**
 * Sends one connection its session's stream, from the answer to its Logon on, and sends again what the engine asks for. Each number of
 * the stream becomes a report, a session message, a repeat or a gap fill, under the MsgSeqNum that its {@link Era} gives it.
 */
final class OutboundNumbers {
    private static final int MESSAGES_PER_TURN = 1_024;

    private final ReportStream.Parts parts;
    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final InboundNumbers inbound;
    private final SessionWriter writer;
    private final NumberReset reset;
    private final SessionQueue queue;
    private final LogonAnswer answer;
    private final Resumption resumption;
    private final LossNotice notice;

    /** The MsgSeqNum that the engine expected when it last found a Logon's too low, or 0. */
    private final long noted;

    /** The same, unless this Logon names one. */
    private final long expected;

    private Era era;
    private boolean loggedOnInEarlierEra;

    // These are null until it has started.
    private Redelivery redelivery;
    private Cursor cursor;
    private Cursor originals;
    private ExpiredNumbers expired;
    private EarlierResets resets;

    /** Null unless the engine has been, or is about to be, asked for what it sent before its Logon. */
    private SessionMessage askForMissed;

    /** 0 until the first message has gone out. */
    private long highestSent;

    private long resendThrough;
    private boolean testsBeforeLogout;

    /** From a Logon, a ResendRequest or a full socket until all has been sent. */
    private boolean firmKnowsOfBacklog = true;

    /** The MsgSeqNum for which the Logon was answered in the earlier era, until the engine has borne that out. */
    private long presumed;

    /** @param answer one that accepts the Logon */
    OutboundNumbers(ReportStream.Parts parts, LogonAnswer answer, long nowNanos) {
        this.parts = parts;
        this.answer = answer;
        connection = parts.connection();
        clearing = parts.clearing();
        engine = parts.engine();
        logon = parts.logon();
        inbound = parts.inbound();
        writer = parts.writer();
        reset = parts.reset();
        queue = parts.queue();
        long number = answer.number();
        noted = engine.takeExpected();
        expected = logon.nextExpected() != 0 ? logon.nextExpected() : noted;
        loggedOnInEarlierEra = logon.eraOf(number, answer).isMissedBy(expected, number);
        era = loggedOnInEarlierEra ? Era.of(number).previous() : logon.eraOf(number, answer);
        resumption = new Resumption(connection, clearing, engine, logon, answer);
        notice = new LossNotice(
                logon, answer, resumption, () -> parts.clearing().onHeardOfLoss(parts.engine(), number), nowNanos);
    }

    /** Answers the Logon, unless the number that the engine expects stands in the way. */
    void start(long nowNanos) {
        long number = answer.number();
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
        redelivery = new Redelivery(parts, answer, highestSent, nowNanos);
        cursor = new Cursor(connection, engine.stream(), highestSent + 1);
        originals = new Cursor(connection, engine.stream(), number);
        expired = new ExpiredNumbers(new Cursor(connection, engine.stream(), number));
        boolean mayBeForgotten = answer.firstUnconfirmed() == 0 && logon.isForOrders() && !logon.resets();
        resets = new EarlierResets(connection, new Cursor(connection, engine.stream(), number), answer, mayBeForgotten);
        if (connection.probation() == null
                && logon.nextExpected() != 0
                && era.base() + logon.nextExpected() <= Math.min(lastUsed - 1, era.last())) {
            resend(logon.nextExpected(), 0);
        }
        askForMissed = logon.lifelong() ? null : inbound.askForMissed(answer.received());
        if (askForMissed != null) {
            queue.add(askForMissed);
            connection.serveSoon();
        }
    }

    boolean started() {
        return highestSent > 0;
    }

    /** Null until it has started. */
    Redelivery redelivery() {
        return redelivery;
    }

    long highestSent() {
        return highestSent;
    }

    /** Once it has started. It is 0 while anything is still to be sent, or sent again. */
    long lastMsgSeqNum() {
        return cursor.isBehind() ? 0 : highestSent - era.base();
    }

    /** Once it has started. The venue time of the oldest message that waits for no reason that the firm can see. */
    long oldestWithheldNanos() {
        firmKnowsOfBacklog = cursor.isBehind() && (firmKnowsOfBacklog || resendThrough > 0 || !connection.hasRoom());
        return firmKnowsOfBacklog ? Cursor.NOTHING_UNSENT : cursor.oldestUnsentNanos(0);
    }

    /** New reports wait until the range has been sent again, so the client need not buffer them. 0 means no end. */
    void resend(long firstMsgSeqNum, long lastMsgSeqNum) {
        if (resumption.awaitsEngine() && !resumption.onExpects(era, firstMsgSeqNum)) {
            return;
        }
        long highestMsgSeqNum = highestSent - era.base();
        if (firstMsgSeqNum < presumed) {
            connection.refuse("your numbers have been reset since your last Logon here: log on again");
        } else if (firstMsgSeqNum == 1 && era.base() != 0) {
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
            resets.onResendFrom(from);
            redelivery.onResendRequest(from);
            resendThrough = Math.max(resendThrough, end);
            presumed = 0;
            connection.serveSoon();
        } else if (highestSent == era.last()) {
            reset.resendSpareNumbers(firstMsgSeqNum);
        }
    }

    void onHeartbeat(String testRequestId) {
        reset.onHeartbeat(testRequestId);
        notice.onHeartbeat(testRequestId);
    }

    void onReserved(long token) {
        resumption.onReserved(token);
        notice.onReserved(token);
    }

    void onLogonTooLow(long expectedMsgSeqNum) {
        if (loggedOnInEarlierEra || era.isMissedBy(expectedMsgSeqNum, answer.number())) {
            engine.noteExpected(expectedMsgSeqNum);
        } else {
            resumption.onExpects(era, expectedMsgSeqNum);
        }
    }

    /** Returns whether a report is to be repeated for it. */
    boolean onRejected(long msgSeqNum, boolean forItsTime) {
        return isOfStream(msgSeqNum) && redelivery.onRejected(era.base() + msgSeqNum, msgSeqNum, forItsTime);
    }

    /** After a reset, number 1 is the Logon that made it. */
    private boolean isOfStream(long msgSeqNum) {
        return msgSeqNum >= (era.base() != 0 ? 2 : 1) && msgSeqNum <= highestSent - era.base();
    }

    /** The Logout will first give way to a test, so that a session which ends in good order leaves nothing to be sent again. */
    void onAskedToLogOut() {
        testsBeforeLogout = !logon.lifelong();
    }

    /** Once it has started. False while the engine's place in the stream is in doubt, or it has yet to hear of a loss. */
    boolean mayGoOn(long nowNanos) {
        resumption.poll(nowNanos);
        leaveIfReplaced();
        if (!connection.isServed() || !resumption.isSettled()) {
            return false;
        }
        if (notice.holdsBack(cursor.next())) {
            if (notice.isOverdue(nowNanos)) {
                connection.refuse(answer.refusalForLoss());
            }
            return false;
        }
        return true;
    }

    boolean isBehind() {
        return cursor.isBehind();
    }

    void close() {
        if (cursor != null) {
            cursor.stop();
            originals.stop();
            expired.stop();
            resets.stop();
            redelivery.close();
        }
    }

    private void leaveIfReplaced() {
        if (engine.newestLogon() > answer.number()) {
            connection.refuse(LogonAnswer.REPLACED);
        }
    }

    int sendSome(long nowNanos) {
        if (!resets.isKnown(nowNanos)) {
            return 0;
        }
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
        } else if (redelivery.repeats.isFull()) {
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
        if (queue.remove(askForMissed)) {
            queue.add(SessionMessage.heartbeat());
            writer.send(askForMissed, reset.takeSpareNumber(0));
        }
    }

    /** Returns false if the message has to wait. */
    private boolean send(long number, DirectBuffer message, int offset, long nowNanos) {
        boolean sent = true;
        if (ClearingStream.isReport(message, offset)) {
            sent = notice.admit(message, offset)
                    && sendReport(number, resets.hasRepeated(number), message, offset, nowNanos);
        } else if (queue.isOurs(message, offset)) {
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
        redelivery.repeats.onSent(number, original);
        return true;
    }

    private boolean sendReport(long number, boolean isRepeat, DirectBuffer report, int offset, long nowNanos) {
        boolean sent = writer.sendReport(report, offset, number - era.base(), number <= highestSent, isRepeat);
        if (sent) {
            redelivery.receipts.onReportSent(nowNanos);
        }
        return sent;
    }

    private void sendOwn(long number) {
        boolean isLastTest =
                testsBeforeLogout && queue.first().type() == Fix.LOGOUT && redelivery.receipts.hasUntested();
        if (isLastTest || queue.first().equals(Receipts.TEST)) {
            testsBeforeLogout &= !isLastTest;
            queue.remove(Receipts.TEST);
            queue.forgetReservation();
            writer.send(redelivery.receipts.test(number), number - era.base());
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
        SessionMessage message = queue.take();
        if (connection.probation() == null) { // Otherwise it is the Logon's answer, which the engine has had.
            writer.send(message, msgSeqNum);
        }
        if (message.type() == Fix.LOGOUT) {
            connection.leave();
        }
    }
}
