package meridian.frontend.clearing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.platform.Clock;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingNumberReservedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/**
 * What one FIX connection is sent. Every MsgSeqNum stands for a number of the clearing stream: a fill becomes an
 * ExecutionReport, and a number that this connection reserved becomes its next session message. A number that was reserved with
 * a negative token {@linkplain Rejections repeats} the report which that names, and any other becomes a gap fill. Nothing is stored,
 * so any front end can continue.
 */
final class ReportStream {
    static final long NO_TOKEN = 0;

    /** So that one connection does not use up its firm's reservations. */
    private static final long RESERVATION_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MESSAGES_PER_CYCLE = 256;
    private static final String BEFORE_RESET = "RESET";

    private final FixSession session;
    private final Clearing clearing;
    private final Clock clock;
    private final Firm firm;
    private final Logon logon;
    private final FixWriter writer;
    private final Queue<SessionMessage> waiting = new ArrayDeque<>();
    private final Rejections rejections = new Rejections();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private final ClearingNumberReservedDecoder reserved = new ClearingNumberReservedDecoder();

    /** The MsgSeqNum that the firm is said to expect first, or 0. */
    private final long expected;

    /** Null until the number of the first message has come. */
    private Cursor cursor;

    /** Finds the reports that are repeated. */
    private Cursor originals;

    private ResentRejects resentRejects;
    private ExpiredNumbers expired;

    /** Null unless the firm has been, or is about to be, asked for what it sent before its Logon. */
    private SessionMessage askForRejects;

    private Era era;
    private long token = NO_TOKEN;
    private long reservedAtNanos;

    /** An engine rejects what is far from its own time, so SendingTime is set at the Logon and then cannot jump. */
    private long venueMinusLocalNanos;

    /** 0 until the first message has gone out. */
    private long highestSent;

    /** The number that answered its Logon, or 0. */
    private long logonNumber;

    /** Where the stream was when this connection was last served. After a pause, the stream moves before a close is read. */
    private long servedThrough;

    /** The first number that the firm lacked when it logged on. */
    private long sentFrom;

    // What lies between its first resends and its Logon, and so has not been sent after all.
    private long skippedFrom;
    private long skippedThrough;

    private long resendThrough;
    private boolean hasResent;
    private boolean hasSentReports;
    private boolean loggedOnInEarlierEra;

    /** The next MsgSeqNum for a message that leads up to a reset. */
    private long spare = Era.LAST_MSG_SEQ_NUM + 1;

    private Reset reset = Reset.NOT_DUE;

    /** The firm must have read all of an era before its numbers are reset, since it cannot ask for them afterwards. */
    private enum Reset {
        NOT_DUE,
        FIRM_TESTED,
        FIRM_READY,
        DONE
    }

    /** @param expected the MsgSeqNum that this engine expected at its last attempt, or 0 */
    ReportStream(FixSession session, Clearing clearing, Firm firm, Logon logon, long expected) {
        this.session = session;
        this.clearing = clearing;
        this.clock = clearing.clock();
        this.firm = firm;
        this.logon = logon;
        this.expected = logon.nextExpected() != 0 ? logon.nextExpected() : expected;
        this.writer = new FixWriter(Fix.VENUE, logon.compId());
        this.reservedAtNanos = clock.nanoTime() - RESERVATION_SPACING_NANOS;
        waiting.add(SessionMessage.logon(logon.heartbeatSeconds()));
        firm.connections.add(this);
    }

    void enqueue(SessionMessage message) {
        waiting.add(message);
        session.serveSoon();
    }

    int waitingMessages() {
        return waiting.size();
    }

    boolean started() {
        return highestSent > 0;
    }

    boolean hasSentReports() {
        return hasSentReports;
    }

    boolean hasResetNumbers() {
        return reset == Reset.DONE;
    }

