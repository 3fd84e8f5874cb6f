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
 * What one FIX connection is sent. Every MsgSeqNum is a number of the clearing stream: a fill becomes an
 * ExecutionReport, a number that this connection reserved becomes its next session message, and any other reserved
 * number becomes a gap fill. Nothing is stored, so any front end can continue.
 */
final class ReportStream {
    static final long NO_TOKEN = 0;

    /** So that one connection does not use up its firm's reservations. */
    private static final long RESERVATION_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MESSAGES_PER_CYCLE = 256;

    private final FixSession session;
    private final Clearing clearing;
    private final Clock clock;
    private final Firm firm;
    private final FixWriter writer;
    private final Queue<SessionMessage> waiting = new ArrayDeque<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private final ClearingNumberReservedDecoder reserved = new ClearingNumberReservedDecoder();

    /** Null until the number of the first message has come. */
    private Cursor cursor;

    private long token = NO_TOKEN;
    private long reservedAtNanos;

    /** 0 until the first message has gone out. */
    private long highestSent;

    private long resendThrough;

    ReportStream(FixSession session, Clearing clearing, int sessionId, String clientCompId) {
        this.session = session;
        this.clearing = clearing;
        this.clock = clearing.clock();
        this.writer = new FixWriter(Fix.VENUE, clientCompId);
        this.reservedAtNanos = clock.nanoTime() - RESERVATION_SPACING_NANOS;
        firm = clearing.join(sessionId, this);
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

    /** New reports wait until the range has been sent again, so the client need not buffer them. 0 means no end. */
    void resend(long from, long through) {
        if (from <= highestSent) {
            long end = through == 0 ? highestSent : Math.min(through, highestSent);
            // A range still being resent is merged with the new one: too much is harmless, too little is not.
            cursor.seek(resendThrough > 0 ? Math.min(from, cursor.next()) : from);
            resendThrough = Math.max(resendThrough, end);
            session.serveSoon();
        }
    }

    void onLive(long number, DirectBuffer message, int offset) {
        if (cursor == null && isOurReservation(message, offset)) {
            cursor = new Cursor(session, firm.stream, number);
        }
        session.serveSoon();
    }

    int poll(long nowNanos) {
        if (token == NO_TOKEN && !waiting.isEmpty() && nowNanos - reservedAtNanos >= RESERVATION_SPACING_NANOS) {
            token = clearing.reserveNumber(firm, nowNanos);
            if (token != NO_TOKEN) {
                reservedAtNanos = nowNanos;
                session.serveSoon();
                return 1;
            }
        }
        int sent = cursor == null ? 0 : sendSome(nowNanos);
        if ((cursor != null && cursor.isBehind()) || (token == NO_TOKEN && !waiting.isEmpty())) {
            session.serveSoon();
        }
        return sent;
    }

    void close() {
        if (cursor != null) {
            cursor.stop();
        }
        firm.connections.remove(this);
    }

    private int sendSome(long nowNanos) {
        int sent = 0;
        while (sent < MESSAGES_PER_CYCLE && session.hasRoom()) {
            MessageRun run = cursor.fetch(nowNanos);
            if (run == null || !send(cursor.next(), run.bytes(), run.offset(cursor.next()))) {
                break;
            }
            sent++;
        }
        if (cursor.oldestRetained() != 0) {
            onGone(cursor.oldestRetained());
        }
        return sent;
    }

    /** Returns false if the message has to wait. */
    private boolean send(long number, DirectBuffer message, int offset) {
        boolean again = number <= highestSent;
        if (header.wrap(message, offset).templateId() == ClearingFillDecoder.TEMPLATE_ID) {
            ExecutionReport.Notation notation = clearing.notation(
                    fill.wrapAndApplyHeader(message, offset, header).instrumentId());
            if (notation == null) {
                return false;
            }
            begin(Fix.EXECUTION_REPORT, number, again, fill.time());
            ExecutionReport.write(fill, notation, writer);
            session.send(writer);
        } else if (isOurReservation(message, offset)) {
            sendSessionMessage(number);
        } else {
            begin(Fix.SEQUENCE_RESET, number, again, reserved.time());
            session.send(writer.character(Tag.GAP_FILL_FLAG, 'Y').integer(Tag.NEW_SEQ_NO, number + 1));
        }
        highestSent = Math.max(highestSent, number);
        cursor.seek(number + 1);
        if (number == resendThrough) {
            endResend();
        }
        return true;
    }

    /** A gap fill here would tell the firm that it had missed nothing. */
    private void onGone(long oldestRetained) {
        if (resendThrough > 0) {
            endResend();
            session.logOut("messages before " + oldestRetained + " are " + Fix.NOT_RETAINED);
        } else {
            session.close();
        }
    }

    private void endResend() {
        resendThrough = 0;
        cursor.seek(highestSent + 1);
    }

    private void sendSessionMessage(long number) {
        SessionMessage message = waiting.remove();
        token = NO_TOKEN;
        message.body().accept(writer.begin(message.type(), number, clock.epochNanos()));
        session.send(writer);
        if (message.type() == Fix.LOGOUT) {
            session.close();
        }
    }

    private boolean isOurReservation(DirectBuffer message, int offset) {
        return header.wrap(message, offset).templateId() == ClearingNumberReservedDecoder.TEMPLATE_ID
                && reserved.wrapAndApplyHeader(message, offset, header).token() == token
                && token != NO_TOKEN;
    }

    private void begin(char type, long number, boolean again, long venueTimeNanos) {
        long nowNanos = clock.epochNanos();
        writer.begin(type, number, nowNanos);
        if (again) {
            // Engines log out if the original time is the later one, and venue time is another machine's clock.
            writer.character(Tag.POSS_DUP_FLAG, 'Y').time(Tag.ORIG_SENDING_TIME, Math.min(venueTimeNanos, nowNanos));
        }
    }
}
