package meridian.frontend.clearing;

import meridian.protocol.Envelope;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LogonBar;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** What the core made of a Logon, under this number of the session's stream. See "Clearing firms" in docs/rules.md. */
record LogonAnswer(
        long number,
        long timeNanos,
        boolean accepted,
        String senderCompId,
        long received,
        long resumeLimit,
        long reportsKept,
        long origin,
        LogonBar bar,
        long setBackMillis,
        long setBackBefore,
        boolean keepsReceipts,
        long firstUnconfirmed,
        long lastReportOrRepeat,
        long lastRepeat,
        long resetAt,
        boolean numbersFell) {
    static final String REPLACED = "the session has logged on through another connection";

    /** Null if the message is of another kind. */
    static LogonAnswer read(long number, DirectBuffer message, int offset) {
        if (Envelope.templateId(message, offset) != ClearingLogonAnsweredDecoder.TEMPLATE_ID) {
            return null;
        }
        ClearingLogonAnsweredDecoder answer =
                new ClearingLogonAnsweredDecoder().wrapAndApplyHeader(message, offset, new MessageHeaderDecoder());
        return new LogonAnswer(
                number,
                answer.time(),
                answer.accepted() == Flag.Yes,
                answer.senderCompId(),
                answer.received(),
                answer.resumeLimit(),
                answer.reportsKept(),
                answer.origin() == ClearingLogonAnsweredDecoder.originNullValue() ? 0 : answer.origin(),
                answer.bar(),
                Math.max(0, answer.setBack()),
                Math.max(0, answer.setBackBefore()),
                answer.actingVersion() >= ClearingLogonAnsweredDecoder.firstUnconfirmedSinceVersion(),
                Math.max(0, answer.firstUnconfirmed()),
                Math.max(number - 1 - answer.sinceLastReport(), answer.lastRepeat()),
                Math.max(0, answer.lastRepeat()),
                Math.max(0, answer.resetAt()),
                answer.numbersFell() == Flag.Yes);
    }

    String noticeOfLoss() {
        return "the venue may have lost history. It has this session's earlier reports only through number "
                + reportsKept + ": void any later ones, whose numbers are used again";
    }

    String refusalForLoss() {
        return noticeOfLoss() + ", and then log on again";
    }

    /** Tells the engine why its Logon was not accepted. */
    void refuse(Logon logon, FixConnection connection) {
        if (bar == LogonBar.AccessEnded) {
            connection.refuseAccess(Tag.PASSWORD, "the password has been changed, or the session disabled");
        } else if (bar == LogonBar.Superseded) {
            connection.refuse(REPLACED);
        } else if (bar == LogonBar.Overtaken) {
            connection.refuse(
                    "a Logon with a later SendingTime has been accepted: if your clock has been set back, log on again");
        } else if (bar == LogonBar.HistoryLost) {
            connection.refuse(refusalForLoss());
        } else if (senderCompId.equals(logon.compId())) {
            connection.refuse("MsgSeqNum too low, expecting " + (received + 1) + " but received " + logon.msgSeqNum()
                    + ": if your numbers are lost, log on with ResetSeqNumFlag");
        } else {
            connection.refuseAccess(
                    Tag.SENDER_COMP_ID,
                    "the session belongs to SenderCompID '" + senderCompId
                            + "': each engine needs a session of its own");
        }
    }
}
