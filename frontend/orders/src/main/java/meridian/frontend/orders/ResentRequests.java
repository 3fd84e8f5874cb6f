package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.Envelope;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/**
 * Picks out the orders and prices that a client made before this timeline, and sends again on its first connection in it. Venue
 * time may have missed part of the outage, so their deadlines and times of observation prove nothing. Our own clients mark them. Of any
 * other, a request is new only if it is dated between the login and now.
 */
final class ResentRequests {
    /** How far a client's estimate of venue time may be ahead of this desk's. */
    private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(100);

    private final long loginVenueNanos;
    private final long loginNanos;
    private long lastMisdatedId;
    private boolean over;

    /** @param loginNanos when the login came in. Its stamp is later, so no backlog can put venue time beyond what follows from the two */
    ResentRequests(long loginVenueNanos, long loginNanos) {
        this.loginVenueNanos = loginVenueNanos;
        this.loginNanos = loginNanos;
    }

    /** @param firstUnansweredId the lowest client order ID that has no outcome yet */
    boolean isOld(DirectBuffer request, int offset, int length, long firstUnansweredId, Intake intake) {
        if (over) {
            return false;
        }
        long deadline = Envelope.deadline(request, offset, length);
        long madeNanos = deadline != 0
                ? deadline - OrderEntry.ORDER_LIFETIME_NANOS
                : Envelope.observedAt(request, offset, length);
        if (deadline == 0 && madeNanos == 0) {
            return false;
        }
        if (deadline == Envelope.EXPIRED || madeNanos == Envelope.EXPIRED) {
            over = true; // This client marks them itself.
            return false;
        }
        long venueNanos = Math.max(loginVenueNanos + intake.clockNanos() - loginNanos, intake.venueNanos());
        if (madeNanos < loginVenueNanos || madeNanos > venueNanos + TOLERANCE_NANOS) {
            lastMisdatedId = Envelope.requestId(request, offset);
        }
        // A feed's backlog spans the outage, so a part of it may fit by chance. That comes right behind the rest.
        over = lastMisdatedId < firstUnansweredId;
        return !over;
    }
}
