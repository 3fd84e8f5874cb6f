package meridian.frontend.clearing;

import java.util.function.Consumer;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;

/** A session-level message that is waiting for its number. */
record SessionMessage(char type, Consumer<FixWriter> body) {
    static SessionMessage logon(long heartbeatSeconds, boolean resets) {
        return new SessionMessage(Fix.LOGON, body -> {
            body.integer(Tag.ENCRYPT_METHOD, 0).integer(Tag.HEART_BT_INT, heartbeatSeconds);
            if (resets) {
                body.character(Tag.RESET_SEQ_NUM_FLAG, 'Y');
            }
        });
    }

    static SessionMessage heartbeat() {
        return new SessionMessage(Fix.HEARTBEAT, body -> {});
    }

    static SessionMessage heartbeat(String testRequestId) {
        return new SessionMessage(Fix.HEARTBEAT, body -> body.text(Tag.TEST_REQ_ID, testRequestId));
    }

    static SessionMessage testRequest(String id) {
        return new SessionMessage(Fix.TEST_REQUEST, body -> body.text(Tag.TEST_REQ_ID, id));
    }

    static SessionMessage resendRequest(long from, long through) {
        return new SessionMessage(
                Fix.RESEND_REQUEST, body -> body.integer(Tag.BEGIN_SEQ_NO, from).integer(Tag.END_SEQ_NO, through));
    }

    static SessionMessage reject(long msgSeqNum, FixFormatException flaw) {
        return new SessionMessage(
                Fix.REJECT,
                body -> body.integer(Tag.REF_SEQ_NUM, msgSeqNum)
                        .integer(Tag.REF_TAG_ID, flaw.tag())
                        .integer(Tag.SESSION_REJECT_REASON, flaw.reason().code())
                        .text(Tag.TEXT, flaw.getMessage()));
    }

    /** A Reject that only tells the engine something. Every engine shows one to its program, and none answers it. */
    static SessionMessage notice(long logonMsgSeqNum, String text) {
        return new SessionMessage(
                Fix.REJECT,
                body -> body.integer(Tag.REF_SEQ_NUM, logonMsgSeqNum).text(Tag.TEXT, text));
    }

    static SessionMessage unsupported(long msgSeqNum, String msgType, String reason) {
        return new SessionMessage(
                Fix.BUSINESS_REJECT,
                body -> body.integer(Tag.REF_SEQ_NUM, msgSeqNum)
                        .text(Tag.REF_MSG_TYPE, msgType)
                        .integer(Tag.BUSINESS_REJECT_REASON, Fix.UNSUPPORTED_MSG_TYPE)
                        .text(Tag.TEXT, reason));
    }

    static SessionMessage logout(String reason) {
        return new SessionMessage(Fix.LOGOUT, body -> body.text(Tag.TEXT, reason));
    }
}
