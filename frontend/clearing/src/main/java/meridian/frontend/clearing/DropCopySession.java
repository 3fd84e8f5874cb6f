package meridian.frontend.clearing;

import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;

/** A clearing firm's session, in which it only listens. */
final class DropCopySession extends SequencedSession {
    private static final int MAX_WAITING_MESSAGES = 16;

    DropCopySession(FixConnection connection, Clearing clearing, Engine engine, Logon logon, InboundNumbers inbound) {
        super(connection, clearing, engine, logon, inbound, inbound::received);
    }

    @Override
    public void send(SessionMessage message) {
        if (reports.waitingMessages() < MAX_WAITING_MESSAGES) {
            reports.enqueue(message);
        } else {
            logOut("too many messages are waiting for an answer");
        }
    }

    @Override
    public String take(FixMessage message) {
        return message.isOfType(Fix.REPORT_REQUEST)
                ? "reports are fetched in a session with TargetCompID " + Fix.RECOVERY
                : "drop copy takes only session messages";
    }
}
