package meridian.core.wire;

import static meridian.core.wire.Transcript.head;

import meridian.core.state.Execution;
import meridian.core.state.FillAmounts;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.BalanceChangedEncoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DoneEncoder;
import meridian.protocol.sbe.DoneForOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedEncoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LiquidatedEncoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.LoggedInEncoder;
import meridian.protocol.sbe.LoggedOutEncoder;
import meridian.protocol.sbe.MassCancelledEncoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.OrderCancelledEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderRenamedEncoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.OrderTriggeredEncoder;
import meridian.protocol.sbe.PositionChangedEncoder;
import meridian.protocol.sbe.ProtectionTrippedEncoder;
import meridian.protocol.sbe.QuoteAcceptedEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.StatementStartEncoder;
import meridian.protocol.sbe.StopReplacedEncoder;

/** What sessions are told. A client order ID other than 0 makes a response the outcome of that request. */
public final class Responses {
    /** The client order ID on a response that is no request's outcome. */
    public static final long UNSOLICITED = 0;

    static final int LIQUIDITY_BITS = 4;

    public final Breach breach;
    public final FixReports fix;

    private final Transcript transcript;
    private final Outlet<ExtendedOrderAcceptedEncoder> extendedAccepted;
    private final Outlet<DoneForOrderEncoder> doneForOrder;
    private final Outlet<LoggedInEncoder> loggedIn;
    private final Outlet<LoggedOutEncoder> loggedOut;
    private final Outlet<MassCancelledEncoder> massCancelled;
    private final Outlet<OrderTriggeredEncoder> triggered;
    private final Outlet<StopReplacedEncoder> stopReplaced;
    private final Outlet<OrderRenamedEncoder> renamed;
    private final Outlet<QuoteAcceptedEncoder> quoteAccepted;
    private final Outlet<ProtectionTrippedEncoder> protectionTripped;
    private final Outlet<DoneEncoder> done;
    private final Outlet<LiquidatedEncoder> liquidated;
    private final Outlet<BalanceChangedEncoder> balanceChanged;
    private final Outlet<PositionChangedEncoder> positionChanged;
    private final Outlet<StatementStartEncoder> statementStart;

    Responses(Outlets outlets, FixReports fix) {
        this.fix = fix;
        breach = new Breach(outlets.state().version);
        transcript = outlets.transcript();
        extendedAccepted = outlets.open(
                new ExtendedOrderAcceptedEncoder()::wrapAndApplyHeader, ExtendedOrderAcceptedEncoder.BLOCK_LENGTH);
        doneForOrder = outlets.open(new DoneForOrderEncoder()::wrapAndApplyHeader, DoneForOrderEncoder.BLOCK_LENGTH);
        loggedIn = outlets.open(new LoggedInEncoder()::wrapAndApplyHeader, LoggedInEncoder.BLOCK_LENGTH);
        loggedOut = outlets.open(new LoggedOutEncoder()::wrapAndApplyHeader, LoggedOutEncoder.BLOCK_LENGTH);
        massCancelled = outlets.open(new MassCancelledEncoder()::wrapAndApplyHeader, MassCancelledEncoder.BLOCK_LENGTH);
        triggered = outlets.open(new OrderTriggeredEncoder()::wrapAndApplyHeader, OrderTriggeredEncoder.BLOCK_LENGTH);
        stopReplaced = outlets.open(new StopReplacedEncoder()::wrapAndApplyHeader, StopReplacedEncoder.BLOCK_LENGTH);
        renamed = outlets.open(new OrderRenamedEncoder()::wrapAndApplyHeader, OrderRenamedEncoder.BLOCK_LENGTH);
        quoteAccepted = outlets.open(new QuoteAcceptedEncoder()::wrapAndApplyHeader, QuoteAcceptedEncoder.BLOCK_LENGTH);
        protectionTripped =
                outlets.open(new ProtectionTrippedEncoder()::wrapAndApplyHeader, ProtectionTrippedEncoder.BLOCK_LENGTH);
        done = outlets.open(new DoneEncoder()::wrapAndApplyHeader, DoneEncoder.BLOCK_LENGTH);
        liquidated = outlets.open(new LiquidatedEncoder()::wrapAndApplyHeader, LiquidatedEncoder.BLOCK_LENGTH);
        balanceChanged =
                outlets.open(new BalanceChangedEncoder()::wrapAndApplyHeader, BalanceChangedEncoder.BLOCK_LENGTH);
        positionChanged =
                outlets.open(new PositionChangedEncoder()::wrapAndApplyHeader, PositionChangedEncoder.BLOCK_LENGTH);
        statementStart =
                outlets.open(new StatementStartEncoder()::wrapAndApplyHeader, StatementStartEncoder.BLOCK_LENGTH);
    }

