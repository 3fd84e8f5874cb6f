package meridian.frontend.clearing;

import meridian.platform.Clock;
import meridian.protocol.Envelope;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import org.agrona.DirectBuffer;

/** Sends each kind of numbered message on one connection. Its caller decides the MsgSeqNums. */
final class SessionWriter {
    private final FixConnection connection;
    private final Clock clock;
    private final FixWriter writer;
    private final ReportWriter reports;
    /** An engine rejects what is far from its own time, so SendingTime is set at the Logon and then cannot jump. */
    private long venueMinusLocalNanos;

    private boolean hasSentReports;
    private int answersSent;

    SessionWriter(FixConnection connection, Clearing clearing) {
        this.connection = connection;
        clock = clearing.clock();
        writer = connection.newWriter();
        reports = clearing.reportWriter;
    }

    void setTime(long venueNanos) {
        venueMinusLocalNanos = venueNanos - clock.nanoTime();
    }

    void send(SessionMessage message, long msgSeqNum) {
        message.body().accept(writer.begin(message.type(), msgSeqNum, sendingNanos()));
        connection.send(writer);
    }

    /**
     * Returns false if the report has to wait.
     *
     * @param isResent whether this MsgSeqNum has been sent before
     * @param isRepeat whether the report has been sent under another
     */
    boolean sendReport(DirectBuffer report, int offset, long msgSeqNum, boolean isResent, boolean isRepeat) {
        if (!reports.load(report, offset)) {
            return false;
        }
        long nowNanos = sendingNanos();
        reports.begin(writer, msgSeqNum, nowNanos);
        if (isResent) {
            // Engines log out if the original time is the later one.
            markAsResent(Math.min(Envelope.timeNanos(report, offset), nowNanos));
        }
        if (isRepeat) {
            writer.character(Tag.POSS_RESEND, 'Y');
        }
        connection.send(reports.writeBody(writer));
        hasSentReports = true;
        answersSent += !isResent && !isRepeat && reports.isAnswer() ? 1 : 0;
        return true;
    }

    void sendGapFill(long msgSeqNum, long nextMsgSeqNum, boolean isResent) {
        long nowNanos = sendingNanos();
        writer.begin(Fix.SEQUENCE_RESET, msgSeqNum, nowNanos);
        if (isResent) {
            markAsResent(nowNanos);
        }
        connection.send(writer.character(Tag.GAP_FILL_FLAG, 'Y').integer(Tag.NEW_SEQ_NO, nextMsgSeqNum));
    }

    boolean hasSentReports() {
        return hasSentReports;
    }

    /** How many of this connection's requests have been answered since the last call. */
    int takeAnswersSent() {
        int answers = answersSent;
        answersSent = 0;
        return answers;
    }

    private void markAsResent(long firstSentNanos) {
        writer.character(Tag.POSS_DUP_FLAG, 'Y').time(Tag.ORIG_SENDING_TIME, firstSentNanos);
    }

    long sendingNanos() {
        return clock.nanoTime() + venueMinusLocalNanos;
    }
}
