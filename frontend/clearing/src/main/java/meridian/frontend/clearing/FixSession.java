package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.delivery.Asker;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.frontend.common.ClientConnection;
import meridian.platform.net.Link;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixFormatException;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/**
 * The FIX session layer of one connection. A client's own numbering may start anywhere and need only rise. Engines resend a
 * BusinessMessageReject, and are {@linkplain ResentRejects asked to} at each Logon. They resend no session message, so a Reject must be
 * heard the first time: a connection that has carried reports is read until the firm closes it.
 */
final class FixSession extends ClientConnection {
    private static final int MAX_WAITING_MESSAGES = 16;
    private static final long LOGOUT_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** An engine that has asked to log out waits only seconds for the answer, however much it has yet to read. */
    private static final long LAST_WORD_NANOS = SECONDS.toNanos(10);

    private static final String NOT_REACHED = "the session has not reached NextExpectedMsgSeqNum";

    /** The wording that the FIX standard suggests, and engines use. */
    private static final Pattern TOO_LOW = Pattern.compile("too low, expecting ([0-9]{1,10})\\b");

    private final Clearing clearing;
    private final FixReader reader = new FixReader(this::onMessage);
    private Logon logon;
    private Firm firm;
    private ReportStream reports;
    private Asker showing;
    private long lastReceived;
    private boolean tested;
    private boolean heardSinceLogon;
    private boolean hasRejected;
    private boolean mayStartAgain;
    private boolean askedToLogOut;
    private String logoutReason;
    private long logoutAtNanos;

    FixSession(Clearing clearing, Link link) {
        super(clearing, link);
        this.clearing = clearing;
    }

    @Override
    protected void onFrame(DirectBuffer frame, int offset, int length) {
        try {
            reader.read(frame, offset, length);
        } catch (FixFormatException e) {
            if (reports != null) {
                refuse(e.getMessage());
            }
            close();
        }
    }

    @Override
    protected int serve(long nowNanos) {
        if (logoutReason != null && nowNanos - logoutAtNanos > LOGOUT_TIMEOUT_NANOS) {
            refuse(logoutReason);
            return 0;
        }
        if (logoutReason == null && loggedIn()) {
            keepAlive(nowNanos);
        }
        return reports.poll(nowNanos);
    }

    @Override
    protected boolean hasSaidAll(long nowNanos) {
        return askedToLogOut && nanosSinceHeard(nowNanos) > LAST_WORD_NANOS;
    }

    @Override
    protected boolean loggedIn() {
        return reports != null && reports.started();
    }

    @Override
    protected boolean isBacklogged() {
        return hasRejected && firm.hasManyToRepeat();
    }

    @Override
    protected boolean mustBeHeardOut() {
        return loggedIn() && !logon.lifelong() && reports.hasSentReports();
    }

    @Override
    protected void drop(Notice.Code code, String reason) {
        if (mustBeHeardOut() && (code == Notice.Code.SLOW_READER || code == Notice.Code.CUT_OFF)) {
            refuse(reason);
        } else {
            close();
        }
    }

    @Override
    protected void onClosed() {
        if (reports != null) {
            reports.close();
        }
    }

    void send(FixWriter message) {
        sendFrame(message.finish(), message.offset(), message.length());
    }

    /** Ends the session at once, with a message that no engine counts. */
    void refuse(String reason) {
        if (!isRetired()) {
            send(refusalOf(reason));
            leave();
        }
    }

    /** Nothing more is sent. */
    void leave() {
        if (mustBeHeardOut()) {
            reports.close();
            retire();
            firm.awaitClose(this);
        } else {
            close();
        }
    }

    /** The firm expects a number that the stream has not reached. Each further attempt must not bring that number nearer. */
    void onFirmAhead(long expected) {
        firm.noteExpected(logon.compId(), -expected);
        clearing.onFirmAhead(firm, expected);
        refuse(NOT_REACHED);
    }

    void onNumbersReset() {
        mayStartAgain = true;
    }

    private FixWriter refusalOf(String reason) {
        return new FixWriter(Fix.VENUE, logon == null ? Fix.VENUE : logon.compId())
                .begin(Fix.REJECT, Fix.NO_NUMBER, clearing.replicas().venueNanos())
                .integer(Tag.REF_SEQ_NUM, lastReceived)
                .text(Tag.TEXT, reason);
    }

    /**
     * A Logout must have the very number that the engine expects next, since some count it whatever it has. An engine's first
     * message after the Logon asks for anything that it lacks.
     */
    private void logOut(String reason) {
        if (!heardSinceLogon || hasRejected) {
            refuse(reason);
        } else if (logoutReason == null) {
            reports.enqueue(SessionMessage.logout(reason));
            logoutReason = reason;
            logoutAtNanos = clearing.clock().nanoTime();
        }
    }

    private void onMessage(FixMessage message) {
        if (!isOpen()) {
            return;
        }
        tested = false;
        long number = message.integer(Tag.MSG_SEQ_NUM);
        if (mayStartAgain && number <= lastReceived) {
            mayStartAgain = false;
            lastReceived = 0;
        }
        boolean isNew = number > lastReceived;
        long expected = lastReceived + 1;
        lastReceived = Math.max(lastReceived, number);
        if (logon == null && message.type() == Fix.HEARTBEAT) {
            send(refusalOf(isAvailable() ? "available" : "unavailable"));
            close();
        } else if (logon == null) {
            logon = Logon.read(message);
            logIn(message.text(Tag.USERNAME), message.text(Tag.PASSWORD));
        } else if (!loggedIn()) {
            close();
        } else if (message.type() == Fix.REJECT || message.type() == Fix.BUSINESS_REJECT) {
            onReject(message, !isNew && message.flag(Tag.POSS_DUP_FLAG));
        } else if (isRetired()) {
            return;
        } else if (isNew) {
            onSessionMessage(message);
        } else if (!message.flag(Tag.POSS_DUP_FLAG)) {
            logOut("MsgSeqNum too low, expecting " + expected + " but received " + number);
        }
    }

