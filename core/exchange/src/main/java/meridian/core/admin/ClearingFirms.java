package meridian.core.admin;

import java.util.Arrays;
import meridian.core.state.ClearingSession;
import meridian.core.state.Session;
import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.wire.ClearingReports;
import meridian.protocol.Credential;
import meridian.protocol.PasswordMark;
import meridian.protocol.StreamHistory;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LogonBar;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetSenderCompIdDecoder;

/** Clearing firms, and the session of each of their FIX engines. Each request returns null if it was carried out. */
public final class ClearingFirms {
    /** Each fill is copied to all of them. */
    private static final int MAX_SESSIONS = 8;

    private static final long NO_TIMELINE = -1;

    /** Two Logons that seem late by amounts as close as this have a wrong clock in common. Some engines give only whole seconds. */
    private static final long SAME_LAG_MILLIS = 500;

    private final State state;
    private final ClearingReports reports;
    private final FixDelivery delivery;
    private final Session opened;
    private final ClearingSession session;
    private final ClearingSession firm;
    private final byte[] compId = new byte[ClearingSession.COMP_ID_BYTES];
    private final byte[] credential = new byte[Credential.LENGTH];

    public ClearingFirms(State state, ClearingReports reports) {
        this.state = state;
        this.reports = reports;
        delivery = new FixDelivery(state, reports);
        opened = new Session(state.sessions);
        session = new ClearingSession(state.clearingSessions);
        firm = new ClearingSession(state.clearingSessions);
    }

    public RejectReason onOpenSession(OpenClearingSessionDecoder request) {
        int id = request.sessionId();
        request.getSenderCompId(compId, 0);
        if (!Markets.within(id, 1, Sessions.MAX_ID) || !isValid(compId)) {
            return RejectReason.InvalidField;
        }
        if (state.sessions.exists(id)) {
            return RejectReason.AlreadyExists;
        }
        if (request.firmId() != 0 && !state.sessions.isClearing(request.firmId())) {
            return RejectReason.UnknownSession;
        }
        if (request.firmId() != 0 && moveToLastOfFirm(request.firmId()) == MAX_SESSIONS) {
            return RejectReason.TooManySessions;
        }
        if (!state.footprint.fitsSession(id)) {
            return RejectReason.VenueFull;
        }
        opened.open(id, SessionKind.Clearing, 0, false, 0, 1);
        request.getCredential(credential, 0, credential.length);
        state.logins.setCredential(id, credential);
        session.moveTo(id).setSenderCompId(compId);
        if (request.firmId() != 0) {
            session.setFirm(firm.firm());
            firm.setNextOfFirm(id);
        }
        onSessionOpened(id);
        return null;
    }

    public RejectReason onSetSenderCompId(SetSenderCompIdDecoder request) {
        request.getSenderCompId(compId, 0);
        if (!findClearing(request.sessionId())) {
            return RejectReason.UnknownSession;
        }
        if (!isValid(compId)) {
            return RejectReason.InvalidField;
        }
        session.setSenderCompId(compId);
        return null;
    }

    public void onLogon(ClearingLogonDecoder logon) {
        boolean isTraders =
                state.version.finalised() >= 4 && opened.find(logon.sessionId()) && opened.kind() == SessionKind.Trader;
        if (isTraders && !opened.speaksFix()) {
            startSpeakingFix(logon);
        }
        if (!find(logon.sessionId())) {
            return;
        }
        logon.getSenderCompId(compId, 0);
        byte[] fixed = session.senderCompId();
        boolean resets = isTraders && logon.resets() == Flag.Yes;
        boolean isInTurn =
                !isTraders || logon.msgSeqNum() > session.received(); // Or its orders would be asked for again.
        LogonBar bar = barTo(logon, resets);
        boolean repeatsNotice = bar == LogonBar.LossUnconfirmed;
        boolean accepted = (bar == LogonBar.None || repeatsNotice || (bar == LogonBar.HistoryLost && !resets))
                && isValid(compId)
                && (resets || (isInTurn && (fixed[0] == 0 || Arrays.equals(fixed, compId))));
        boolean numbersFell = accepted
                && !resets
                && session.logon() != 0
                && (logon.msgSeqNum() <= Math.max(1, session.received()) || delivery.owesRepeats(session));
        if (accepted) {
            delivery.onLogon(session);
            if (isTraders || logon.fixesCompId() == Flag.Yes) {
                session.setSenderCompId(compId);
            }
            if (resets) {
                session.setReceived(0);
                session.setResumeLimit(0, 0);
                delivery.onReset(session, logon.tested() == Flag.Yes);
            }
            if (session.resumeLimit() != 0 || (repeatsNotice && !resets)) {
                reports.numberReserved(session, 0); // The gap makes an engine say which number it expects.
            }
            if (logon.msgSeqNum() <= session.received()) {
                session.setReceived(Math.max(1, logon.msgSeqNum()) - 1);
            }
            session.setLogon(nextNumber());
            state.fixOrigins.onLogon(
                    session.id(),
                    logon.sendingTime(),
                    millisSince(logon.sendingTime()),
                    logon.msgSeqNum(),
                    session.received());
        }
        reports.logonAnswered(session, logon.token(), accepted, bar, numbersFell);
        if (accepted && resets && repeatsNotice) {
            leaveRoomForNotice();
        }
    }

