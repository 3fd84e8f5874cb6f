package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.Envelope;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;

/**
 * When a connection's requests were first sent. Those that come just after its login may have waited through a whole move, and have less
 * of their 2 s left than anybody else's. Only an order's deadline tells, so a cancel is taken to be as old as the order before it.
 */
final class FirstSent {
    private static final long RESENDING_NANOS = MILLISECONDS.toNanos(500);
    private static final long USUAL_MOVE_NANOS = MILLISECONDS.toNanos(1_000);

    /** A client resends only once it has been sent all that it missed, which for a market maker can take longer than the resending. */
    private long caughtUpNanos;

    private long lastNanos;
    private long firstPassedDeadline = Long.MAX_VALUE;
    private long resentSpanNanos;

    FirstSent(long loginNanos) {
        caughtUpNanos = loginNanos;
        lastNanos = loginNanos - USUAL_MOVE_NANOS;
    }

    /** Only before the connection's first request. */
    void onStillCatchingUp(long nowNanos) {
        caughtUpNanos = nowNanos;
    }

    /** A backlog that is resent comes all at once, and only its deadlines show for how long it was gathering. */
    long resentSpanNanos() {
        return resentSpanNanos;
    }

    /** A client chooses its deadlines, but no lie makes an order older than a lifetime. */
    long of(DirectBuffer request, int offset, int length, long readNanos, long venueNanos) {
        if (readNanos - caughtUpNanos >= RESENDING_NANOS) {
            resentSpanNanos = 0;
            return readNanos;
        }
        if (Envelope.isSheddable(request, offset, length)) {
            long deadline = Envelope.deadline(request, offset, length);
            if (deadline < venueNanos) {
                firstPassedDeadline = Math.min(firstPassedDeadline, deadline);
                resentSpanNanos = deadline - firstPassedDeadline;
            }
            long leftNanos = Math.max(deadline, venueNanos) - venueNanos;
            lastNanos = readNanos - Math.max(0, OrderEntry.ORDER_LIFETIME_NANOS - leftNanos);
        }
        return lastNanos;
    }
}
