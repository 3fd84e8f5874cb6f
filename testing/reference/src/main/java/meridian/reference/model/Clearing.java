package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LogonBar;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetSenderCompIdDecoder;
import meridian.protocol.sbe.TimelineCause;

/** Clearing firms and their sessions (section 9). */
final class Clearing {
    private final Venue venue;
    private final Outputs outputs;

    Clearing(Venue venue, Outputs outputs) {
        this.venue = venue;
        this.outputs = outputs;
    }

    void openSession(OpenClearingSessionDecoder request) {
        int id = request.sessionId();
        String compId = compId(request::senderCompId);
        require(between(id, 1, Numbers.MAX_LARGE_ID) && compId != null, RejectReason.InvalidField);
        require(!venue.sessions.containsKey(id), RejectReason.AlreadyExists);
        Session session = new Session(id, SessionKind.Clearing, null, false, 0, 1, 0);
        if (request.firmId() != 0) {
            session.firm = session(request.firmId()).firm;
            require(session.firm.laterSessions.size() < 7, RejectReason.TooManySessions);
        }
        venue.memory.takeId(counts -> counts.highestSessionId = Math.max(counts.highestSessionId, id));
        session.setCredential(request::credential);
        session.senderCompId = compId;
        venue.sessions.put(id, session);
        if (session.firm != session) {
            session.firm.laterSessions.add(session);
        }
        if (venue.isLaterTimeline) {
            session.limitResuming();
        }
    }

    void setSenderCompId(SetSenderCompIdDecoder request) {
        Session session = session(request.sessionId());
        String compId = compId(request::senderCompId);
        require(compId != null, RejectReason.InvalidField);
        session.senderCompId = compId;
    }

    void logOn(ClearingLogonDecoder logon) {
        if (venue.session(logon.sessionId()).kind == SessionKind.Trader) {
            logOnTrader(venue.session(logon.sessionId()), logon);
            return;
        }
        Session session = session(logon.sessionId());
        if (refuseIfBarred(session, logon)) {
            return;
        }
        String compId = compId(logon::senderCompId);
        if (compId == null || !(session.senderCompId.isEmpty() || session.senderCompId.equals(compId))) {
            outputs.clearingLogonAnswered(session, logon.token(), Flag.No, noticeFor(session, logon), false);
            return;
        }
        if (logon.fixesCompId() == Flag.Yes) {
            session.senderCompId = compId;
        }

        boolean numbersFell = haveNumbersFallen(session, logon);
        session.received = logon.msgSeqNum() < 1 ? 0 : Math.min(session.received, logon.msgSeqNum() - 1);
        beginReceipts(session);
        accept(session, logon, numbersFell);
    }

    void reserveNumber(ReserveClearingNumberDecoder reservation) {
        Session session = withReports(reservation.sessionId());
        if (reservation.logon() == session.logon) {
            session.received = reservation.received() > (session.speaksFix ? session.received : 0)
                    ? reservation.received()
                    : session.received;
            session.owesBefore = reservation.received() >= session.owesBefore ? 0 : session.owesBefore;
            takeReceipt(session, reservation.confirmed());
        } else if (reservation.token() >= 0) {
            return;
        }
        if (reservation.token() == 0 && reservation.confirmed() > 0) {
            return;
        }
        int count = reservation.token() < 0 ? 1 + reservation.furtherRepeats() : 1;
        IntStream.range(0, count)
                .forEach(index -> outputs.clearingNumberReserved(session, reservation.token() - index));
        if (reservation.token() < 0 && venue.version >= 6) {
            session.lastRepeat = session.clearingMessages;
        }
    }

    private void beginReceipts(Session session) {
        if (venue.version >= 6 && session.logon == 0) {
            session.firstUnconfirmed = 1;
        }
    }

    private void takeReceipt(Session session, long confirmed) {
        if (venue.version >= 6 && session.resumeLimit == 0 && session.firstLostReport == 0) {
            if (between(confirmed, Math.max(1, session.firstUnconfirmed), session.clearingMessages)) {
                venue.count(Case.FIX_RECEIPT_TAKEN);
                session.firstUnconfirmed = confirmed + 1;
            }
            if (!hasReportFrom(session, session.firstUnconfirmed)) {
                session.firstUnconfirmed = session.clearingMessages + 1;
            }
        }
    }

    private static boolean hasReportFrom(Session session, long number) {
        return session.clearingMessages - session.sinceLastReport >= number || session.lastRepeat >= number;
    }

    private static boolean haveNumbersFallen(Session session, ClearingLogonDecoder logon) {
        return session.logon > 0 && (logon.msgSeqNum() <= 1 || logon.msgSeqNum() <= session.received);
    }

