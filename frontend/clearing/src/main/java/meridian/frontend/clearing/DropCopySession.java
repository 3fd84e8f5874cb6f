package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * Acts on what an engine says in its own session, and has a {@link ReportStream} do the sending. Engines resend no session message, so a
 * Reject must be heard the first time: a connection that has carried reports is read until the firm closes it.
 */
final class DropCopySession implements FixSession {
    private static final int MAX_WAITING_MESSAGES = 16;
    private static final long LOGOUT_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** An engine that has asked to log out waits only seconds for the answer, however much it has yet to read. */
    private static final long LAST_WORD_NANOS = SECONDS.toNanos(10);

    /** The wording that the FIX standard suggests, and engines use. */
    private static final Pattern TOO_LOW = Pattern.compile("too low, expecting ([0-9]{1,10})\\b");

    private final FixConnection connection;
    private final Clearing clearing;
    private final Engine engine;
    private final Logon logon;
    private final InboundNumbers inbound;
    private final ReportStream reports;
    private boolean heardSinceLogon;
    private boolean hasRejected;
    private boolean askedToLogOut;
    private String logoutReason;
    private long logoutAtNanos;

    DropCopySession(FixConnection connection, Clearing clearing, Engine engine, Logon logon) {
        this.connection = connection;
        this.clearing = clearing;
        this.engine = engine;
        this.logon = logon;
        inbound = new InboundNumbers(logon.msgSeqNum());
        reports = new ReportStream(connection, clearing, engine, logon, inbound);
    }

    @Override
    public boolean isLoggedOn() {
        return reports.started();
    }

    @Override
    public int serve(long nowNanos) {
        if (logoutReason != null && nowNanos - logoutAtNanos > LOGOUT_TIMEOUT_NANOS) {
            connection.refuse(logoutReason);
        } else if (logoutReason == null && isLoggedOn()) {
            keepAlive(nowNanos);
        }
        return reports.poll(nowNanos);
    }

    @Override
    public void stop() {
        reports.close();
    }

    @Override
    public void onSuppliedAfter(long number) {
        engine.stream().skipThrough(number);
    }

    @Override
    public boolean mustBeHeardOut() {
        return !logon.lifelong() && reports.hasSentReports();
    }

    @Override
    public boolean hasSaidAll(long silentNanos) {
        return askedToLogOut && silentNanos > LAST_WORD_NANOS;
    }

    @Override
    public boolean isBacklogged() {
        return hasRejected && engine.hasManyToRepeat();
    }

    @Override
    public void onMessage(FixMessage message) {
        long number = message.integer(Tag.MSG_SEQ_NUM);
        boolean isNew = inbound.takeIfNew(number);
        boolean isResent = !isNew && message.flag(Tag.POSS_DUP_FLAG);
        boolean isGapFill = message.type() == Fix.SEQUENCE_RESET && message.has(Tag.NEW_SEQ_NO);
        boolean wasMissed =
                isResent && inbound.takeIfMissed(number, isGapFill ? message.integer(Tag.NEW_SEQ_NO) : number + 1);
        if (isResent && !wasMissed) {
            return;
        }
        if (message.type() == Fix.REJECT || message.type() == Fix.BUSINESS_REJECT) {
            onReject(message, isResent);
        } else if (isNew && connection.isServed()) {
            onSessionMessage(message);
        } else if (!isResent && connection.isServed()) {
            logOut("MsgSeqNum too low, expecting " + inbound.expected() + " but received " + number);
        }
    }

    private void onSessionMessage(FixMessage message) {
        heardSinceLogon = true;
        switch (message.type()) {
            case Fix.SEQUENCE_RESET -> {}
            case Fix.HEARTBEAT ->
                reports.onHeartbeat(message.has(Tag.TEST_REQ_ID) ? message.text(Tag.TEST_REQ_ID) : "");
            case Fix.TEST_REQUEST -> onTestRequest(message.identifier(Tag.TEST_REQ_ID));
            case Fix.RESEND_REQUEST ->
                onResendRequest(message.integer(Tag.BEGIN_SEQ_NO), message.integer(Tag.END_SEQ_NO));
            case Fix.LOGOUT -> onLogout(message.has(Tag.TEXT) ? message.text(Tag.TEXT) : "");
            default -> {
                boolean confirmsReset = message.type() == Fix.LOGON
                        && message.flag(Tag.RESET_SEQ_NUM_FLAG)
                        && reports.hasResetNumbers();
                if (message.isOfType(Fix.REPORT_REQUEST)) {
                    logOut("reports are fetched in a session with TargetCompID " + Fix.RECOVERY);
                } else if (!confirmsReset) {
                    logOut("drop copy takes only session messages, and one Logon");
                }
            }
        }
    }

    private void onLogout(String text) {
        Matcher tooLow = TOO_LOW.matcher(text);
        if (tooLow.find()) {
            reports.onLogonTooLow(Long.parseLong(tooLow.group(1)));
            connection.close();
        } else {
            askedToLogOut = true;
            logOut("as requested");
        }
    }

    private void onReject(FixMessage reject, boolean isResent) {
        hasRejected |= !isResent;
        boolean forItsTime = reject.has(Tag.SESSION_REJECT_REASON)
                && reject.integer(Tag.SESSION_REJECT_REASON) == Fix.BAD_SENDING_TIME;
        if (ReportWriter.mayConcernAReport(reject)
                && reject.has(Tag.REF_SEQ_NUM)
                && reports.onRejected(reject.integer(Tag.REF_SEQ_NUM), forItsTime)) {
            connection.waiveCost(); // The engine is about to close, and what is unread then may be lost.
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
            connection.refuse("BeginSeqNo must be from 1 to EndSeqNo");
        } else {
            reports.resend(from, through);
        }
    }

    private void keepAlive(long nowNanos) {
        if (connection.hasFallenSilent(nowNanos)) {
            logOut("no heartbeat");
        } else if (reports.waitingMessages() == 0) {
            SessionMessage due = connection.keepAlive(nowNanos);
            if (due != null) {
                reports.enqueue(due);
            }
        }
    }

    /**
     * A Logout must have the very number that the engine expects next, since some count it whatever it has. An engine's first
     * message after the Logon asks for anything that it lacks.
     */
    private void logOut(String reason) {
        if (!heardSinceLogon || hasRejected) {
            connection.refuse(reason);
        } else if (logoutReason == null) {
            reports.enqueue(SessionMessage.logout(reason));
            logoutReason = reason;
            logoutAtNanos = clearing.clock().nanoTime();
        }
    }
}
