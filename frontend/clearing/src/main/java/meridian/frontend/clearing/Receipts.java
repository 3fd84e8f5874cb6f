package meridian.frontend.clearing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds out how much of its stream an engine has taken. Engines act on messages in order, so the answer to a TestRequest is a
 * <em>receipt</em> for all that came before it, and follows the Rejects of any of those. What has no receipt is sent again if the engine
 * resets its numbers, or if a Reject may have been lost (journal/890).
 */
final class Receipts {
    /** Stands in the queue for a TestRequest, whose ID is its own number of the stream. */
    static final SessionMessage TEST = SessionMessage.testRequest("");

    private static final String TEST_ID = "RECEIPT-";
    private static final Pattern ANSWER = Pattern.compile(TEST_ID + "([0-9]{1,18})");

    /** It bounds the duplicates of a busy session. A quiet one is tested in place of its next heartbeat. */
    private static final int MOST_UNTESTED = 1_000;

    private final long intervalNanos;
    private long confirmed;
    private long passedOn;
    private int untested;
    private long untestedSinceNanos;

    // The tests between these numbers count. An engine that has asked for a resend since may have answered out of turn.
    private long firstTest;
    private long lastTest;

    Receipts(Logon logon, LogonAnswer answer, long nowNanos) {
        intervalNanos = SECONDS.toNanos(logon.heartbeatSeconds());
        if (answer.lastReportOrRepeat() >= Math.max(1, answer.firstUnconfirmed())) {
            onReportSent(nowNanos);
        }
    }

    void onReportSent(long nowNanos) {
        untestedSinceNanos = untested == 0 ? nowNanos : untestedSinceNanos;
        untested = Math.min(untested + 1, MOST_UNTESTED);
    }

    void onResendRequest(long nowNanos) {
        firstTest = lastTest + 1;
        if (lastTest > confirmed) {
            onReportSent(nowNanos);
        }
    }

    boolean hasUntested() {
        return untested > 0;
    }

    boolean isTestDue(long nowNanos) {
        return untested == MOST_UNTESTED || (untested > 0 && nowNanos - untestedSinceNanos >= intervalNanos);
    }

    /** For the test that is about to be sent under this number of the stream. */
    SessionMessage test(long number) {
        untested = 0;
        lastTest = number;
        return SessionMessage.testRequest(TEST_ID + number);
    }

    /** Returns whether it is a new receipt. Call it only if none of the engine's earlier messages is missing. */
    boolean onHeartbeat(String testRequestId) {
        Matcher answer = ANSWER.matcher(testRequestId);
        long number = answer.matches() ? Long.parseLong(answer.group(1)) : 0;
        boolean isReceipt = number > confirmed && number >= firstTest && number <= lastTest;
        confirmed = isReceipt ? number : confirmed;
        return isReceipt;
    }

    /** 0 until this connection has had a receipt. */
    long confirmed() {
        return confirmed;
    }

    boolean hasNews() {
        return confirmed > passedOn;
    }

    long passOn() {
        passedOn = confirmed;
        return confirmed;
    }
}