    /** New reports wait until the range has been sent again, so the client need not buffer them. 0 means no end. */
    void resend(long firstMsgSeqNum, long lastMsgSeqNum) {
        long highestMsgSeqNum = highestSent - era.base();
        if (loggedOnInEarlierEra && !hasResent && firstMsgSeqNum < expected) {
            session.refuse("your numbers have been reset since your last Logon here: log on again");
        } else if (firstMsgSeqNum == 1 && era.base() > 0) {
            sendGapFillOutsideStream(1, 2); // It was the Logon that reset the numbers.
            if (lastMsgSeqNum != 1) {
                resend(2, lastMsgSeqNum);
            }
        } else if (firstMsgSeqNum <= highestMsgSeqNum) {
            long from = era.base() + firstMsgSeqNum;
            long end = lastMsgSeqNum == 0 ? highestSent : era.base() + Math.min(lastMsgSeqNum, highestMsgSeqNum);
            // A range still being resent is merged with the new one: too much is harmless, too little is not.
            cursor.seek(resendThrough > 0 ? Math.min(from, cursor.next()) : from);
            expired.stop();
            resendThrough = Math.max(resendThrough, end);
            if (!hasResent && from < sentFrom) {
                skippedFrom = from;
                skippedThrough = sentFrom - 1;
                sentFrom = from;
            }
            skippedFrom = from <= skippedFrom ? Math.max(skippedFrom, end + 1) : skippedFrom;
            hasResent = true;
            session.serveSoon();
        } else if (highestSent == era.last() && firstMsgSeqNum < spare) {
            sendGapFillOutsideStream(firstMsgSeqNum, spare);
            reset = Reset.NOT_DUE;
        }
    }

    void onHeartbeat(String testRequestId) {
        if (reset == Reset.FIRM_TESTED && testRequestId.equals(BEFORE_RESET)) {
            reset = Reset.FIRM_READY;
            session.serveSoon();
        }
    }

    void onLogonTooLow(long expectedMsgSeqNum) {
        if (loggedOnInEarlierEra || era.isMissedBy(expectedMsgSeqNum, sentFrom)) {
            firm.noteExpected(logon.compId(), expectedMsgSeqNum);
        } else {
            clearing.onFirmAhead(firm, expectedMsgSeqNum);
        }
    }

    /** Returns whether a report is to be repeated for it. One that an engine cannot take at any time is repeated only once. */
    boolean onRejected(long msgSeqNum, boolean forItsTime) {
        if (!isOfStream(msgSeqNum)) {
            return false;
        }
        long number = era.base() + msgSeqNum;
        boolean hopeless = !forItsTime && rejections.isRepeat(number);
        if (logon.lifelong()) {
            return false;
        }
        clearing.onRejected(firm, msgSeqNum, hopeless);
        long original = hopeless ? 0 : rejections.onRejected(number);
        if (original != 0) {
            repeat(original);
        }
        return original != 0;
    }

    /** For a rejection from before this Logon, which may have been heard then. Returns whether it is looked into. */
    boolean onRejectedEarlier(long msgSeqNum) {
        session.serveSoon();
        return askForRejects != null && isOfStream(msgSeqNum) && resentRejects.add(era.base() + msgSeqNum);
    }

    private void onRejectLost(long original) {
        if (!rejections.hasRepeated(original) && rejections.onRejected(original) != 0) {
            clearing.onRejected(firm, original - Era.of(original).base(), false);
            repeat(original);
        }
    }

    /** The firm may leave before the repeat has its number, which is at least the next. */
    private void repeat(long original) {
        firm.repeat(original);
        session.serveSoon();
    }

    /** After a reset, number 1 is the Logon that made it. */
    private boolean isOfStream(long msgSeqNum) {
        return msgSeqNum >= (era.base() > 0 ? 2 : 1) && msgSeqNum <= highestSent - era.base();
    }

    void onLive(long number, DirectBuffer message, int offset) {
        if (cursor == null && isOurReservation(message, offset)) {
            venueMinusLocalNanos = logon.answerTimeNanos(reserved.time()) - clock.nanoTime();
            cursor = new Cursor(session, firm.stream(), number);
            originals = new Cursor(session, firm.stream(), number);
            expired = new ExpiredNumbers(new Cursor(session, firm.stream(), number));
            resentRejects = new ResentRejects(new Cursor(session, firm.stream(), number), this::onRejectLost);
        }
        session.serveSoon();
    }

    int poll(long nowNanos) {
        if (!session.isServed()) {
            return 0;
        }
        servedThrough = firm.stream().lastNumber();
        if (token == NO_TOKEN && !waiting.isEmpty() && nowNanos - reservedAtNanos >= RESERVATION_SPACING_NANOS) {
            token = clearing.reserveNumber(firm, nowNanos);
            if (token != NO_TOKEN) {
                reservedAtNanos = nowNanos;
                session.serveSoon();
                return 1;
            }
        }
        if (cursor != null && !started()) {
            answerLogon(cursor.next());
        }
        int sent = started() ? sendSome(nowNanos) : 0;
        if (started() && session.isServed() && !firm.hasManyToRepeat()) {
            resentRejects.poll(nowNanos);
        }
        if ((started() && (cursor.isBehind() || resentRejects.isSearching()))
                || (token == NO_TOKEN && !waiting.isEmpty())) {
            session.serveSoon();
        }
        return sent;
    }

