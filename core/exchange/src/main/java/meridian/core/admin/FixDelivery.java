package meridian.core.admin;

import meridian.core.state.ClearingSession;
import meridian.core.state.FixOrigins;
import meridian.core.state.FixReceipts;
import meridian.core.state.Logins;
import meridian.core.state.State;
import meridian.core.wire.ClearingReports;

/** Keeps how far each FIX engine is known to have taken its stream, and has a reset begin the new numbers there. */
final class FixDelivery {
    private final State state;
    private final FixOrigins origins;
    private final FixReceipts receipts;
    private final ClearingReports reports;
    private final Logins.ClearingCounts counts;

    FixDelivery(State state, ClearingReports reports) {
        this.state = state;
        this.reports = reports;
        origins = state.fixOrigins;
        receipts = state.fixReceipts;
        counts = new Logins.ClearingCounts(state.logins);
    }

    /** For one that is accepted, before it has any other effect. */
    void onLogon(ClearingSession session) {
        if (state.version.active() >= 6 && session.logon() == 0) {
            receipts.setFirstUnconfirmed(session.id(), 1);
        }
        if (owesRepeats(session)) {
            receipts.setOwesBefore(session.id(), 1); // The engine's numbers may have fallen.
        }
    }

    boolean owesRepeats(ClearingSession session) {
        return receipts.owesBefore(session.id()) != 0;
    }

    /** A front end says how far it has acted only while it owes no repeat. */
    void onActedOn(ClearingSession session, long msgSeqNum) {
        if (msgSeqNum >= receipts.owesBefore(session.id())) {
            receipts.setOwesBefore(session.id(), 0);
        }
    }

    /** Until an engine has shown that it holds nothing lost, its receipt may be for other messages under the same numbers. */
    void onReceipt(ClearingSession session, long confirmed) {
        int id = session.id();
        if (state.version.active() < 6 || session.resumeLimit() != 0 || origins.firstLostReport(id) != 0) {
            return;
        }
        long first = receipts.firstUnconfirmed(id);
        if (confirmed > 0 && confirmed < nextNumber(id)) {
            first = Math.max(first, confirmed + 1);
        }
        // Session messages need no receipt.
        receipts.setFirstUnconfirmed(id, first > lastReportOrRepeat(id) ? nextNumber(id) : first);
    }

    /**
     * Chooses the number of the stream from which MsgSeqNums count. If a report is unconfirmed, that lies before it, so the report is sent
     * again in its turn, and needs no new number.
     *
     * @param isTested whether a TestRequest has used MsgSeqNum 2, besides the answer's 1
     */
    void onReset(ClearingSession session, boolean isTested) {
        int id = session.id();
        receipts.setOwesBefore(id, 0);
        long first = receipts.firstUnconfirmed(id) != 0 ? receipts.firstUnconfirmed(id) : origins.of(id) + 2;
        if (state.version.active() < 6 || first > lastReportOrRepeat(id)) {
            origins.put(id, nextNumber(id) - 1);
            receipts.setResetAt(id, 0);
            if (isTested) {
                reports.numberReserved(session, 0);
            }
            return;
        }
        // A trader's number 1 is never a report, so an origin of -1 leaves room for the test before any.
        boolean hasRoom = isTested && state.version.finalised() >= 7;
        origins.put(id, Math.max(hasRoom ? -1 : 0, first - (isTested ? 3 : 2)));
        receipts.setFirstUnconfirmed(id, first);
        receipts.setResetAt(id, nextNumber(id));
        if (isTested && !hasRoom && first <= 2) {
            repeat(session, -2);
        }
    }

    /** @param token minus the number that the report first had */
    void repeat(ClearingSession session, long token) {
        if (state.version.active() >= 6) {
            receipts.setLastRepeat(session.id(), nextNumber(session.id()));
        }
        reports.numberReserved(session, token);
    }

    private long lastReportOrRepeat(int id) {
        return Math.max(counts.moveTo(id).lastReportAt(), receipts.lastRepeat(id));
    }

    private long nextNumber(int id) {
        return state.logins.lastClearingNumber(id) + 1;
    }
}
