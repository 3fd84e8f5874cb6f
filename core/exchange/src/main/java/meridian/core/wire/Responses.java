package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.FillAmounts;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.protocol.sbe.BalanceChangedEncoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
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
import meridian.protocol.sbe.PositionChangedEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.StatementStartEncoder;

/** What sessions are told. A client order ID other than 0 makes a response the outcome of that request. */
public final class Responses {
    /** The client order ID on a response that is no request's outcome. */
    public static final long UNSOLICITED = 0;

    private final Venue venue;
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
    private final Outlet<BalanceChangedEncoder> balanceChanged;
    private final Outlet<PositionChangedEncoder> positionChanged;
    private final Outlet<StatementStartEncoder> statementStart;

    Responses(State state, Outlets outlets) {
        venue = state.venue;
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
        balanceChanged =
                outlets.open(new BalanceChangedEncoder()::wrapAndApplyHeader, BalanceChangedEncoder.BLOCK_LENGTH);
        positionChanged =
                outlets.open(new PositionChangedEncoder()::wrapAndApplyHeader, PositionChangedEncoder.BLOCK_LENGTH);
        statementStart =
                outlets.open(new StatementStartEncoder()::wrapAndApplyHeader, StatementStartEncoder.BLOCK_LENGTH);
    }

    public void loggedIn(Session session, int epoch, long token) {
        loggedIn.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .nextClientOrderId(session.nextClientOrderId())
                .accountId(session.account())
                .epoch(epoch)
                .token(token);
        send(loggedIn, session);
    }

    public void loggedOut(Session session, int epoch) {
        loggedOut.encoder.sequence(venue.sequence()).time(venue.nowNanos()).epoch(epoch);
        send(loggedOut, session);
    }

    public void rejected(Session session, long clientOrderId, RejectReason reason, long detail) {
        rejected.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .reason(reason)
                .detail(detail);
        send(rejected, session);
    }

    public void accepted(Ticket ticket) {
        Order order = ticket.order;
        begin(accepted, ticket.session)
                .int64(OrderAcceptedEncoder.clientOrderIdEncodingOffset(), order.orderRef())
                .int16(OrderAcceptedEncoder.instrumentIdEncodingOffset(), order.instrument())
                .int8(OrderAcceptedEncoder.sideEncodingOffset(), order.side().value())
                .int64(OrderAcceptedEncoder.priceEncodingOffset(), order.price())
                .int64(OrderAcceptedEncoder.quantityEncodingOffset(), order.open());
    }

    public void filled(Session session, Order order, Execution execution, Liquidity liquidity, FillAmounts amounts) {
        begin(filled, session)
                .int64(OrderFilledEncoder.clientOrderIdEncodingOffset(), UNSOLICITED)
                .int64(OrderFilledEncoder.orderRefEncodingOffset(), order.orderRef())
                .int64(OrderFilledEncoder.executionIdEncodingOffset(), execution.id())
                .int16(OrderFilledEncoder.instrumentIdEncodingOffset(), order.instrument())
                .int8(OrderFilledEncoder.sideEncodingOffset(), order.side().value())
                .int8(OrderFilledEncoder.liquidityEncodingOffset(), liquidity.value())
                .int64(OrderFilledEncoder.priceEncodingOffset(), execution.price())
                .int64(OrderFilledEncoder.quantityEncodingOffset(), execution.quantity())
                .int64(OrderFilledEncoder.openQuantityEncodingOffset(), order.open())
                .int64(OrderFilledEncoder.feeEncodingOffset(), amounts.fee)
                .int64(OrderFilledEncoder.proceedsEncodingOffset(), amounts.proceeds)
                .int64(OrderFilledEncoder.fundingEncodingOffset(), amounts.funding)
                .int64(OrderFilledEncoder.balanceEncodingOffset(), amounts.balance);
    }

    public void cancelled(Ticket ticket, long clientOrderId, CancelReason reason) {
        Order order = ticket.order;
        begin(cancelled, ticket.session)
                .int64(OrderCancelledEncoder.clientOrderIdEncodingOffset(), clientOrderId)
                .int64(OrderCancelledEncoder.orderRefEncodingOffset(), order.orderRef())
                .int64(OrderCancelledEncoder.quantityEncodingOffset(), order.open())
                .int8(OrderCancelledEncoder.reasonEncodingOffset(), reason.value());
    }

    public void replaced(Ticket ticket, long clientOrderId, boolean keptPlace) {
        Order order = ticket.order;
        begin(replaced, ticket.session)
                .int64(OrderReplacedEncoder.clientOrderIdEncodingOffset(), clientOrderId)
                .int64(OrderReplacedEncoder.orderRefEncodingOffset(), order.orderRef())
                .int64(OrderReplacedEncoder.priceEncodingOffset(), order.price())
                .int64(OrderReplacedEncoder.quantityEncodingOffset(), order.filled() + order.open())
                .int64(OrderReplacedEncoder.openQuantityEncodingOffset(), order.open())
                .int8(OrderReplacedEncoder.keptPlaceEncodingOffset(), (keptPlace ? Flag.Yes : Flag.No).value());
    }

    public void massCancelled(Session session, long clientOrderId, int count, boolean unfinished) {
        massCancelled
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .clientOrderId(clientOrderId)
                .count(count)
                .unfinished(unfinished ? Flag.Yes : Flag.No);
        send(massCancelled, session);
    }

    public void done(Session session, long clientOrderId) {
        done.encoder.sequence(venue.sequence()).time(venue.nowNanos()).clientOrderId(clientOrderId);
        send(done, session);
    }

    public void liquidated(
            Session session, boolean copy, int instrument, long quantity, long penalty, long insurancePaid) {
        liquidated
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument)
                .quantity(quantity)
                .penalty(penalty)
                .insurancePaid(insurancePaid)
                .isCopy(copy ? Flag.Yes : Flag.No);
        send(liquidated, session);
    }

    public void balanceChanged(
            Session session, boolean copy, int asset, ChangeCause cause, long amount, long balance, long reference) {
        balanceChanged
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .assetId((short) asset)
                .cause(cause)
                .isCopy(copy ? Flag.Yes : Flag.No)
                .amount(amount)
                .balance(balance)
                .reference(reference);
        send(balanceChanged, session);
    }

    public void positionChanged(Session session, int instrument, ChangeCause cause, long change, long size) {
        positionChanged
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .instrumentId((short) instrument)
                .cause(cause)
                .change(change)
                .size(size);
        send(positionChanged, session);
    }

    public void statementStart(Session session, int balances, int positions) {
        statementStart
                .encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .balances((short) balances)
                .positions((short) positions);
        send(statementStart, session);
    }

    private void send(Outlet<?> outlet, Session session) {
        outlet.send(session.id(), session.nextResponseNumber());
    }

    private static Transcript begin(Outlet<?> outlet, Session session) {
        return outlet.begin(session.id(), session.nextResponseNumber());
    }
}
