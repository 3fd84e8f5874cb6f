package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.soup.OrderEntry;

/** Whether a session has sent beyond its window since it last caught up. Nothing bounds such a backlog, so it must wait for the others. */
final class Overdraft {
    /** A client's window, and something for an order that was held up on its way. */
    private static final long FOR_ORDERS_NANOS = OrderEntry.WINDOW_NANOS + MILLISECONDS.toNanos(250);

    /** Cancels have room of their own: any number until the session is late in any case. */
    private static final long FOR_CANCELS_NANOS = MILLISECONDS.toNanos(2_000);

    /** So few delay nobody. */
    private static final int FURTHER_REQUESTS = 8;

    private static final long CAUGHT_UP_NANOS = MILLISECONDS.toNanos(100);

    private static final long NONE = Long.MAX_VALUE;

    private int room = FURTHER_REQUESTS;
    private long firstPassedDeadline = NONE;
    private long resentSpanNanos;

    void onEmptyBacklog() {
        firstPassedDeadline = NONE;
        resentSpanNanos = 0;
    }

    /** A backlog that is resent after a move comes all at once, and only its deadlines show for how long it was gathering. */
    void onExpiredOrder(long deadline) {
        firstPassedDeadline = Math.min(firstPassedDeadline, deadline);
        resentSpanNanos = deadline - firstPassedDeadline;
    }

    /** @param waitedNanos for how long the session's oldest request has been waiting here */
    void onRequest(boolean isOrder, long waitedNanos) {
        long behindNanos = Math.max(waitedNanos, resentSpanNanos);
        if (behindNanos < CAUGHT_UP_NANOS) {
            room = FURTHER_REQUESTS;
        } else if (behindNanos > (isOrder ? FOR_ORDERS_NANOS : FOR_CANCELS_NANOS)) {
            room = Math.max(-1, room - 1);
        }
    }

    boolean isBeyondWindow() {
        return room < 0;
    }
}
