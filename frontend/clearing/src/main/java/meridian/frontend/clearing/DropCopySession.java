package meridian.frontend.clearing;

import java.util.concurrent.TimeUnit;
import meridian.frontend.common.Cursor;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * A clearing firm's session, in which it only listens. Every message takes its number from the stream, so no warning can overtake late
 * reports. A firm that does not measure its own lag is therefore told of it by the end of its session (journal/790).
 */
final class DropCopySession extends SequencedSession {
    private static final int MAX_WAITING_MESSAGES = 16;
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_750);

    /** A thread that has only been paused has caught up by then. */
    private static final long LATE_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private boolean measuresItsLag;
    private boolean isMeasuring;
    private long sentThroughVenueNanos;
    private boolean isLate;
    private long lateSinceNanos;

    DropCopySession(FixConnection connection, Clearing clearing, Engine engine, Logon logon, InboundNumbers inbound) {
        super(connection, clearing, engine, logon, inbound, inbound::received);
    }

    @Override
    public int serve(long nowNanos) {
        if (isLoggedOn() && !measuresItsLag && staysLate(nowNanos)) {
            connection.refuse("your reports are 2 s behind the venue here: log on again, or use another front end");
            return 1;
        }
        return super.serve(nowNanos);
    }

    private boolean staysLate(long nowNanos) {
        long oldest = reports.oldestWithheldNanos();
        if (oldest != Cursor.UNKNOWN_AGE) {
            sentThroughVenueNanos = Math.min(oldest, clearing.replicas().venueNanos());
        }
        lateSinceNanos = isLate ? lateSinceNanos : nowNanos;
        isLate = Math.min(clearing.leastLagNanos(sentThroughVenueNanos), clearing.sequencingNanos(nowNanos))
                > LATE_NANOS;
        return isLate && nowNanos - lateSinceNanos >= LATE_FOR_NANOS;
    }

    @Override
    public void beforeMessage(FixMessage message) {
        isMeasuring = message.type() == Fix.TEST_REQUEST
                && message.has(Tag.TEST_REQ_ID)
                && message.text(Tag.TEST_REQ_ID).startsWith(Fix.AS_OF);
        measuresItsLag |= isMeasuring;
    }

    @Override
    public void afterMessage() {
        super.afterMessage();
        isMeasuring = false;
    }

    @Override
    public void send(SessionMessage message) {
        if (isMeasuring && reports.waitingMessages() >= MAX_WAITING_MESSAGES / 2) {
            return; // The answer to a later one will say more.
        }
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