    void close() {
        if (cursor != null) {
            cursor.stop();
            originals.stop();
            expired.stop();
            resentRejects.close();
        }
        firm.connections.remove(this);
    }

    private void answerLogon(long number) {
        era = logon.lifelong() ? Era.LIFELONG : Era.of(number);
        loggedOnInEarlierEra = era.isMissedBy(expected, number);
        if (loggedOnInEarlierEra) {
            era = era.previous();
            spare = Math.max(spare, expected);
            sendSessionMessage(spare++);
            highestSent = era.last();
        } else if (logon.nextExpected() > number - era.base()) {
            session.onFirmAhead(logon.nextExpected());
            return;
        } else {
            sendSessionMessage(number - era.base());
            highestSent = number;
        }
        sentFrom = loggedOnInEarlierEra ? highestSent + 1 : highestSent;
        logonNumber = number;
        cursor.seek(highestSent + 1);
        long lastMissed = loggedOnInEarlierEra ? highestSent : highestSent - 1;
        if (logon.nextExpected() != 0 && era.base() + logon.nextExpected() <= lastMissed) {
            resend(logon.nextExpected(), 0);
        }
        if (!logon.lifelong() && logon.msgSeqNum() > 1) {
            long last = logon.msgSeqNum() - 1;
            askForRejects =
                    SessionMessage.resendRequest(Math.max(1, last + 1 - ResentRejects.MESSAGES_ASKED_FOR), last);
            enqueue(askForRejects);
        }
    }

    private int sendSome(long nowNanos) {
        int sent = 0;
        while (sent < MESSAGES_PER_CYCLE && session.isServed() && session.hasRoom() && mayGoOnInEra()) {
            MessageRun run = cursor.fetch(nowNanos);
            if (run == null || !send(cursor.next(), run.bytes(), run.offset(cursor.next()), nowNanos)) {
                break;
            }
            sent++;
        }
        if (resendThrough > 0 && cursor.oldestRetained() > cursor.next() && mayPassExpired(nowNanos)) {
            return sent;
        }
        // A repeat is as gone as its original, and the firm can go on only after it.
        long oldestRetained = originals.oldestRetained() != 0 ? cursor.next() + 1 : cursor.oldestRetained();
        if (oldestRetained != 0) {
            // A gap fill here would tell the firm that it had missed nothing.
            session.refuse("messages before " + (oldestRetained - era.base()) + " are " + Fix.NOT_RETAINED);
        } else if (rejections.isFull()) {
            session.refuse("many reports have been repeated: log on again");
        } else if (!cursor.isBehind()) {
            originals.stop();
        }
        return sent;
    }

    /** Gap-fills what is no longer retained if it was only session messages. Returns false once it is known that it cannot. */
    private boolean mayPassExpired(long nowNanos) {
        long first = cursor.next();
        ExpiredNumbers.Finding finding = expired.lookInto(first, cursor.oldestRetained(), nowNanos);
        if (finding == ExpiredNumbers.Finding.NO_REPORT) {
            long last = Math.min(cursor.oldestRetained() - 1, resendThrough);
            sendGapFillOutsideStream(first - era.base(), last + 1 - era.base());
            onSent(first, last);
        }
        return finding != ExpiredNumbers.Finding.MAYBE_A_REPORT;
    }

    private boolean mayGoOnInEra() {
        if (cursor.next() <= era.last()) {
            return true;
        }
        if (reset == Reset.FIRM_READY) {
            reset = Reset.DONE;
            era = era.next();
            spare = Era.LAST_MSG_SEQ_NUM + 1;
            loggedOnInEarlierEra = false;
            SessionMessage.logon(logon.heartbeatSeconds()).body().accept(writer.begin(Fix.LOGON, 1, sendingNanos()));
            session.send(writer.character(Tag.RESET_SEQ_NUM_FLAG, 'Y'));
            session.onNumbersReset();
            return true;
        }
        if (reset != Reset.FIRM_TESTED) {
            reset = Reset.FIRM_TESTED;
            askForRejectsBeforeReset();
            session.send(writer.begin(Fix.TEST_REQUEST, spare++, sendingNanos()).text(Tag.TEST_REQ_ID, BEFORE_RESET));
        }
        return false;
    }

    /** A reset makes the engine forget what it has sent. A number may have been reserved for the question, so a heartbeat takes that. */
    private void askForRejectsBeforeReset() {
        if (waiting.remove(askForRejects)) {
            waiting.add(SessionMessage.heartbeat());
            askForRejects.body().accept(writer.begin(Fix.RESEND_REQUEST, spare++, sendingNanos()));
            session.send(writer);
        }
    }

