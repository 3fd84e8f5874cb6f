package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import meridian.protocol.soup.OrderEntry;

/** Where one session stands in the two lines of {@link Admission}. */
final class Place {
    private static final int ORDERS_PER_TURN = 8;
    private static final double CANCEL_IN_ORDERS = 1 / 8.0;

    /** One that stops flooding is soon level with the others. */
    private static final int LONGEST_LEAD_IN_ORDERS = 16;

    private static final int REQUESTS_PER_TURN_BY_AGE = 64;
    /** Such a turn ends before a session's younger requests can keep other sessions' older ones waiting. */
    private static final long SPAN_OF_TURN_BY_AGE_NANOS = MILLISECONDS.toNanos(100);

    /** A client's window, and something for an order that was held up on its way. */
    private static final long LONGEST_SPAN_NANOS = OrderEntry.WINDOW_NANOS + MILLISECONDS.toNanos(250);
    /** Cancels, and a small backlog, may go on until the session is late in any case. */
    private static final long LATE_NANOS = MILLISECONDS.toNanos(2_000);

    /** The most that the library has on the wire. */
    private static final int LARGEST_BY_AGE = 32_768;

    private static final int TOLERATED_BEYOND_WINDOW = 8;

    private final Admission admission;
    private final RequestFlow session;

    private boolean awaitsFairTurn;
    private boolean awaitsTurnByAge;
    /** What it has had, on the scale of {@link Admission#fairShare}. */
    private double share;

    private double shareOnJoining;
    private long owedSinceNanos;
    /** The requests that it has sent beyond its window since it last caught up. Nothing bounds such a backlog, so its age earns it nothing. */
    private int beyondWindow;

    Place(Admission admission, RequestFlow session) {
        this.admission = admission;
        this.session = session;
    }

    double shareOnJoining() {
        return shareOnJoining;
    }

    /** For the request that was its oldest when it joined the line by age. */
    long owedSinceNanos() {
        return owedSinceNanos;
    }

    /** @param spanNanos how long after the session's oldest waiting request this one was sent */
    void onRequest(boolean isOrder, long spanNanos) {
        if (spanNanos > (isOrder && !admission.isSmall(session.unanswered()) ? LONGEST_SPAN_NANOS : LATE_NANOS)) {
            beyondWindow = Math.min(TOLERATED_BEYOND_WINDOW, beyondWindow) + 1;
        } else if (!session.isOverdue()) {
            beyondWindow = 0;
        }
    }

    void join() {
        if (!awaitsTurnByAge && session.isOverdue() && mayGoByAge()) {
            awaitsTurnByAge = true;
            owedSinceNanos = session.owedSinceNanos();
            admission.awaitTurnByAge(this);
        }
        if (!awaitsFairTurn) {
            awaitsFairTurn = true;
            shareOnJoining = Math.max(share, admission.fairShare());
            admission.awaitFairTurn(this);
        }
    }

    /** Returns how many requests it sent. */
    int takeFairTurn() {
        awaitsFairTurn = false;
        int sent = 0;
        for (double orders = 0; orders < ORDERS_PER_TURN && session.maySendOldest(); sent++) {
            orders += sendOldest();
        }
        session.review();
        return sent;
    }

    int takeTurnByAge() {
        awaitsTurnByAge = false;
        int sent = 0;
        while (sent < REQUESTS_PER_TURN_BY_AGE
                && mayGoByAge()
                && session.maySendOldest()
                && session.owedSinceNanos() - owedSinceNanos <= SPAN_OF_TURN_BY_AGE_NANOS) {
            sendOldest();
            sent++;
        }
        session.review();
        return sent;
    }

    /** Shares are weighted by what each session used to send, so a crowd that comes does not displace a market maker. */
    private double sendOldest() {
        double orders = session.oldestIsCancel() ? CANCEL_IN_ORDERS : session.oldestUnits();
        session.sendOldest();
        double fair = admission.fairShare();
        share = Math.min(fair + LONGEST_LEAD_IN_ORDERS, Math.max(share, fair) + orders / (1 + session.usualPerVisit()));
        return orders;
    }

    private boolean mayGoByAge() {
        return beyondWindow <= TOLERATED_BEYOND_WINDOW && session.unanswered() <= LARGEST_BY_AGE;
    }
}
