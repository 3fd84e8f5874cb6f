package meridian.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.delivery.LoginVerdict;
import meridian.delivery.orders.Standing;
import meridian.delivery.orders.Waste;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.LoggedInDecoder;
import org.agrona.DirectBuffer;

/** Every session's unpaid {@link Waste}, from the responses that all replicas see alike. A new connection starts from it. */
final class WasteLedger {
    private static final long UNIT_NANOS = MILLISECONDS.toNanos(50) / Waste.UNITS_PER_PERIOD;

    /** Whoever has taken a session back from a thief must not pay for hours of the thief's logins. */
    private static final long LONGEST_DEBT_NANOS = MILLISECONDS.toNanos(1_500);

    private static final long LARGEST_NANOS = LONGEST_DEBT_NANOS + Waste.UNITS_PER_PERIOD * UNIT_NANOS;

    private final Debts wasted = new Debts(LARGEST_NANOS);
    /** Only a desk can tell which of these a stall has caused. They count against a session that logs in often, to escape its desk's count. */
    private final Debts overRateLimit = new Debts(LONGEST_DEBT_NANOS);

    private final Debts logins = new Debts((Waste.QUICK_LOGINS + 1) * Waste.PROBATION_NANOS);

    /** A login is charged for what its connection may waste before it is first held back. */
    void onResponse(int sessionId, int templateId, DirectBuffer response, int offset) {
        if (templateId == LoggedInDecoder.TEMPLATE_ID) {
            long venueNanos = Envelope.timeNanos(response, offset);
            wasted.charge(sessionId, Waste.UNITS_PER_PERIOD * UNIT_NANOS, venueNanos);
            logins.charge(sessionId, Waste.PROBATION_NANOS, venueNanos);
        } else if (Waste.isRefusal(templateId, response, offset)) {
            wasted.charge(sessionId, UNIT_NANOS, Envelope.timeNanos(response, offset));
        } else if (Waste.isOverRateLimit(templateId, response, offset)) {
            overRateLimit.charge(sessionId, UNIT_NANOS, Envelope.timeNanos(response, offset));
        }
    }

    Standing standing(
            int sessionId,
            LoginVerdict verdict,
            int ordersLost,
            boolean hasFirstResponse,
            long lastOrderNanos,
            long venueNanos) {
        if (!verdict.admits()) {
            return new Standing(verdict, 0, 0, 0, false, 0);
        }
        long recentLogins =
                (logins.owedNanos(sessionId, venueNanos) + Waste.PROBATION_NANOS - 1) / Waste.PROBATION_NANOS;
        long owedNanos = wasted.owedNanos(sessionId, venueNanos)
                + (recentLogins > Waste.QUICK_LOGINS ? overRateLimit.owedNanos(sessionId, venueNanos) : 0);
        return new Standing(
                verdict,
                (int) (Math.min(LARGEST_NANOS, owedNanos) / UNIT_NANOS),
                (int) recentLogins,
                ordersLost,
                hasFirstResponse,
                lastOrderNanos);
    }
}
