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

    private int room = FURTHER_REQUESTS;

    /** @param behindNanos for how long the session's oldest request has been waiting */
    void onRequest(boolean isOrder, long behindNanos) {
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
