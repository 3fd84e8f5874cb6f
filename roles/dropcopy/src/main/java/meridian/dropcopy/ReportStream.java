package meridian.dropcopy;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.protocol.Channel;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingNumberReservedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.replica.serve.OutputCursor;
import org.agrona.DirectBuffer;

/**
 * What one FIX connection is sent. Every MsgSeqNum is a number of the clearing stream: a fill becomes an
 * ExecutionReport, a number that this connection reserved becomes its next session message, and any other reserved
 * number becomes a gap fill. Nothing is stored, so any replica can continue.
 */
final class ReportStream implements OutputCursor.Sink {
    /** Reservations enter the sequence, so a client must not be able to cause them at will. */
    private static final long RESERVATION_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long NO_TOKEN = 0;

    private final FixSession session;
    private final Acceptor acceptor;
    private final Clock clock;
    private final int sessionId;
    private final FixWriter writer;
    private final OutputCursor cursor;
    private final Queue<SessionMessage> waiting = new ArrayDeque<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ClearingFillDecoder fill = new ClearingFillDecoder();
    private final ClearingNumberReservedDecoder reserved = new ClearingNumberReservedDecoder();
    private long token = NO_TOKEN;
    private long reservedAtNanos;

    /** 0 until the first message has gone out. */
    private long highestSent;

    private long resendThrough;

    ReportStream(FixSession session, Acceptor acceptor, Clock clock, int sessionId, String clientCompId) {
        this.session = session;
        this.acceptor = acceptor;
        this.clock = clock;
        this.sessionId = sessionId;
        this.writer = new FixWriter(Fix.VENUE, clientCompId);
        this.cursor = new OutputCursor(session, Channel.CLEARING, sessionId, this);
        this.reservedAtNanos = clock.nanoTime() - RESERVATION_SPACING_NANOS;
        acceptor.add(sessionId, this);
    }

    void enqueue(SessionMessage message) {
        waiting.add(message);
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
        }
    }

    void offer(long number, DirectBuffer message, int offset, int length) {
        if (!started() && isOurReservation(message, offset)) {
            cursor.seek(number);
        }
        cursor.offer(number, message, offset, length);
    }

    int poll(long nowNanos) {
        if (token == NO_TOKEN && !waiting.isEmpty() && nowNanos - reservedAtNanos >= RESERVATION_SPACING_NANOS) {
            token = acceptor.reserveNumber(sessionId);
            reservedAtNanos = nowNanos;
            return 1;
        }
        return cursor.poll(nowNanos);
    }

    void close() {
        cursor.stop();
        acceptor.remove(sessionId, this);
    }

    @Override
    public void deliver(long number, DirectBuffer message, int offset, int length) {
        boolean again = number <= highestSent;
        highestSent = Math.max(highestSent, number);
        if (header.wrap(message, offset).templateId() == ClearingFillDecoder.TEMPLATE_ID) {
            fill.wrapAndApplyHeader(message, offset, header);
            begin(Fix.EXECUTION_REPORT, number, again, fill.time());
            ExecutionReport.write(fill, acceptor.notation(fill.instrumentId()), writer);
            session.send(writer);
        } else if (isOurReservation(message, offset)) {
            sendSessionMessage(number);
        } else {
            begin(Fix.SEQUENCE_RESET, number, again, reserved.time());
            session.send(writer.character(Tag.GAP_FILL_FLAG, 'Y').integer(Tag.NEW_SEQ_NO, number + 1));
        }
        if (number == resendThrough) {
            endResend();
        }
    }

    /** A gap fill here would tell the firm that it had missed nothing. */
    @Override
    public void onGone(long oldestRetained) {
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
