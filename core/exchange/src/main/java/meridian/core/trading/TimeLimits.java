package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Timers;
import meridian.core.wire.Breach;
import meridian.protocol.sbe.RejectReason;

/** Takes on the times after which orders are void: a session's timer, and an order's own expiry. */
public final class TimeLimits {
    private static final int SHORTEST_TIMER_MILLIS = 500;
    private static final int LONGEST_TIMER_MILLIS = 600_000;
    private static final long LONGEST_LIFE_NANOS = 90 * 86_400 * 1_000_000_000L;

    private final State state;
    private final Timers timers;
    private final Breach breach;

    TimeLimits(State state, Breach breach) {
        this.state = state;
        this.timers = state.timers;
        this.breach = breach;
    }

    public RejectReason onCancelAfter(Session session, int millis) {
        if (state.version.isRollingBack()) {
            return RejectReason.FeatureNotActive;
        }
        if (millis == 0) {
            timers.turnOff(session.id());
            return null;
        }
        if (millis < SHORTEST_TIMER_MILLIS || millis > LONGEST_TIMER_MILLIS) {
            return RejectReason.InvalidField;
        }
        if (!state.safeguardRows.timers.fits(session.id())) {
            return RejectReason.VenueFull;
        }
        state.safeguardRows.timers.raiseTo(session.id());
        timers.set(session.id(), state.venue.nowNanos() + millis * Arithmetic.MILLION);
        return null;
    }

    /** For the sender of a request. Returns whether its timer has run out and left orders to cancel, and ends one that has left none. */
    public boolean settleTimer(Session session) {
        if (!timers.hasRunOut(session.id())) {
            return false;
        }
        if (session.openOrders() == 0) {
            timers.turnOff(session.id());
        }
        return session.openOrders() > 0;
    }

    /** @param lasts whether the order waits or may rest */
    RejectReason checkExpiry(long expiresAtNanos, boolean lasts) {
        if (state.version.isRollingBack()) {
            return RejectReason.FeatureNotActive;
        }
        if (!lasts) {
            return RejectReason.InvalidField;
        }
        long nowNanos = state.venue.nowNanos();
        long latestNanos = nowNanos + LONGEST_LIFE_NANOS;
        if (expiresAtNanos <= nowNanos || expiresAtNanos > latestNanos) {
            return breach.of(
                    RejectReason.InvalidExpiry, expiresAtNanos <= nowNanos ? nowNanos : latestNanos, expiresAtNanos);
        }
        return state.safeguardRows.expiries.fits(state.expiries.count() + 1) ? null : RejectReason.VenueFull;
    }

    void setExpiry(Order order, long expiresAtNanos) {
        state.expiries.add(order, expiresAtNanos);
        state.safeguardRows.expiries.raiseTo(state.expiries.count());
    }
}
