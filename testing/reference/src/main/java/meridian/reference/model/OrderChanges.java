package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A trader's requests about orders that are open: finding the order, and cancelling it or handing it on to be replaced (sections 5 and 13). */
final class OrderChanges {
    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    private final Trading trading;
    private final Stops stops;

    OrderChanges(Venue venue, Outputs outputs, Cancelling cancelling, Trading trading, Stops stops) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
        this.trading = trading;
        this.stops = stops;
    }

    void cancel(Session sender, CancelOrderDecoder request) {
        cancelling.cancelAsRequested(target(sender, request), true);
    }

    void cancel(Session sender, CancelAccountOrderDecoder request) {
        Order order = target(sender, request);
        cancelling.cancelAsRequested(order, order.session == sender);
        answerForAnother(sender, order);
    }

    void massCancel(Session sender, MassCancelDecoder request) {
        check(sender, request);
        boolean finished = request.wholeAccount() == Flag.Yes
                ? cancelling.cancelMany(sender.account, request.instrumentId(), CancelReason.MassCancel)
                : cancelling.cancelMany(sender, request.instrumentId(), CancelReason.MassCancel);
        venue.countIf(!finished && request.wholeAccount() == Flag.Yes, Case.ACCOUNT_CANCEL_QUEUED);
        outputs.massCancelled(sender, cancelling.cancelledInRecord(), !finished);
    }

    /** Whether the request is a useful cancel. Throws if it is a cancel that fails one of its own checks. */
    boolean cancelsSomething(Session sender, MessageDecoderFlyweight request) {
        if (request instanceof CancelOrderDecoder cancel) {
            return target(sender, cancel).open > 0;
        }
        if (request instanceof CancelAccountOrderDecoder cancel) {
            return target(sender, cancel).open > 0;
        }
        if (request instanceof MassCancelDecoder cancel) {
            check(sender, cancel);
            List<Session> sessions = cancel.wholeAccount() == Flag.Yes ? sender.account.sessions : List.of(sender);
            return sessions.stream()
                    .anyMatch(session ->
                            session.ordersOn(cancel.instrumentId()).findAny().isPresent());
        }
        return false;
    }

    void replace(Session sender, ReplaceOrderDecoder request) {
        trading.checkDeadline(sender, request.deadline());
        replace(sender, open(sender, request.orderRef()), request.price(), request.quantity(), 0);
    }

    void replace(Session sender, ReplaceStopDecoder request) {
        trading.checkDeadline(sender, request.deadline());
        replace(sender, open(sender, request.orderRef()), request.price(), request.quantity(), request.triggerPrice());
    }

    void replace(Session sender, ReplaceAccountOrderDecoder request) {
        trading.checkDeadline(sender, request.deadline());
        Order order = named(sender.account, Tags.text(request::tag), request.sessionId(), request.orderRef());
        checkInstrument(order, request.instrumentId());
        replace(
                sender,
                order,
                request.price() == 0 ? order.price : request.price(),
                request.quantity() == 0 ? order.filled + order.open : request.quantity(),
                request.triggerPrice());
        answerForAnother(sender, order);
    }

    private void replace(Session sender, Order order, long price, long total, long trigger) {
        venue.check(!order.isQuote(), RejectReason.InvalidField, Case.REPLACE_OF_QUOTE);
        CancelReason voidReason = order.voidReason(venue);
        if (venue.version >= 5) {
            trading.tradable(order.instrument.id);
            require(voidReason != CancelReason.VenueRestarted, RejectReason.VenueRestarted);
        }
        venue.check(
                voidReason == null || voidReason == CancelReason.MarkMoved,
                RejectReason.UnknownOrder,
                Case.REPLACE_OF_VOID_ORDER);
        trading.tradable(order.instrument.id);
        require(order.waits() ? !order.queue.hasTriggered(order) : trigger == 0, RejectReason.OrderTriggered);
        if (order.waits()) {
            stops.replace(order, price, total, trigger == 0 ? order.statedTrigger() : trigger, order.session == sender);
        } else {
            trading.replace(order, price, total, order.session == sender);
        }
    }

    private void answerForAnother(Session sender, Order order) {
        if (order.session != sender) {
            venue.count(Case.ORDER_OF_ANOTHER_SESSION);
            outputs.doneForOrder(sender, order);
        }
    }

    private Order target(Session sender, CancelOrderDecoder request) {
        return cancellable(open(sender, request.orderRef()));
    }

    private Order target(Session sender, CancelAccountOrderDecoder request) {
        Order order = named(sender.account, Tags.text(request::tag), request.sessionId(), request.orderRef());
        checkInstrument(order, request.instrumentId());
        return cancellable(order);
    }

    private void check(Session sender, MassCancelDecoder request) {
        require(Numbers.isKnown(request.wholeAccount()), RejectReason.InvalidField);
        int id = request.instrumentId();
        if (id != Cancelling.ALL_INSTRUMENTS) {
            checkAllowsCancels(venue.instrument(id));
        }
        require(
                !cancelling.isUnfinished(sender, request.wholeAccount() == Flag.Yes, id),
                RejectReason.CancelUnfinished);
    }

    private Order named(Account account, String tagText, int sessionId, long orderRef) {
        if (tagText.isEmpty()) {
            Session session = venue.sessions.get(sessionId);
            require(session != null && session.account == account, RejectReason.UnknownOrder);
            return open(session, orderRef);
        }
        require(Tags.isValid(tagText) && sessionId == 0 && orderRef == 0, RejectReason.InvalidField);
        Order order = venue.tags.takerOf(account, tagText);
        require(order != null && order.open > 0, RejectReason.UnknownOrder);
        venue.count(Case.ORDER_FOUND_BY_TAG);
        return order;
    }

    private static void checkInstrument(Order order, int namedId) {
        require(namedId == 0 || namedId == order.instrument.id, RejectReason.UnknownOrder);
    }

    private static Order open(Session session, long orderRef) {
        return Venue.found(session.ordersByRef.get(orderRef), RejectReason.UnknownOrder);
    }

    private Order cancellable(Order order) {
        boolean crosses = Stream.of(order, order.partner)
                .anyMatch(each -> each != null && !each.waits() && each.crossed() != null);
        if (venue.version < 5 || crosses) {
            checkAllowsCancels(order.instrument);
        }
        venue.countIf(order.instrument.isFrozen(), Case.CANCEL_ON_FROZEN_BOOK);
        return order;
    }

    private void checkAllowsCancels(Instrument instrument) {
        require(
                (instrument.status != InstrumentStatus.Halted || venue.version >= 5)
                        && instrument.status != InstrumentStatus.Uncrossing,
                RejectReason.InstrumentNotOpen);
    }
}
