package meridian.reference.check;

import java.util.BitSet;
import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;
import org.agrona.DirectBuffer;

/** Holds a drop copy against the model. FIX lets a report come again, or out of turn, only if it is flagged so. */
final class ClearingJudge implements Judge {
    private final Trial trial;
    private final Stamp stamp;
    private final int sessionId;
    private final String name;
    private final Spill.Cursor reports;
    private final BitSet received = new BitSet();
    private long lastOriginal;

    ClearingJudge(Trial trial, Stamp stamp, int sessionId) {
        this.trial = trial;
        this.stamp = stamp;
        this.sessionId = sessionId;
        name = "clearing session " + sessionId;
        reports = trial.expected.cursor(Stream.REPORTS, sessionId);
    }

    @Override
    public void onEvent(Event event) {
        long number = event.first();
        boolean possibleDuplicate = event.second() != 0;
        DirectBuffer fill = event.message();
        trial.expected.executions.onReceived(fill, trial.violations);
        if (!trial.matches(reports, number, stamp.digestOfReport(fill), Kind.WRONG_REPORT, name, fill)) {
            return;
        }
        if (!possibleDuplicate) {
            if (number <= lastOriginal || received.get((int) number)) {
                trial.violations.add(
                        Kind.REPORT_ORDER, "%s got number %d after %d with no PossDupFlag", name, number, lastOriginal);
            }
            lastOriginal = number;
        }
        received.set((int) number);
    }

    @Override
    public void finish() {
        trial.recorded(Stream.REPORTS, sessionId, received);
    }
}
