package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Expiries;
import meridian.core.state.Order;
import meridian.core.state.Protections;
import meridian.core.state.State;
import meridian.core.state.Timers;
import meridian.core.state.Version;
import meridian.protocol.sbe.CancelReason;

/** Tells the open orders that must never execute. Any number can become so at once, and they are then cancelled at a bounded pace. */
final class VoidOrders {
    private final Version version;
    private final Expiries expiries;
    private final Timers timers;
    private final Protections protections;

    VoidOrders(State state) {
        this.version = state.version;
        this.expiries = state.expiries;
        this.timers = state.timers;
        this.protections = state.protections;
    }

    /** Why a resting order is void, or null if it is not. */
    CancelReason why(BookSide side, Order order) {
        CancelReason ended = whyEnded(order);
        return ended == null && Risk.hasLapsed(side, order) ? CancelReason.MarkMoved : ended;
    }

    /** The same for any open order, but for a lapse, which a replace or the mark can undo. */
    CancelReason whyEnded(Order order) {
        CancelReason reason;
        if (expiries.hasExpired(order)) {
            reason = expiries.isInDoubt(order) ? CancelReason.VenueRestarted : CancelReason.Expired;
        } else if (timers.hasRunOut(order.session())) {
            reason = CancelReason.TimerExpired;
        } else if (order.isQuote() && (protections.hasTripped(order.account()) || version.isRollingBack())) {
            reason = CancelReason.Protection;
        } else {
            return null;
        }
        return version.isRollingBack() ? CancelReason.RulesChanged : reason;
    }
}