    public void loggedIn(Session session, int epoch, long token, boolean afterCut) {
        loggedIn.encoder
                .nextClientOrderId(session.nextClientOrderId())
                .accountId(session.account())
                .epoch(epoch)
                .token(token)
                .afterCut(afterCut ? Flag.Yes : Flag.No);
        send(loggedIn, session);
    }

    public void loggedOut(Session session, int epoch) {
        loggedOut.encoder.epoch(epoch);
        send(loggedOut, session);
    }

    public void rejected(Session session, long clientOrderId, RejectReason reason) {
        Breach named = breach.forReason(reason);
        long head = head(Transcript.REJECTED, reason.value(), session.id(), named.isFinalForTag ? 1 : 0);
        transcript.add(RejectedEncoder.BLOCK_LENGTH, head, session.nextResponseNumber(), clientOrderId, named.detail);
        transcript.and(named.allowed, named.actual);
    }

    public void accepted(Ticket ticket) {
        Order order = ticket.order;
        long head = head(Transcript.ACCEPTED, order.sideCode(), ticket.session.id(), order.instrument());
        transcript.add(
                OrderAcceptedEncoder.BLOCK_LENGTH,
                head,
                ticket.session.nextResponseNumber(),
                order.orderRef(),
                order.price());
        transcript.and(order.open());
        if (ticket.session.speaksFix()) {
            fix.accepted(ticket);
        }
    }

    /** For an order that has all its terms, and repeats those of the request that a {@code NewOrder} lacks. */
    public void accepted(Ticket ticket, ExtendedOrderDecoder request) {
        Order order = ticket.order;
        ExtendedOrderAcceptedEncoder accepted = extendedAccepted
                .encoder
                .clientOrderId(order.orderRef())
                .instrumentId((short) order.instrument())
                .side(order.side())
                .price(order.price())
                .quantity(order.open())
                .triggerKind(request.triggerKind())
                .attachTo(request.attachTo())
                .triggerSource(request.triggerSource())
                .triggerPrice(request.triggerPrice())
                .pairedWith(request.pairedWith())
                .expiresAt(request.expiresAt())
                .quoteAmount(request.quoteAmount())
                .orderType(request.orderType())
                .timeInForce(request.timeInForce())
                .reduceOnly(request.reduceOnly());
        accepted.putTag(request.buffer().byteArray(), request.offset() + ExtendedOrderDecoder.tagEncodingOffset());
        send(extendedAccepted, ticket.session);
        if (ticket.session.speaksFix()) {
            fix.accepted(ticket);
        }
    }

    /** Must come before the execution's trade and fills, which do not repeat its terms. */
    public void executed(Instrument instrument, Execution execution) {
        long head = head(Transcript.EXECUTION, 0, instrument.id(), 0);
        transcript.add(0, head, execution.id(), execution.price(), execution.quantity());
        transcript.and(execution.notional());
    }

    public void filled(Ticket ticket, Execution execution, Liquidity liquidity, FillAmounts amounts) {
        Order order = ticket.order;
        int terms = order.sideCode() << LIQUIDITY_BITS | liquidity.value();
        long head = head(Transcript.FILLED, terms, ticket.session.id(), order.account());
        transcript.add(
                OrderFilledEncoder.BLOCK_LENGTH,
                head,
                ticket.session.nextResponseNumber(),
                order.orderRef(),
                order.open());
        transcript.and(amounts.fee, amounts.proceeds);
        transcript.and(amounts.funding, amounts.balance);
        if (ticket.session.speaksFix()) {
            fix.filled(ticket, execution, liquidity, amounts.fee);
        }
    }

    public void cancelled(Ticket ticket, long clientOrderId, CancelReason reason) {
        long head = head(Transcript.CANCELLED, reason.value(), ticket.session.id(), 0);
        transcript.add(
                OrderCancelledEncoder.BLOCK_LENGTH,
                head,
                ticket.session.nextResponseNumber(),
                clientOrderId,
                ticket.order.orderRef());
        transcript.and(ticket.order.open());
        if (ticket.session.speaksFix()) {
            fix.cancelled(ticket, clientOrderId, reason);
        }
    }

    public void replaced(Ticket ticket, long clientOrderId, boolean keptPlace) {
        Order order = ticket.order;
        renameIfByFix(ticket, clientOrderId);
        long head = head(Transcript.REPLACED, (keptPlace ? Flag.Yes : Flag.No).value(), ticket.session.id(), 0);
        transcript.add(
                OrderReplacedEncoder.BLOCK_LENGTH,
                head,
                ticket.session.nextResponseNumber(),
                clientOrderId,
                order.orderRef());
        transcript.and(order.price(), order.filled() + order.open());
        transcript.and(order.open());
        if (ticket.session.speaksFix()) {
            fix.replaced(ticket, clientOrderId);
        }
    }