    @Override
    protected void onVerdict(LoginVerdict verdict) {
        if (!verdict.admits() || verdict.kind() != SessionKind.Clearing) {
            send(refusalOf(refusal(verdict)).integer(Tag.REF_TAG_ID, Tag.PASSWORD));
            close();
            return;
        }
        firm = clearing.firm(claim().sessionId());
        firm.onAdmitted(claim(), verdict);
        String whyNot = logon.fault() != null ? logon.fault() : takePlace();
        if (whyNot != null) {
            refuse(whyNot);
            return;
        }
        long noted = firm.takeExpected(logon.compId());
        if (noted < 0 && logon.nextExpected() == -noted) {
            firm.noteExpected(logon.compId(), noted);
            refuse(NOT_REACHED);
        } else {
            reports = new ReportStream(this, clearing, firm, logon, Math.max(0, noted));
            showPassword();
        }
    }

    @Override
    protected void onAccessConfirmed() {
        if (reports != null) {
            showPassword();
        }
    }

    /** A replica sends a firm's messages only on a link that has shown its password, and forgets that when access may change. */
    private void showPassword() {
        showing = new Asker() {
            @Override
            public void onAnswer(DirectBuffer answer, int offset, int length) {
                LoginVerdict verdict = LoginVerdict.decode(answer, offset);
                if (verdict.admits() && isWanted()) {
                    firm.onSuppliedAfter(verdict.lastResponse());
                    serveSoon();
                }
            }

            @Override
            public boolean isWanted() {
                return showing == this && isOpen();
            }
        };
        clearing.replicas().askEach(Question.LOGIN, claim().encode(), showing);
    }

    private void onSessionMessage(FixMessage message) {
        boolean first = !heardSinceLogon;
        heardSinceLogon = true;
        switch (message.type()) {
            case Fix.SEQUENCE_RESET -> {}
            case Fix.HEARTBEAT ->
                reports.onHeartbeat(message.has(Tag.TEST_REQ_ID) ? message.text(Tag.TEST_REQ_ID) : "");
            case Fix.TEST_REQUEST -> onTestRequest(Logon.identifier(message, Tag.TEST_REQ_ID));
            case Fix.RESEND_REQUEST ->
                onResendRequest(message.integer(Tag.BEGIN_SEQ_NO), message.integer(Tag.END_SEQ_NO));
            case Fix.LOGOUT -> onLogout(first && message.has(Tag.TEXT) ? message.text(Tag.TEXT) : "");
            default -> {
                boolean confirmsReset = message.type() == Fix.LOGON
                        && message.flag(Tag.RESET_SEQ_NUM_FLAG)
                        && reports.hasResetNumbers();
                if (!confirmsReset) {
                    logOut("drop copy takes only session messages, and one Logon");
                }
            }
        }
    }

    private void onLogout(String answerToLogon) {
        Matcher tooLow = TOO_LOW.matcher(answerToLogon);
        if (tooLow.find()) {
            reports.onLogonTooLow(Long.parseLong(tooLow.group(1)));
            close();
        } else {
            askedToLogOut = true;
            logOut("as requested");
        }
    }

    private void onReject(FixMessage reject, boolean resent) {
        boolean ofReport = !reject.has(Tag.REF_MSG_TYPE)
                || reject.text(Tag.REF_MSG_TYPE).equals(String.valueOf(Fix.EXECUTION_REPORT));
        if (resent) {
            if (ofReport && reject.has(Tag.REF_SEQ_NUM) && reports.onRejectedEarlier(reject.integer(Tag.REF_SEQ_NUM))) {
                waiveCostOfFrame();
            }
            return;
        }
        boolean forItsTime = reject.has(Tag.SESSION_REJECT_REASON)
                && reject.integer(Tag.SESSION_REJECT_REASON) == Fix.BAD_SENDING_TIME;
        hasRejected = true;
        if (ofReport
                && reject.has(Tag.REF_SEQ_NUM)
                && reports.onRejected(reject.integer(Tag.REF_SEQ_NUM), forItsTime)) {
            waiveCostOfFrame(); // The engine is about to close, and what is unread then may be lost.
        }
    }

    private void onTestRequest(String id) {
        if (reports.waitingMessages() < MAX_WAITING_MESSAGES) {
            reports.enqueue(SessionMessage.heartbeat(id));
        } else {
            logOut("too many TestRequests");
        }
    }

    private void onResendRequest(long from, long through) {
        if (from == 0 || (through != 0 && through < from)) {
            refuse("BeginSeqNo must be from 1 to EndSeqNo");
        } else {
            reports.resend(from, through);
        }
    }

    private void keepAlive(long nowNanos) {
        long intervalNanos = SECONDS.toNanos(logon.heartbeatSeconds());
        long silentNanos = nanosSinceHeard(nowNanos);
        if (silentNanos > 3 * intervalNanos) {
            logOut("no heartbeat");
        } else if (silentNanos > intervalNanos * 3 / 2 && !tested && reports.waitingMessages() == 0) {
            tested = true;
            reports.enqueue(SessionMessage.testRequest("ALIVE"));
        } else if (nanosSinceSent(nowNanos) >= intervalNanos && reports.waitingMessages() == 0) {
            reports.enqueue(SessionMessage.heartbeat());
        }
    }
}
