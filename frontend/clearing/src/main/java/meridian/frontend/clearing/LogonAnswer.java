package meridian.frontend.clearing;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.Flag;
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
        long origin) {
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
                Math.max(0, answer.origin()));
    }
}
