package meridian.frontend.clearing;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.protocol.ClearingStream;

/** Finds out whether numbers that are no longer retained were only session messages and repeats. The oldest message that is left says so. */
final class ExpiredNumbers {
    enum Finding {
        NOT_YET,
        NO_REPORT,
        MAYBE_A_REPORT
    }

    private final Cursor cursor;

    /** The oldest retained number that is being looked into, or 0. The cursor is beyond it if that has expired meanwhile. */
    private long askedAbout;

    // The last range that may have a report. It is asked about for as long as an absent node may have that.
    private long reportFrom;
    private long reportBefore;

    ExpiredNumbers(Cursor cursor) {
        this.cursor = cursor;
    }

    /** About the numbers from the first up to, but not including, the oldest that is retained. */
    Finding lookInto(long first, long oldestRetained, long nowNanos) {
        if (first == reportFrom && oldestRetained == reportBefore) {
            return Finding.MAYBE_A_REPORT;
        }
        long next = Math.max(cursor.next() + 1, cursor.oldestInReach());
        if (oldestRetained != askedAbout || cursor.oldestInReach() != 0) {
            cursor.stop();
            cursor.seek(oldestRetained != askedAbout ? oldestRetained : next);
            askedAbout = oldestRetained;
        }
        MessageRun run = cursor.fetch(nowNanos);
        if (run == null && cursor.isBehind()) {
            return Finding.NOT_YET;
        }
        long number = cursor.next();
        boolean noReport =
                run != null && number - ClearingStream.sinceLastReport(run.bytes(), run.offset(number)) <= first;
        stop();
        reportFrom = noReport ? 0 : first;
        reportBefore = oldestRetained;
        return noReport ? Finding.NO_REPORT : Finding.MAYBE_A_REPORT;
    }

    /** Gives back the connection's turn for a replay. */
    void stop() {
        cursor.stop();
        askedAbout = 0;
    }
}