    /** A Logon can be sequenced long after its front end has checked it, and after its engine has given up on it. */
    private LogonBar barTo(ClearingLogonDecoder logon, boolean resets) {
        if (logon.firstUnseen() == 0) {
            return LogonBar.None;
        }
        if (opened.isDisabled() || logon.passwordMark() != PasswordMark.of(state.logins.credential(session.id()))) {
            return LogonBar.AccessEnded;
        }
        if (session.logon() >= logon.firstUnseen()) {
            return LogonBar.Superseded;
        }
        LogonBar notice = noticeOfLoss();
        boolean isOvertaken =
                resets ? notice != LogonBar.HistoryLost && needsTest(logon) : judgeOvertaken(logon.sendingTime());
        return isOvertaken ? LogonBar.Overtaken : notice;
    }

    /** A trader's numbers cannot show what it has seen, since it may have reset them in what was lost. */
    private LogonBar noticeOfLoss() {
        if (!opened.speaksFix() || state.fixOrigins.firstLostReport(session.id()) == 0) {
            return LogonBar.None;
        }
        return state.fixOrigins.wasToldOfLoss(session.id()) ? LogonBar.LossUnconfirmed : LogonBar.HistoryLost;
    }

    /**
     * A reset ends the numbers of the Logon before it. So one that may be the older waits until its engine has shown that it is still there.
     * SendingTime cannot rule that out, since the clock may have been set back in between.
     */
    private boolean needsTest(ClearingLogonDecoder reset) {
        boolean mayBeOlder = state.version.active() >= 6
                ? session.logon() != 0
                : reset.sendingTime() > 0 && reset.sendingTime() <= state.fixOrigins.logonSentMillis(session.id());
        return mayBeOlder && reset.tested() != Flag.Yes;
    }

    /**
     * A Logon that is older than the last was held up on its way, or its engine's clock has been set back. An engine of the second kind
     * is still there to try again, and then seems just as late.
     */
    private boolean judgeOvertaken(long sentMillis) {
        if (sentMillis <= 0 || sentMillis >= state.fixOrigins.logonSentMillis(session.id())) {
            return false;
        }
        long lagMillis = millisSince(sentMillis);
        long lagBefore = state.fixOrigins.swapOvertakenLag(session.id(), lagMillis);
        return lagBefore == 0 || Math.abs(lagMillis - lagBefore) > SAME_LAG_MILLIS;
    }

    private long millisSince(long epochMilli) {
        return state.venue.nowNanos() / 1_000_000 - epochMilli;
    }

    /** A connection that has lost the session may still pass on a rejection, since no engine would send that again. */
    public void onReserveNumber(ReserveClearingNumberDecoder reservation) {
        if (!find(reservation.sessionId())) {
            return;
        }
        boolean hasSession = reservation.logon() == session.logon();
        long floor = state.sessions.isClearing(session.id()) ? 0 : session.received();
        if (hasSession && reservation.received() > floor) {
            session.setReceived(reservation.received());
        }
        if (hasSession) {
            delivery.onActedOn(session, reservation.received());
            delivery.onReceipt(session, reservation.confirmed());
        }
        if (reservation.token() < 0) {
            for (int later = 0; later <= reservation.furtherRepeats(); later++) {
                delivery.repeat(session, reservation.token() - later);
            }
        } else if (hasSession && (reservation.token() > 0 || reservation.confirmed() <= 0)) {
            reports.numberReserved(session, reservation.token());
        }
    }

    public void onResume(ClearingResumeDecoder resume) {
        if (!find(resume.sessionId())) {
            return;
        }
        if (resume.engineTime() > 0) {
            if (resume.expected() == session.logon()) {
                state.fixOrigins.correctLag(session.id(), millisSince(resume.engineTime()), resume.clockLoss());
            }
        } else if (resume.toldOfLoss() == Flag.Yes) {
            onToldOfLoss(resume.program());
        } else if (resume.logon() == session.logon()) {
            if (resume.heardOfLoss() == Flag.Yes) {
                state.fixOrigins.setFirstLostReport(session.id(), 0);
            } else {
                onExpected(resume);
            }
            reports.numberReserved(session, resume.token());
        }
    }

