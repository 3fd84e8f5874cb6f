package meridian.client.query;

import java.util.Set;
import meridian.client.keys.ApiKey;
import meridian.protocol.StaffRole;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SessionReportDecoder;

/** A session as it was opened or last amended. Its {@code keyNonce} is 0 unless it is an API key. */
public record SessionTerms(
        int sessionId,
        SessionKind kind,
        int accountId,
        boolean disabled,
        boolean readOnly,
        long keyNonce,
        boolean cancelOnDisconnect,
        int ordersPerSecond,
        int burst,
        int firmBps,
        Set<StaffRole> roles) {
    static SessionTerms of(SessionReportDecoder report) {
        return new SessionTerms(
                report.sessionId(),
                report.kind(),
                report.accountId(),
                report.disabled() == Flag.Yes,
                report.readOnly() == Flag.Yes,
                report.keyNonce(),
                report.cancelOnDisconnect() == Flag.Yes,
                report.ordersPerSecond(),
                report.burst(),
                report.firmBps(),
                StaffRole.setOf(report.roles()));
    }

    public ApiKey key() {
        return new ApiKey(sessionId, keyNonce);
    }
}