    /** Returns false if the message has to wait. */
    private boolean send(long number, DirectBuffer message, int offset, long nowNanos) {
        if (isFill(message, offset)) {
            if (!sendReport(number, number)) {
                return false;
            }
        } else if (isOurReservation(message, offset)) {
            sendSessionMessage(number - era.base());
        } else if (reserved.token() < 0) {
            long original = -reserved.token();
            if (logon.lifelong() || !rejections.needs(number, original, hasNotSent(original), number <= highestSent)) {
                sendGapFill(number);
            } else if (!sendRepeat(number, original, nowNanos)) {
                return false;
            }
        } else {
            sendGapFill(number);
        }
        onSent(number, number);
        return true;
    }

    private void onSent(long first, long last) {
        highestSent = Math.max(highestSent, last);
        if (last == resendThrough) {
            resendThrough = 0;
            cursor.seek(highestSent + 1);
        } else {
            cursor.seek(last + 1);
        }
    }

    private boolean hasNotSent(long number) {
        return number < sentFrom || (number >= skippedFrom && number <= skippedThrough);
    }

    private boolean sendRepeat(long number, long original, long nowNanos) {
        if (originals.next() != original) {
            originals.seek(original);
        }
        MessageRun run = original < number ? originals.fetch(nowNanos) : null;
        if (run != null && isFill(run.bytes(), run.offset(original))) {
            return sendReport(number, original);
        }
        if (run == null && original < number) {
            return false;
        }
        rejections.forget(original);
        sendGapFill(number); // What the firm rejected was no report.
        return true;
    }

    /** Sends the fill that was last looked at. */
    private boolean sendReport(long number, long original) {
        ExecutionReport.Notation notation = clearing.notation(fill.instrumentId());
        if (notation == null) {
            return false;
        }
        begin(Fix.EXECUTION_REPORT, number - era.base(), number <= highestSent, fill.time());
        if (number != original) {
            writer.character(Tag.POSS_RESEND, 'Y');
            rejections.onRepeated(number, original, number <= highestSent);
        }
        ExecutionReport.write(fill, notation, writer);
        session.send(writer);
        hasSentReports = true;
        return true;
    }

    private void sendGapFill(long number) {
        long msgSeqNum = number - era.base();
        begin(Fix.SEQUENCE_RESET, msgSeqNum, number <= highestSent, reserved.time());
        session.send(writer.character(Tag.GAP_FILL_FLAG, 'Y').integer(Tag.NEW_SEQ_NO, msgSeqNum + 1));
    }

    private void sendGapFillOutsideStream(long msgSeqNum, long nextMsgSeqNum) {
        begin(Fix.SEQUENCE_RESET, msgSeqNum, true, sendingNanos());
        session.send(writer.character(Tag.GAP_FILL_FLAG, 'Y').integer(Tag.NEW_SEQ_NO, nextMsgSeqNum));
    }

    private void sendSessionMessage(long msgSeqNum) {
        SessionMessage message = waiting.remove();
        token = NO_TOKEN;
        message.body().accept(writer.begin(message.type(), msgSeqNum, sendingNanos()));
        session.send(writer);
        if (message.type() == Fix.LOGOUT) {
            session.leave();
        }
    }

    private boolean isFill(DirectBuffer message, int offset) {
        boolean isFill = header.wrap(message, offset).templateId() == ClearingFillDecoder.TEMPLATE_ID;
        if (isFill) {
            fill.wrapAndApplyHeader(message, offset, header);
        }
        return isFill;
    }

    private boolean isOurReservation(DirectBuffer message, int offset) {
        return header.wrap(message, offset).templateId() == ClearingNumberReservedDecoder.TEMPLATE_ID
                && reserved.wrapAndApplyHeader(message, offset, header).token() == token
                && token != NO_TOKEN;
    }

    private long sendingNanos() {
        return clock.nanoTime() + venueMinusLocalNanos;
    }

    private void begin(char type, long msgSeqNum, boolean again, long venueTimeNanos) {
        long nowNanos = sendingNanos();
        writer.begin(type, msgSeqNum, nowNanos);
        if (again) {
            // Engines log out if the original time is the later one.
            writer.character(Tag.POSS_DUP_FLAG, 'Y').time(Tag.ORIG_SENDING_TIME, Math.min(venueTimeNanos, nowNanos));
        }
    }
}