    private void resetNumbers(Session session, boolean isTested) {
        long first = session.firstUnconfirmed == 0 ? session.origin + 2 : session.firstUnconfirmed;
        if (venue.version >= 6 && hasReportFrom(session, first)) {
            venue.count(Case.FIX_RESET_BEFORE_UNCONFIRMED_REPORTS);
            session.firstUnconfirmed = first;
            session.resetAt = session.clearingMessages + 1;
            boolean makesRoom = isTested && venue.finalVersion >= 7;
            session.origin = Math.max(first - 2 - (isTested ? 1 : 0), makesRoom ? -1 : 0);
            if (isTested && first < 3 && !makesRoom) {
                outputs.clearingNumberReserved(session, -2);
                session.lastRepeat = session.clearingMessages;
            }
        } else {
            session.resetAt = 0;
            session.origin = session.clearingMessages;
            if (isTested) {
                outputs.clearingNumberReserved(session, 0);
            }
        }
    }

    void resume(ClearingResumeDecoder resume) {
        Session session = withReports(resume.sessionId());
        if (resume.engineTime() > 0) {
            long lag = Math.min(
                    venue.nowNanos / 1_000_000 - resume.engineTime(),
                    session.logonLag + Math.max(resume.clockLoss(), 0));
            if (resume.expected() == session.logon) {
                session.setBack = within32Bits(session.setBack - (session.logonLag - lag));
                session.logonLag = lag;
            }
            return;
        }
        if (resume.toldOfLoss() == Flag.Yes) {
            tell(session);
            return;
        }
        if (resume.logon() != session.logon) {
            return;
        }
        if (resume.heardOfLoss() == Flag.Yes) {
            session.firstLostReport = 0;
        } else if (resume.expected() <= session.resumeLimit) {
            tell(session);
            session.resumeLimit = 0;
            session.reportsKept = 0;
        } else if (session.resumeLimit == 0 && resume.expected() > session.logon) {
            session.resumeLimit = session.logon;
            session.reportsKept = -1;
        }
        outputs.clearingNumberReserved(session, resume.token());
    }

    void onTimelineStarted(TimelineCause cause) {
        venue.isLaterTimeline = venue.sequence > 1;
        List<Session> traders = new ArrayList<>();
        if (cause == TimelineCause.RecordsGivenUp
                || cause == TimelineCause.Restored
                || cause == TimelineCause.Promoted) {
            for (Session session : venue.sessions.values()) {
                session.outlivedALoss = true;
                markLostReports(session);
                if (session.speaksFix && venue.version >= 5) {
                    traders.add(session);
                }
            }
        }
        venue.sessions.values().forEach(Session::limitResuming);
        traders.sort(Comparator.comparingInt(session -> session.id));
        traders.forEach(this::reserveTwoNumbers);
    }

    private static void tell(Session session) {
        if (session.speaksFix) {
            session.toldOfLoss = true;
        } else {
            session.firstLostReport = 0;
        }
    }

    private void reserveTwoNumbers(Session session) {
        outputs.clearingNumberReserved(session, 0);
        outputs.clearingNumberReserved(session, 0);
    }

    private void markLostReports(Session session) {
        session.toldOfLoss = false;
        if (venue.version >= 5
                && (session.speaksFix || session.kind == SessionKind.Clearing)
                && session.outlivedALoss
                && session.firstLostReport == 0) {
            session.firstLostReport = session.firm.reports + 1;
            if (session.reportsKept != -1) {
                session.resumeLimit = 0;
                session.reportsKept = 0;
            }
        }
    }

    /** Section 17. */
    private void logOnTrader(Session session, ClearingLogonDecoder logon) {
        venue.requireFinal(4);
        if (!session.speaksFix) {
            session.speaksFix = true;
            markLostReports(session);
            if (logon.msgSeqNum() > 1) {
                outputs.clearingNumberReserved(session, 0);
            }
            if (venue.isLaterTimeline) {
                session.limitResuming();
            }
        }
        if (refuseIfBarred(session, logon)) {
            return;
        }
        String compId = compId(logon::senderCompId);
        boolean resumes = (session.senderCompId.isEmpty() || session.senderCompId.equals(compId))
                && logon.msgSeqNum() > session.received;
        if (compId == null || !(resumes || logon.resets() == Flag.Yes)) {
            venue.count(Case.FIX_LOGON_REFUSED);
            outputs.clearingLogonAnswered(session, logon.token(), Flag.No, noticeFor(session, logon), false);
            return;
        }
        session.senderCompId = compId;
        beginReceipts(session);
        if (logon.resets() == Flag.Yes) {
            session.received = 0;
            session.resumeLimit = 0;
            session.reportsKept = 0;
            session.setBackBefore = 0;
            resetNumbers(session, logon.tested() == Flag.Yes);
        }
        session.owesBefore = logon.resets() == Flag.Yes || session.owesBefore == 0 ? 0 : 1;
        boolean owes = session.owesBefore != 0;
        venue.countIf(owes, Case.FIX_REPEAT_STILL_OWED);
        accept(session, logon, owes || (logon.resets() != Flag.Yes && haveNumbersFallen(session, logon)));
    }

