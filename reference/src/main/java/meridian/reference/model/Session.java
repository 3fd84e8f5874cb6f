package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.agrona.collections.Long2ObjectHashMap;

final class Session {
    final int id;
    final SessionKind kind;
    /** Null unless the session is a trader's. */
    final Account account;

    final boolean cancelOnDisconnect;
    final Long2ObjectHashMap<Order> ordersByRef = new Long2ObjectHashMap<>();
    int epoch;
    boolean loggedIn;
    long requests;
    long responses;
    long reports;

    private final long ordersPerSecond;
    private final long burst;
    private long dueNanos;

    Session(int id, SessionKind kind, Account account, boolean cancelOnDisconnect, long ordersPerSecond, long burst) {
        this.id = id;
        this.kind = kind;
        this.account = account;
        this.cancelOnDisconnect = cancelOnDisconnect;
        this.ordersPerSecond = ordersPerSecond;
        this.burst = burst;
    }

    void admit(long deadlineNanos, long nowNanos) {
        require(deadlineNanos == 0 || nowNanos <= deadlineNanos, RejectReason.DeadlinePassed);
        if (ordersPerSecond != 0) {
            long interval = Numbers.SECOND / ordersPerSecond;
            long due = Math.max(dueNanos, nowNanos) + interval;
            require(due - nowNanos <= burst * interval, RejectReason.RateLimit);
            dueNanos = due;
        }
        require(!account.blocked, RejectReason.AccountBlocked);
    }
}
