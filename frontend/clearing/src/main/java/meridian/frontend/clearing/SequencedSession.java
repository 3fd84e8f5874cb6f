package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * Acts on what an engine says in its own session, and has a {@link ReportStream} do the sending. Engines resend no session message, so a
 * Reject must be heard the first time: a connection that has carried reports is read until the firm closes it.
 */
abstract class SequencedSession implements FixSession {

    private static final long LOGOUT_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** An engine that has asked to log out waits only seconds for the answer, however much it has yet to read. */
    private static final long LAST_WORD_NANOS = SECONDS.toNanos(10);

    /** The wording that the FIX standard suggests, and engines use. */
    private static final Pattern TOO_LOW = Pattern.compile("too low, expecting ([0-9]{1,10})\\b");

    final FixConnection connection;
    final Clearing clearing;
    final Engine engine;
    private final Logon logon;
    final ReportStream reports;
    private boolean heardSinceLogon;
    private boolean hasRejected;
    private boolean askedToLogOut;
    private String logoutReason;
    private long logoutAtNanos;
    private boolean endsByRefusal;

    SequencedSession(
            FixConnection connection,
            Clearing clearing,
            Engine engine,
            Logon logon,
            InboundNumbers inbound,
            LongSupplier actedOn) {
        this.connection = connection;
        this.clearing = clearing;
        this.engine = engine;
        this.logon = logon;
        reports = new ReportStream(connection, clearing, engine, logon, inbound, actedOn);
    }

    @Override
    public boolean isLoggedOn() {
        return reports.started();
    }

    @Override
    public int serve(long nowNanos) {
        if (logoutReason != null && isTimeToRefuse(nowNanos)) {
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
        return !logon.lifelong() && reports.writer().hasSentReports();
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
    public void onHeard() {
        heardSinceLogon = true;
    }

    @Override
    public void onHeartbeat(String testRequestId) {
        reports.onHeartbeat(testRequestId);
    }

    @Override
    public void afterMessage() {
        reports.afterMessage();
    }

    @Override
    public void onSkipped(long lastMsgSeqNum) {
        reports.onSkipped(lastMsgSeqNum);
    }

    @Override
    public void onResendRequest(long from, long through) {
        if (connection.isServed()) {
            reports.resend(from, through);
        }
    }

    @Override
    public boolean hasResetNumbers() {
        return reports.hasResetNumbers();
    }

    @Override
    public void onLogout(String text) {
        if (!connection.isServed()) {
            return;
        }
        Matcher tooLow = TOO_LOW.matcher(text);
        if (tooLow.find()) {
            reports.onLogonTooLow(Long.parseLong(tooLow.group(1)));
            connection.close();
        } else {
            askedToLogOut = true;
            reports.onAskedToLogOut();
            logOut("as requested");
        }
    }

    @Override
    public void onRejection(FixMessage reject, boolean isResent) {
        hasRejected |= !isResent;
        boolean forItsTime = reject.has(Tag.SESSION_REJECT_REASON)
                && reject.integer(Tag.SESSION_REJECT_REASON) == Fix.BAD_SENDING_TIME;
        if (ReportWriter.mayConcernAReport(reject)
                && reject.has(Tag.REF_SEQ_NUM)
                && reports.onRejected(reject.integer(Tag.REF_SEQ_NUM), forItsTime)) {
            connection.waiveCost(); // The engine is about to close, and what is unread then may be lost.
        }
    }

    boolean hasFallenSilent(long nowNanos) {
        return connection.hasFallenSilent(nowNanos);
    }

    void sendLast(SessionMessage logout) {
        reports.enqueue(logout);
    }

    /** The session is ending, so later requests are left for the next Logon. */
    void takeNoMore() {}

    boolean owesAnswers() {
        return false;
    }

    private boolean isTimeToRefuse(long nowNanos) {
        long waitedNanos = nowNanos - logoutAtNanos;
        return owesAnswers() ? waitedNanos > LAST_WORD_NANOS : endsByRefusal || waitedNanos > LOGOUT_TIMEOUT_NANOS;
    }

    private void keepAlive(long nowNanos) {
        if (hasFallenSilent(nowNanos)) {
            logOut("no heartbeat");
        } else if (reports.waitingMessages() == 0) {
            SessionMessage due = reports.wantsReceipt(nowNanos) ? Receipts.TEST : connection.keepAlive(nowNanos);
            if (due != null) {
                reports.enqueue(due);
            }
        }
    }

    /**
     * A Logout must have the very number that the engine expects next, since some count it whatever it has. An engine's first
     * message after the Logon asks for anything that it lacks.
     */
    @Override
    public void logOut(String reason) {
        long nowNanos = clearing.clock().nanoTime();
        endsByRefusal |= !heardSinceLogon || hasRejected;
        if (logoutReason == null) {
            logoutReason = reason;
            logoutAtNanos = nowNanos;
            if (!endsByRefusal) {
                sendLast(SessionMessage.logout(reason));
            }
            takeNoMore();
        }
        if (isTimeToRefuse(nowNanos)) {
            connection.refuse(reason);
        }
    }
}
