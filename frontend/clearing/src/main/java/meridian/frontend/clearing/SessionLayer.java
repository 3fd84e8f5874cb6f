package meridian.frontend.clearing;

import static meridian.protocol.fix.FixFormatException.incorrect;

import java.util.regex.Pattern;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.SessionRejectReason;
import meridian.protocol.fix.Tag;

/**
 * The standard's rules for what a client sends once it has logged on, in every kind of {@link FixSession}. docs/drop-copy.md lists where
 * they differ from the standard's, and why.
 */
final class SessionLayer {
    /** Those of FIX 4.4, and those that users may define. */
    private static final Pattern MSG_TYPE = Pattern.compile("[0-9A-HJ-NP-TV-Za-z]|A[A-Z]|B[A-H]|U.+");

    private final Logon logon;
    private final InboundNumbers inbound;
    private final FixSession session;

    SessionLayer(Logon logon, InboundNumbers inbound, FixSession session) {
        this.logon = logon;
        this.inbound = inbound;
        this.session = session;
    }

    /** Throws {@link FixFormatException} only for a message without a MsgSeqNum, which ends the session. */
    void onMessage(FixMessage message) {
        long number = message.integer(Tag.MSG_SEQ_NUM);
        try {
            if (message.type() == Fix.SEQUENCE_RESET && !message.flag(Tag.GAP_FILL_FLAG)) {
                checkHeader(message);
                onReset(message.integer(Tag.NEW_SEQ_NO));
            } else {
                onNumbered(message, number);
            }
        } catch (FixFormatException flaw) {
            reject(message, number, flaw);
        }
        session.afterMessage();
        SessionMessage question = inbound.askForGap();
        if (question != null) {
            session.send(question);
        }
    }

    private void onNumbered(FixMessage message, long number) {
        boolean isNew = inbound.takeIfNew(number);
        if (!isNew && !message.flag(Tag.POSS_DUP_FLAG)) {
            if (isRejection(message)) {
                session.onRejection(message, false);
            }
            session.logOut("MsgSeqNum too low, expecting " + inbound.expected() + " but received " + number);
            return;
        }
        long next = message.type() == Fix.SEQUENCE_RESET ? message.integer(Tag.NEW_SEQ_NO) : number + 1;
        boolean wasMissed = !isNew && inbound.takeIfMissed(number, next);
        if (message.type() == Fix.SEQUENCE_RESET && next > number && (isNew || wasMissed)) {
            session.onSkipped(isNew ? next - 1 : Math.min(next - 1, inbound.lastMissed()));
        }
        if (isNew && !isRejection(message)) {
            session.onHeard();
        }
        try {
            checkHeader(message);
            if (isNew) {
                if (next <= number) {
                    throw incorrect(Tag.NEW_SEQ_NO, "NewSeqNo must be above the gap fill's own MsgSeqNum");
                }
                inbound.skipTo(next);
            }
            if (isNew || wasMissed) {
                session.beforeMessage(message);
                act(message, number, wasMissed);
            }
        } catch (FixFormatException flaw) {
            if (isNew || wasMissed) {
                session.onUnreadable(message, number);
            }
            throw flaw;
        }
    }

    private void onReset(long next) {
        if (next <= inbound.received()) {
            throw incorrect(Tag.NEW_SEQ_NO, "NewSeqNo cannot be below " + (inbound.received() + 1));
        }
        if (next > inbound.received() + 1) {
            session.onSkipped(next > inbound.expected() ? next - 1 : Math.min(next - 1, inbound.lastMissed()));
        }
        inbound.takeIfMissed(0, next);
        inbound.skipTo(next);
    }

    private void checkHeader(FixMessage message) {
        message.checkWhole();
        message.checkValues();
        checkCompId(message, Tag.SENDER_COMP_ID, logon.compId());
        checkCompId(message, Tag.TARGET_COMP_ID, logon.targetCompId());
        long sentSecond = message.requiredEpochSecond(Tag.SENDING_TIME);
        if (message.flag(Tag.POSS_DUP_FLAG)
                && message.type() != Fix.SEQUENCE_RESET
                && message.requiredEpochSecond(Tag.ORIG_SENDING_TIME) > sentSecond) {
            throw new FixFormatException(
                    SessionRejectReason.SENDING_TIME_ACCURACY,
                    Tag.ORIG_SENDING_TIME,
                    "OrigSendingTime is later than SendingTime");
        }
    }

    private static void checkCompId(FixMessage message, int tag, String ofLogon) {
        if (!message.text(tag).equals(ofLogon)) {
            throw new FixFormatException(
                    SessionRejectReason.COMP_ID_PROBLEM,
                    tag,
                    "tag " + tag + " must be " + ofLogon + ", as in the Logon");
        }
    }

    private void act(FixMessage message, long number, boolean isResent) {
        switch (message.type()) {
            case Fix.SEQUENCE_RESET -> {}
            case Fix.REJECT, Fix.BUSINESS_REJECT -> session.onRejection(message, isResent);
            case Fix.HEARTBEAT -> session.onHeartbeat(textOrEmpty(message, Tag.TEST_REQ_ID));
            case Fix.TEST_REQUEST -> session.send(SessionMessage.heartbeat(message.identifier(Tag.TEST_REQ_ID)));
            case Fix.RESEND_REQUEST ->
                onResendRequest(message.integer(Tag.BEGIN_SEQ_NO), message.integer(Tag.END_SEQ_NO));
            case Fix.LOGOUT -> session.onLogout(textOrEmpty(message, Tag.TEXT));
            case Fix.LOGON -> {
                if (!isResent && !(message.flag(Tag.RESET_SEQ_NUM_FLAG) && session.hasResetNumbers())) {
                    session.logOut("a connection takes one Logon");
                }
            }
            default -> onApplicationMessage(message, number);
        }
    }

    private void onResendRequest(long from, long through) {
        if (from == 0 || (through != 0 && through < from)) {
            throw incorrect(Tag.BEGIN_SEQ_NO, "BeginSeqNo must be from 1 to EndSeqNo");
        }
        session.onResendRequest(from, through);
    }

    private void onApplicationMessage(FixMessage message, long number) {
        String type = message.identifier(Tag.MSG_TYPE);
        if (!MSG_TYPE.matcher(type).matches()) {
            throw new FixFormatException(
                    SessionRejectReason.INVALID_MSG_TYPE, Tag.MSG_TYPE, "FIX 4.4 has no such MsgType");
        }
        String whyNot = session.take(message);
        if (whyNot != null) {
            session.send(SessionMessage.unsupported(number, type, whyNot));
        }
    }

    private void reject(FixMessage message, long number, FixFormatException flaw) {
        // Two sides that each find fault with the other's Rejects would never stop.
        if (message.type() != Fix.REJECT) {
            session.send(SessionMessage.reject(number, flaw));
        }
        if (flaw.reason() == SessionRejectReason.COMP_ID_PROBLEM
                || flaw.reason() == SessionRejectReason.SENDING_TIME_ACCURACY
                || message.isEndless()) {
            session.logOut(flaw.getMessage());
        }
    }

    private static boolean isRejection(FixMessage message) {
        return message.type() == Fix.REJECT || message.type() == Fix.BUSINESS_REJECT;
    }

    private static String textOrEmpty(FixMessage message, int tag) {
        return message.has(tag) ? message.text(tag) : "";
    }
}