    private void onExpected(ClearingResumeDecoder resume) {
        if (session.resumeLimit() == 0 && resume.expected() > session.logon()) {
            session.setResumeLimit(session.logon(), NO_TIMELINE);
        } else if (resume.expected() <= session.resumeLimit()) {
            session.setResumeLimit(0, 0);
            onToldOfLoss(resume.program());
        }
    }

    /** A firm's program has shown by its numbers that it holds nothing lost. A trader's has only been sent a refusal. */
    private void onToldOfLoss(int program) {
        if (opened.speaksFix()) {
            state.fixOrigins.setToldOfLoss(session.id(), state.fixOrigins.firstLostReport(session.id()) != 0);
        } else {
            state.fixOrigins.setFirstLostReport(session.id(), 0);
            state.recoveryNotices.onTold(session.id(), program);
        }
    }

    /** The notice of a loss, and the question whether it has arrived, must have numbers before those of any new report. */
    private void leaveRoomForNotice() {
        reports.numberReserved(session, 0);
        reports.numberReserved(session, 0);
    }

    /** Nothing here shows whether the timeline before went further than this one knows, so each engine must say where it is. */
    public void onTimelineStarted() {
        boolean followsALoss = state.timelines.followsALoss(state.timelines.current());
        for (int id = 1; id <= state.sessions.highestRow(); id++) {
            boolean owesNotice = followsALoss && oweNoticeOfLoss(id);
            limitResuming(id);
            if (owesNotice && opened.speaksFix()) {
                leaveRoomForNotice();
            }
        }
    }

    /** A session of that ID may have been opened before, in records that are lost. */
    void onSessionOpened(int id) {
        if (state.timelines.hasPredecessor()) {
            limitResuming(id);
        }
    }

    /** 0 unless it is a Clearing session. */
    int firmOf(int sessionId) {
        return findClearing(sessionId) ? session.firm() : 0;
    }

    private void limitResuming(int id) {
        if (find(id) && session.resumeLimit() == 0) {
            session.setResumeLimit(nextNumber(), firm.moveTo(session.firm()).lastReportNumber());
        }
    }

    private void startSpeakingFix(ClearingLogonDecoder logon) {
        opened.startSpeakingFix();
        if (logon.msgSeqNum() > 1) {
            // The engine may have counted the Logout that refused its first Logon.
            reports.numberReserved(session.moveTo(logon.sessionId()), 0);
        }
        if (state.logins.firstInDoubt(logon.sessionId()) != StreamHistory.NO_DOUBT) {
            oweNoticeOfLoss(logon.sessionId()); // Its first Logon may be among what was lost.
        }
        onSessionOpened(logon.sessionId());
    }

    /**
     * Returns false if the session gets none. It drops the limit of a mere restart, which the engine may have passed in what was lost.
     * That would have it void reports that stand.
     */
    private boolean oweNoticeOfLoss(int id) {
        if (state.version.active() < 5 || !find(id)) {
            return false;
        }
        long firstLost = firm.moveTo(session.firm()).lastReportNumber() + 1;
        state.fixOrigins.setToldOfLoss(id, false);
        if (!opened.speaksFix()) {
            state.recoveryNotices.onLoss(id, firstLost);
        }
        if (state.fixOrigins.firstLostReport(id) == 0) {
            state.fixOrigins.setFirstLostReport(id, firstLost);
            if (session.reportsKept() != NO_TIMELINE) {
                session.setResumeLimit(0, 0);
            }
        }
        return true;
    }

    private boolean findClearing(int id) {
        return state.sessions.isClearing(id) && find(id);
    }

    /** A Trader session that speaks FIX is a firm of its own. */
    private boolean find(int id) {
        boolean hasEngine = opened.find(id) && (opened.kind() == SessionKind.Clearing || opened.speaksFix());
        if (hasEngine) {
            session.moveTo(id);
        }
        return hasEngine;
    }

    private long nextNumber() {
        return state.logins.lastClearingNumber(state.logins.check(session.id())) + 1;
    }

    /** Returns how many sessions the firm has. */
    private int moveToLastOfFirm(int anyOfItsSessions) {
        int count = 1;
        for (firm.moveTo(firm.moveTo(anyOfItsSessions).firm()); firm.nextOfFirm() != 0; count++) {
            firm.moveTo(firm.nextOfFirm());
        }
        return count;
    }

    /** Printable ASCII, and then only zeros. */
    private static boolean isValid(byte[] name) {
        int at = 0;
        while (at < name.length && name[at] >= ' ' && name[at] <= '~') {
            at++;
        }
        while (at < name.length && name[at] == 0) {
            at++;
        }
        return at == name.length;
    }
}