    public void stopReplaced(Ticket ticket, long clientOrderId, long trigger) {
        Order order = ticket.order;
        renameIfByFix(ticket, clientOrderId);
        stopReplaced
                .encoder
                .clientOrderId(clientOrderId)
                .orderRef(order.orderRef())
                .price(order.price())
                .quantity(order.open())
                .openQuantity(order.open())
                .keptPlace(Flag.No)
                .triggerPrice(trigger);
        send(stopReplaced, ticket.session);
        if (ticket.session.speaksFix()) {
            fix.replaced(ticket, clientOrderId);
        }
    }

    /** @param refusal null if the order goes to the book */
    public void triggered(Ticket ticket, RejectReason refusal) {
        Order order = ticket.order;
        OrderTriggeredEncoder encoder = triggered
                .encoder
                .orderRef(order.orderRef())
                .price(order.price())
                .quantity(order.open());
        // The enumeration has no name for 0.
        encoder.buffer().putByte(encoder.offset() + OrderTriggeredEncoder.refusalEncodingOffset(), (byte)
                (refusal == null ? 0 : refusal.value()));
        send(triggered, ticket.session);
        if (ticket.session.speaksFix()) {
            fix.triggered(ticket, refusal);
        }
    }

    public void massCancelled(Session session, long clientOrderId, int count, boolean unfinished) {
        massCancelled.encoder.clientOrderId(clientOrderId).count(count).unfinished(unfinished ? Flag.Yes : Flag.No);
        send(massCancelled, session);
        fix.massCancelled(session, count);
    }

    public void quoteAccepted(Session session, long clientOrderId, MassQuoteDecoder request, long[] results) {
        QuoteAcceptedEncoder outcome = quoteAccepted.encoder;
        outcome.clientOrderId(clientOrderId)
                .instrumentId(request.instrumentId())
                .bids(request.bids())
                .asks(request.asks());
        int entries = request.bids() + request.asks();
        for (int index = 0; index < entries; index++) {
            outcome.results(index, results[index]);
        }
        quoteAccepted.endAt(QuoteAcceptedEncoder.resultsEncodingOffset() + entries * Long.BYTES);
        send(quoteAccepted, session);
    }

    /** The outcome of a mass quote tells of this, but has no report of its own. So it is with the next two. */
    public void quoteEntered(Ticket quote) {
        if (hasReportsAlone(quote.session)) {
            fix.accepted(quote);
        }
    }

    public void quoteReduced(Ticket quote) {
        if (hasReportsAlone(quote.session)) {
            fix.replaced(quote, UNSOLICITED);
        }
    }

    public void quoteWithdrawn(Ticket quote) {
        if (hasReportsAlone(quote.session)) {
            fix.cancelled(quote, UNSOLICITED, CancelReason.Requested);
        }
    }

    /** Its fills have shown it as partly filled, and an engine would take the rest for open. */
    public void liquidationOrderEnded(Ticket ticket) {
        if (ticket.order.filled() > 0 && ticket.order.open() > 0 && hasReportsAlone(ticket.session)) {
            fix.cancelled(ticket, UNSOLICITED, CancelReason.Unfilled);
        }
    }

    private boolean hasReportsAlone(Session session) {
        return session.speaksFix() && fix.coversOrdersWithoutResponses();
    }

    public void protectionTripped(Session session, int fills, long notional) {
        protectionTripped.encoder.fills(fills).notional(notional);
        send(protectionTripped, session);
    }

    public void done(Session session, long clientOrderId) {
        done.encoder.clientOrderId(clientOrderId);
        send(done, session);
    }

    public void doneForOrder(Session session, long clientOrderId, int owner, long orderRef) {
        doneForOrder.encoder.clientOrderId(clientOrderId).sessionId(owner).orderRef(orderRef);
        send(doneForOrder, session);
    }

    public void liquidated(
            Session session, boolean copy, int instrument, long quantity, long penalty, long insurancePaid) {
        liquidated
                .encoder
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
                .instrumentId((short) instrument)
                .cause(cause)
                .change(change)
                .size(size);
        send(positionChanged, session);
    }

    public void statementStart(Session session, int balances, int positions) {
        statementStart.encoder.balances((short) balances).positions((short) positions);
        send(statementStart, session);
    }

    /** In FIX a replace renames its order, and the fills that follow at once already have the new name. */
    private void renameIfByFix(Ticket ticket, long clientOrderId) {
        if (fix.isOutcome(clientOrderId)) {
            renamed.encoder.orderRef(ticket.order.orderRef()).putTag(fix.rename(ticket.order).bytes, 0);
            send(renamed, ticket.session);
        }
    }

    private void send(Outlet<?> outlet, Session session) {
        outlet.send(session.id(), session.nextResponseNumber());
    }
}
