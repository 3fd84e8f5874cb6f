package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Instrument;
import meridian.core.state.Orders;
import meridian.core.state.Sessions;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.DoneEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LiquidatedEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.LoggedOutEncoder;
import meridian.protocol.sbe.MassCancelledEncoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.OrderCancelledEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedEncoder;

/** What sessions are told. A client order ID other than 0 makes a response the outcome of that request. */
public final class Responses {
    /** The client order ID on a response that is no request's outcome. */
    public static final long UNSOLICITED = 0;

    private final Venue venue;
    private final Sessions sessions;
    private final Orders orders;
    private final Outlet<LoggedInEncoder> loggedIn;
    private final Outlet<LoggedOutEncoder> loggedOut;
    private final Outlet<RejectedEncoder> rejected;
    private final Outlet<OrderAcceptedEncoder> accepted;
    private final Outlet<OrderFilledEncoder> filled;
    private final Outlet<OrderCancelledEncoder> cancelled;
    private final Outlet<OrderReplacedEncoder> replaced;
    private final Outlet<MassCancelledEncoder> massCancelled;
    private final Outlet<DoneEncoder> done;
    private final Outlet<LiquidatedEncoder> liquidated;

    Responses(State state, Outlets outlets) {
        venue = state.venue;
        sessions = state.sessions;
        orders = state.orders;
        loggedIn = outlets.open(new LoggedInEncoder()::wrapAndApplyHeader, LoggedInEncoder.BLOCK_LENGTH);
        loggedOut = outlets.open(new LoggedOutEncoder()::wrapAndApplyHeader, LoggedOutEncoder.BLOCK_LENGTH);
        rejected = outlets.open(new RejectedEncoder()::wrapAndApplyHeader, RejectedEncoder.BLOCK_LENGTH);
        accepted = outlets.open(new OrderAcceptedEncoder()::wrapAndApplyHeader, OrderAcceptedEncoder.BLOCK_LENGTH);
        filled = outlets.open(new OrderFilledEncoder()::wrapAndApplyHeader, OrderFilledEncoder.BLOCK_LENGTH);
        cancelled = outlets.open(new OrderCancelledEncoder()::wrapAndApplyHeader, OrderCancelledEncoder.BLOCK_LENGTH);
        replaced = outlets.open(new OrderReplacedEncoder()::wrapAndApplyHeader, OrderReplacedEncoder.BLOCK_LENGTH);
        massCancelled = outlets.open(new MassCancelledEncoder()::wrapAndApplyHeader, MassCancelledEncoder.BLOCK_LENGTH);
        done = outlets.open(new DoneEncoder()::wrapAndApplyHeader, DoneEncoder.BLOCK_LENGTH);
        liquidated = outlets.open(new LiquidatedEncoder()::wrapAndApplyHeader, LiquidatedEncoder.BLOCK_LENGTH);
    }

    public void loggedIn(int session, int epoch, long token) {
        loggedIn.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .nextClientOrderId(sessions.nextClientOrderId(session))
                .accountId(sessions.account(session))
                .epoch(epoch)
                .token(token);
        send(loggedIn, session);
    }

    public void loggedOut(int session, int epoch) {
        loggedOut.encoder.sequence(venue.sequence()).time(venue.nowNanos()).epoch(epoch);
        send(loggedOut, session);
    }

    public void rejected(int session, long clientOrderId, RejectReason reason, long detail) {
        rejected.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .reason(reason)
                .detail(detail);
        send(rejected, session);
    }

    public void accepted(int order) {
        accepted.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(orders.orderRef(order))
                .instrumentId((short) orders.instrument(order))
                .side(orders.side(order))
                .price(orders.price(order))
                .quantity(orders.open(order));
        send(accepted, orders.session(order));
    }

    public void filled(int session, int order, Execution execution, Liquidity liquidity, long fee) {
        filled.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .orderRef(orders.orderRef(order))
                .executionId(execution.id())
                .instrumentId((short) orders.instrument(order))
                .side(orders.side(order))
                .liquidity(liquidity)
                .price(execution.price())
                .quantity(execution.quantity())
                .openQuantity(orders.open(order))
                .fee(fee);
        send(filled, session);
    }

    public void cancelled(int order, long clientOrderId, CancelReason reason) {
        cancelled
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .orderRef(orders.orderRef(order))
                .quantity(orders.open(order))
                .reason(reason);
        send(cancelled, orders.session(order));
    }

    public void replaced(int order, long clientOrderId, boolean keptPlace) {
        replaced.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .orderRef(orders.orderRef(order))
                .price(orders.price(order))
                .quantity(orders.filled(order) + orders.open(order))
                .openQuantity(orders.open(order))
                .keptPlace(keptPlace ? Flag.Yes : Flag.No);
        send(replaced, orders.session(order));
    }

    public void massCancelled(int session, long clientOrderId, int count) {
        massCancelled
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .count(count);
        send(massCancelled, session);
    }

    public void done(int session, long clientOrderId) {
        done.encoder.sequence(venue.sequence()).time(venue.nowNanos()).clientOrderId(clientOrderId);
        send(done, session);
    }

    public void liquidated(int session, Instrument perpetual, long quantity, long penalty, long insurancePaid) {
        liquidated
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) perpetual.id())
                .quantity(quantity)
                .penalty(penalty)
                .insurancePaid(insurancePaid);
        send(liquidated, session);
    }

    private void send(Outlet<?> outlet, int session) {
        outlet.send(session, sessions.nextResponseNumber(session));
    }
}
