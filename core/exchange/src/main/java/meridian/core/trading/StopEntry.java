package meridian.core.trading;

import meridian.core.state.AttachedOrders;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Ticket;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Checks the orders that are to wait for a price, and their replaces. Their margin is left to {@link StopReleases}. */
final class StopEntry {
    /** A waiting order holds nothing, so this is all that bounds how long one account can keep others' stops waiting behind its own. */
    static final int MAX_ON_A_BOOK = 200;

    private final Stops stops;
    private final AttachedOrders attached;
    private final OpenOrders openOrders;
    private final Footprint footprint;
    private final OrderEntry entry;
    private final Risk risk;
    private final Responses responses;
    private final Breach breach;

    StopEntry(State state, OrderEntry entry, Risk risk, Responses responses) {
        this.stops = state.stops;
        this.attached = state.attached;
        this.openOrders = state.openOrders;
        this.footprint = state.footprint;
        this.entry = entry;
        this.risk = risk;
        this.responses = responses;
        this.breach = responses.breach;
    }

    static boolean isValidTrail(Instrument book, ExtendedOrderDecoder request) {
        return book.isPerpetual()
                && request.orderType() == OrderType.Market
                && request.triggerSource() == TriggerSource.Mark;
    }

    /** @param mayTrail whether the kind Trailing is valid for it */
    static boolean hasValidTrigger(ExtendedOrderDecoder request, boolean mayTrail) {
        if (request.triggerKind() == TriggerKind.None) {
            return request.triggerSource() == TriggerSource.Mark && request.triggerPrice() == 0;
        }
        return (request.triggerKind() == TriggerKind.Stop
                        || request.triggerKind() == TriggerKind.TakeProfit
                        || (request.triggerKind() == TriggerKind.Trailing && mayTrail))
                && Input.isValid(request.triggerSource(), TriggerSource.SBE_UNKNOWN)
                && request.timeInForce() != TimeInForce.PostOnly
                && request.timeInForce() != TimeInForce.FillOrKill
                && request.displayQuantity() == 0;
    }

    /** As {@link OrderEntry#open}, but the order that it makes is waiting. */
    RejectReason open(Ticket ticket, long clientOrderId, Instrument book, ExtendedOrderDecoder request) {
        ticket.prepare(book.side(request.side()));
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        ticket.createWaiting(request.price());
        ticket.order.setOrigin(ticket.session.id(), clientOrderId, request.timeInForce(), request.selfTradeRule());
        ticket.order.setConditions(reduceOnly, 0);
        long trigger = request.triggerPrice();
        int queue = StopQueues.queue(book.id(), request.side(), request.triggerKind(), request.triggerSource());
        long peak = request.triggerKind() == TriggerKind.Trailing ? stops.firstPeak(book, queue) : 0;
        RejectReason refusal = checkTrigger(book, trigger);
        if (refusal == null && peak != 0) {
            refusal = checkTrail(ticket, Stops.triggerBehind(queue, peak, trigger), request.quantity());
        } else if (refusal == null) {
            long price = request.orderType() == OrderType.Market ? trigger : request.price();
            refusal = checkTerms(ticket, price, request.quantity());
            refusal = refusal != null || request.attachTo() == Attachment.Order
                    ? refusal
                    : checkNotReached(book, queue, trigger);
        }
        if (refusal == null) {
            refusal = checkRoom(ticket);
        }
        if (refusal == null) {
            refusal = risk.checkDisks(ticket, request.quantity());
        }
        if (refusal == null) {
            footprint.countStop(ticket.side());
            if (request.attachTo() != Attachment.None) {
                attached.addStop(ticket.order, request.attachTo());
            }
            if (peak != 0) {
                stops.beginTrail(ticket.order, queue, peak, trigger);
            }
            stops.add(ticket.order, request.quantity(), request.triggerKind(), request.triggerSource(), trigger);
            openOrders.add(ticket);
        }
        return refusal;
    }

    /** @param newTrigger 0 keeps the present one */
    RejectReason replace(Ticket ticket, long clientOrderId, long price, long quantity, long newTrigger) {
        Order order = ticket.order;
        if (!ticket.instrument().takesOrders()) {
            return RejectReason.InstrumentNotOpen;
        }
        if (!order.isWaiting() || stops.hasTriggered(order)) {
            return RejectReason.OrderTriggered;
        }
        boolean atMarket = order.price() == 0;
        boolean trails = stops.kind(order) == TriggerKind.Trailing;
        long trigger = newTrigger == 0 ? stops.trigger(order) : newTrigger;
        if ((atMarket && price != 0) || (trails && trigger != stops.trigger(order))) {
            return RejectReason.InvalidField;
        }
        RejectReason refusal = checkTrigger(ticket.instrument(), trigger);
        if (refusal == null && trails) {
            refusal = checkTrail(ticket, stops.presentTrigger(order), quantity);
        } else if (refusal == null) {
            refusal = checkTerms(ticket, atMarket ? trigger : price, quantity);
            refusal = refusal != null || !attached.isArmed(order)
                    ? refusal
                    : checkNotReached(ticket.instrument(), stops.queue(order), trigger);
        }
        if (refusal == null) {
            refusal = entry.brackets.checkReplace(ticket.side(), order, price, quantity, trigger);
        }
        if (refusal == null) {
            order.setPrice(price);
            stops.replace(order, quantity, trigger);
            responses.stopReplaced(ticket, clientOrderId, trigger);
        }
        return refusal;
    }

    private RejectReason checkTrigger(Instrument book, long trigger) {
        return trigger <= 0 || trigger > book.maxPrice() || trigger % book.tickSize() != 0
                ? breach.offTheScale(RejectReason.InvalidTriggerPrice, book.tickSize(), book.maxPrice(), trigger)
                : null;
    }

    private RejectReason checkTrail(Ticket ticket, long trigger, long quantity) {
        Instrument book = ticket.instrument();
        return book.clampPrice(trigger) != trigger
                ? RejectReason.InvalidTriggerPrice
                : checkTerms(ticket, trigger - trigger % book.tickSize(), quantity);
    }

    private RejectReason checkTerms(Ticket ticket, long price, long quantity) {
        Order order = ticket.order;
        RejectReason refusal =
                entry.checkTerms(ticket.side(), price, price, quantity, order.isReduceOnly(), order.mayRest());
        return refusal == RejectReason.OutsidePriceBand ? null : refusal; // The band will have moved by then.
    }

    private RejectReason checkNotReached(Instrument book, int queue, long trigger) {
        long price = stops.judgingPrice(book, queue);
        return StopQueues.reaches(queue, price, trigger) ? breach.of(RejectReason.WouldTrigger, price, trigger) : null;
    }

    private RejectReason checkRoom(Ticket ticket) {
        if (stops.countOf(ticket.account.id(), ticket.instrument().id()) >= MAX_ON_A_BOOK) {
            return breach.of(RejectReason.TooManyStops, MAX_ON_A_BOOK, MAX_ON_A_BOOK + 1);
        }
        RejectReason refusal = entry.checkRoom(ticket.account, ticket.instrument(), false);
        return refusal != null || footprint.fitsStop(OrderEntry.isLarge(ticket.account), ticket.side())
                ? refusal
                : RejectReason.VenueFull;
    }
}
