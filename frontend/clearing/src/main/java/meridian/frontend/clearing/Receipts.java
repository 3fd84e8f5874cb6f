package meridian.frontend.clearing;

import meridian.delivery.DeliveryReport;

/**
 * What one connection's firm has shown that it has. An engine takes messages in order, so its answer to a TestRequest is a receipt
 * for all that this connection had sent before, unless it has meanwhile rejected something or asked for it again.
 */
final class Receipts {
    private static final long NONE = Long.MAX_VALUE;

    private record Question(String id, long from, long through, long reports, boolean owesNothing) {}

    private final boolean endAtReports;

    // Every number of each of these two runs has been sent.
    private long sentFrom;
    private long sentThrough;
    private long resentFrom;
    private long resentThrough = -1;

    private long lastReport;
    private long reports;
    private long questions;
    /** Null unless an answer is awaited. */
    private Question asked;
    /** Null until there has been an answer. */
    private Question answered;
    /** The oldest rejected report whose repeat the firm has not shown that it has. */
    private long oldestRejected = NONE;
    /** The oldest that is not repeated any more. */
    private long oldestRefused = NONE;

    // Of the repeats that this connection has come to or asked for, whoever they were for.
    private long oldestOriginal = NONE;
    private long newestRepeat;
    private boolean hasNewRepeats;

    /** @param endAtReports for a client whose program is told only the numbers of reports, and starts again from the one after */
    Receipts(boolean endAtReports) {
        this.endAtReports = endAtReports;
    }

    void onLogon(long from, long through) {
        sentFrom = from;
        sentThrough = through;
    }

    void onSent(long first, long last) {
        sentThrough = Math.max(sentThrough, last);
        if (first >= sentFrom) {
            return;
        }
        resentFrom = first == resentThrough + 1 ? resentFrom : first;
        resentThrough = Math.min(last, sentFrom - 1);
        sentFrom = resentThrough + 1 == sentFrom ? resentFrom : sentFrom;
    }

    void onReportSent(long number) {
        lastReport = Math.max(lastReport, number);
        reports++;
    }

    boolean hasNewRepeats() {
        return hasNewRepeats;
    }

    void reportRepeats(DeliveryReport delivered, int sessionId, int engine) {
        hasNewRepeats = false;
        if (newestRepeat != 0) {
            delivered.addRepeats(sessionId, engine, oldestOriginal, newestRepeat);
        }
    }

    void onRepeat(long number, long original) {
        hasNewRepeats |= original < oldestOriginal || number > newestRepeat;
        oldestOriginal = Math.min(oldestOriginal, original);
        newestRepeat = Math.max(newestRepeat, number);
    }

    /** The TestRequest may have been dropped, or answered out of turn. */
    void onTrouble() {
        asked = null;
    }

    void onRejected(long original, boolean forGood) {
        onTrouble();
        oldestRejected = Math.min(oldestRejected, original);
        oldestRefused = forGood ? Math.min(oldestRefused, original) : oldestRefused;
    }

    boolean isDue() {
        return asked == null && (reports > (answered == null ? 0 : answered.reports()) || oldestRejected != NONE);
    }

    /**
     * Returns the TestReqID to send next.
     *
     * @param owesNothing whether every repeat has been sent
     */
    String ask(boolean owesNothing) {
        long through = endAtReports ? Math.min(sentThrough, lastReport) : sentThrough;
        asked = new Question("RECEIVED-" + ++questions, sentFrom, through, reports, owesNothing);
        return asked.id();
    }

    void onHeartbeat(String testRequestId) {
        if (asked != null && asked.id().equals(testRequestId)) {
            answered = asked;
            asked = null;
            oldestRejected = answered.owesNothing() ? NONE : oldestRejected;
        }
    }

    void report(DeliveryReport delivered, int sessionId, int engine) {
        if (answered != null) {
            reportRepeats(delivered, sessionId, engine);
            long firstLacking = Math.min(oldestRejected, oldestRefused);
            delivered.add(sessionId, engine, answered.from(), Math.min(answered.through(), firstLacking - 1));
        }
    }
}