    private boolean refuseIfBarred(Session session, ClearingLogonDecoder logon) {
        boolean wasChecked = logon.firstUnseen() != 0;
        LogonBar bar;
        if (wasChecked && (session.disabled || logon.passwordMark() != session.passwordMark)) {
            venue.count(Case.LOGON_WITHOUT_ACCESS);
            bar = LogonBar.AccessEnded;
        } else if (wasChecked && session.logon >= logon.firstUnseen()) {
            venue.count(Case.LOGON_SUPERSEDED);
            bar = LogonBar.Superseded;
        } else if (wasChecked && judgeOvertaken(session, logon)) {
            bar = LogonBar.Overtaken;
        } else if (logon.resets() == Flag.Yes && noticeFor(session, logon) == LogonBar.HistoryLost) {
            venue.count(Case.RESET_AFTER_A_LOSS);
            bar = LogonBar.HistoryLost;
        } else {
            return false;
        }
        outputs.clearingLogonAnswered(session, logon.token(), Flag.No, bar, false);
        return true;
    }

    private boolean judgeOvertaken(Session session, ClearingLogonDecoder logon) {
        long sendingTime = logon.sendingTime();
        if (session.speaksFix && logon.resets() == Flag.Yes) {
            return (venue.version >= 6 ? session.logon > 0 : between(sendingTime, 1, session.logonSendingTime))
                    && logon.tested() != Flag.Yes
                    && noticeFor(session, logon) != LogonBar.HistoryLost;
        }
        if (sendingTime <= 0 || sendingTime >= session.logonSendingTime) {
            return false;
        }
        long lag = venue.nowNanos / 1_000_000 - sendingTime;
        boolean isJustAsLate = session.overtakenLag != 0 && Math.abs(lag - session.overtakenLag) <= 500;
        session.overtakenLag = lag == 0 ? 1 : lag;
        return !isJustAsLate;
    }

    private static LogonBar noticeFor(Session session, ClearingLogonDecoder logon) {
        LogonBar notice = session.toldOfLoss ? LogonBar.LossUnconfirmed : LogonBar.HistoryLost;
        return logon.firstUnseen() != 0 && session.speaksFix && session.firstLostReport != 0 ? notice : LogonBar.None;
    }

    private void accept(Session session, ClearingLogonDecoder logon, boolean numbersFell) {
        boolean isUnconfirmed = noticeFor(session, logon) == LogonBar.LossUnconfirmed;
        if (session.resumeLimit != 0 || (isUnconfirmed && logon.resets() != Flag.Yes)) {
            outputs.clearingNumberReserved(session, 0);
        }
        noteStep(session, logon, venue.nowNanos / 1_000_000 - logon.sendingTime());
        outputs.clearingLogonAnswered(session, logon.token(), Flag.Yes, noticeFor(session, logon), numbersFell);
        session.logon = session.clearingMessages;
        session.logonSendingTime = logon.sendingTime();
        session.overtakenLag = 0;
        if (isUnconfirmed && logon.resets() == Flag.Yes) {
            reserveTwoNumbers(session);
        }
    }

    private static void noteStep(Session session, ClearingLogonDecoder logon, long lag) {
        long step = lag - session.logonLag;
        if (logon.sendingTime() <= 0 || session.logonSendingTime <= 0) {
            session.setBackBefore = 0;
            session.setBack = 0;
        } else if (session.setBackBefore - 1 <= session.received) {
            session.setBackBefore = Math.max(logon.msgSeqNum(), 1);
            session.setBack = step;
        } else if (step > 250) {
            session.setBackBefore = Math.max(logon.msgSeqNum(), session.setBackBefore);
            session.setBack = Math.max(session.setBack, 0) + step;
        } else {
            session.setBack += step;
        }
        session.setBackBefore = Math.min(session.setBackBefore, Integer.MAX_VALUE);
        session.setBack = within32Bits(session.setBack);
        session.logonLag = lag;
    }

    private static long within32Bits(long value) {
        return Math.min(Math.max(value, Integer.MIN_VALUE), Integer.MAX_VALUE);
    }

    private Session withReports(int id) {
        return venue.session(id).speaksFix ? venue.session(id) : session(id);
    }

    private Session session(int id) {
        require(venue.isClearingSession(id), RejectReason.UnknownSession);
        return venue.sessions.get(id);
    }

    /** Null if it is not valid. */
    private static String compId(IntUnaryOperator byteAt) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < 64; index++) {
            text.append((char) (byteAt.applyAsInt(index) & 0xFF));
        }
        return text.toString().matches("[ -~]*\0*") ? text.toString().replace("\0", "") : null;
    }
}
