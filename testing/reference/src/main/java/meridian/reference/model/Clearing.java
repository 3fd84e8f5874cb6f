package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.function.IntUnaryOperator;
import meridian.protocol.sbe.ClearingLogonDecoder;
import meridian.protocol.sbe.ClearingResumeDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReserveClearingNumberDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetSenderCompIdDecoder;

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
        venue.memory.take(counts -> counts.highestSessionId = Math.max(counts.highestSessionId, id));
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
        Session session = session(logon.sessionId());
        String compId = compId(logon::senderCompId);
        if (compId == null || !(session.senderCompId.isEmpty() || session.senderCompId.equals(compId))) {
            outputs.clearingLogonAnswered(session, logon.token(), Flag.No);
            return;
        }
        if (logon.fixesCompId() == Flag.Yes) {
            session.senderCompId = compId;
        }
        if (session.resumeLimit != 0) {
            outputs.clearingNumberReserved(session, 0);
        }
        session.received = logon.msgSeqNum() < 1 ? 0 : Math.min(session.received, logon.msgSeqNum() - 1);
        outputs.clearingLogonAnswered(session, logon.token(), Flag.Yes);
        session.logon = session.clearingMessages;
    }

    void reserveNumber(ReserveClearingNumberDecoder reservation) {
        Session session = session(reservation.sessionId());
        if (reservation.logon() == session.logon) {
            session.received = reservation.received() > 0 ? reservation.received() : session.received;
        } else if (reservation.token() >= 0) {
            return;
        }
        outputs.clearingNumberReserved(session, reservation.token());
    }

    void resume(ClearingResumeDecoder resume) {
        Session session = session(resume.sessionId());
        if (resume.logon() != session.logon) {
            return;
        }
        if (resume.expected() <= session.resumeLimit) {
            session.resumeLimit = 0;
            session.reportsKept = 0;
        } else if (session.resumeLimit == 0 && resume.expected() > session.logon) {
            session.resumeLimit = session.logon;
            session.reportsKept = -1;
        }
        outputs.clearingNumberReserved(session, resume.token());
    }

    void onTimelineStarted() {
        venue.isLaterTimeline = venue.sequence > 1;
        venue.sessions.values().forEach(Session::limitResuming);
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
