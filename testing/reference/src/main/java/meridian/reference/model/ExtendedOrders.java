package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtLeast;
import static meridian.reference.model.Rejection.requireAtMost;

import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.MutableDirectBuffer;

/** New orders with a trigger, a partner, a tag, an amount or an expiry (sections 12, 13 and 15). */
final class ExtendedOrders {
    private static final long LONGEST_LIFE_NANOS = 90 * 86_400 * Numbers.SECOND;

    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Trading trading;
    private final Stops stops;

    ExtendedOrders(Venue venue, Outputs outputs, OpenOrders openOrders, Trading trading, Stops stops) {
        this.venue = venue;
        this.outputs = outputs;
        this.openOrders = openOrders;
        this.trading = trading;
        this.stops = stops;
    }

    void accept(Session session, ExtendedOrderDecoder request) {
        trading.checkDeadline(session, request.deadline());
        String tag = Tags.text(request::tag);
        boolean mayLast = request.triggerKind() != TriggerKind.None
                || request.timeInForce() == TimeInForce.GoodTillCancel
                || request.timeInForce() == TimeInForce.PostOnly;
        if (!tag.isEmpty()) {
            venue.tags.check(session.account, tag, mayLast, request.reduceOnly() == Flag.Yes);
        }
        Instrument instrument = trading.tradable(request.instrumentId());
        if (request.triggerKind() == TriggerKind.Either && venue.finalVersion >= 6) {
            chooseKind(request, instrument);
        }
        require(
                request.quoteAmount() == 0 ? hasValidTrigger(request) : isValidBuyByAmount(request, instrument),
                RejectReason.InvalidField);
        require(isValidAttachmentAndTrail(request, instrument), RejectReason.InvalidField);
        NewOrderDecoder plain = new NewOrderDecoder()
                .wrap(request.buffer(), request.offset(), NewOrderDecoder.BLOCK_LENGTH, NewOrderDecoder.SCHEMA_VERSION);
        Order order = trading.draft(session, instrument, plain);
        int walked = 0;
        if (request.quoteAmount() == 0) {
            check(order, request);
        } else {
            walked = sizeByAmount(order, request.quoteAmount());
        }

        if (!tag.isEmpty()) {
            venue.tags.take(order, tag, mayLast);
        }
        outputs.accepted(order, request);
        if (order.partner != null) {
            order.partner.partner = order;
        }
        openOrders.add(order);
        if (!order.waits()) {
            trading.enter(order);
        }
        trading.charge(session, walked, Case.WALK_CHARGED);
    }

    /** Rewrites the request, which is a copy. */
    private void chooseKind(ExtendedOrderDecoder request, Instrument book) {
        long price = request.triggerSource() == TriggerSource.LastTrade && book.lastTrade != 0
                ? book.lastTrade
                : book.reference;
        boolean isStop = request.side() == Side.Buy ? request.triggerPrice() > price : request.triggerPrice() <= price;
        new ExtendedOrderEncoder()
                .wrap((MutableDirectBuffer) request.buffer(), request.offset())
                .triggerKind(isStop ? TriggerKind.Stop : TriggerKind.TakeProfit);
        venue.count(Case.TRIGGER_KIND_CHOSEN);
    }

    private void check(Order order, ExtendedOrderDecoder request) {
        if (request.triggerKind() != TriggerKind.None) {
            order.stage = Order.Stage.WAITING;
            order.queue = order.instrument.waiting.queueFor(order.side, request.triggerKind(), request.triggerSource());
            order.isStopLoss = request.triggerKind() != TriggerKind.TakeProfit;
            order.trigger = request.triggerPrice();
        }
        if (request.triggerKind() == TriggerKind.Trailing) {
            // A distance of 0 is refused as a trigger of 0 is.
            order.distance = request.triggerPrice();
            order.trigger = order.distance == 0 ? 0 : order.queue.firstTrigger(order.distance);
        }
        boolean attaches = request.attachTo() != Attachment.None
                || request.attachedStops() != 0
                || request.triggerKind() == TriggerKind.Trailing;
        if (order.waits() || request.pairedWith() != 0 || request.expiresAt() != 0) {
            venue.requireNoRollback();
        }
        if (attaches) {
            venue.requireFinal(6);
        }
        if (request.expiresAt() != 0) {
            checkExpiry(order, request.expiresAt());
            order.expiresAt = request.expiresAt();
        }
        order.partner = partner(
                order,
                request.pairedWith() == -1 && request.attachTo() != Attachment.None && order.ref > 1
                        ? order.ref - 1
                        : request.pairedWith());
        if (attaches) {
            venue.attachments.check(order, request);
        }
        if (order.waits()) {
            stops.checkNew(order);
        } else {
            trading.check(order);
        }
    }

    private boolean isValidAttachmentAndTrail(ExtendedOrderDecoder request, Instrument book) {
        boolean trails = request.triggerKind() == TriggerKind.Trailing;
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        boolean mayTrail = venue.finalVersion >= 6
                && book.perpetual
                && request.orderType() == OrderType.Market
                && request.triggerSource() == TriggerSource.Mark
                && request.attachTo() != Attachment.Order;
        boolean mayClaim = !reduceOnly || (venue.version >= 7 && request.attachTo() == Attachment.Position);
        return (!trails || mayTrail)
                && Numbers.isKnown(request.attachTo())
                && (request.attachTo() == Attachment.None || (reduceOnly && request.triggerKind() != TriggerKind.None))
                && (request.attachedStops() == 0 || (request.attachedStops() <= 4 && book.perpetual && mayClaim));
    }

    private static boolean hasValidTrigger(ExtendedOrderDecoder request) {
        if (request.triggerKind() == TriggerKind.None) {
            return request.triggerPrice() == 0 && request.triggerSource() == TriggerSource.Mark;
        }
        return Numbers.isKnown(request.triggerKind())
                && request.triggerKind() != TriggerKind.Either
                && Numbers.isKnown(request.triggerSource())
                && request.timeInForce() != TimeInForce.PostOnly
                && request.timeInForce() != TimeInForce.FillOrKill
                && request.displayQuantity() == 0;
    }

    private static boolean isValidBuyByAmount(ExtendedOrderDecoder request, Instrument instrument) {
        return !instrument.perpetual
                && request.orderType() == OrderType.Market
                && request.timeInForce() == TimeInForce.ImmediateOrCancel
                && request.side() == Side.Buy
                && request.quoteAmount() > 0
                && request.quantity() == 0
                && request.displayQuantity() == 0
                && request.triggerKind() == TriggerKind.None
                && hasValidTrigger(request)
                && request.pairedWith() == 0
                && request.expiresAt() == 0;
    }

    private void checkExpiry(Order order, long expiresAt) {
        require(order.waits() || order.mayRest(), RejectReason.InvalidField);
        require(expiresAt > venue.nowNanos, RejectReason.InvalidExpiry, venue.nowNanos, expiresAt);
        requireAtMost(expiresAt, venue.nowNanos + LONGEST_LIFE_NANOS, RejectReason.InvalidExpiry);
        venue.memory.checkExtra(venue.memory.oneMoreExpiring());
    }

    /** Null if it names none. */
    private static Order partner(Order order, long pairedWith) {
        if (pairedWith == 0) {
            return null;
        }
        Order first = Venue.found(order.session.ordersByRef.get(pairedWith), RejectReason.UnknownOrder);
        boolean available = first.instrument == order.instrument
                && first.side == order.side
                && first.partner == null
                && first.filled == 0
                && !first.isQuote();
        require(available && (order.waits() || (first.waits() && order.mayRest())), RejectReason.InvalidField);
        return first;
    }

    /** Gives the order its price and quantity, and returns the meetings of the walk that found them. */
    private int sizeByAmount(Order order, long amount) {
        Instrument book = order.instrument;
        trading.checkAuction(order);
        requireAtLeast(amount, book.minNotional, RejectReason.NotionalTooSmall);
        requireAtMost(amount, Math.min(book.maxNotional, Terms.MAX_NOTIONAL), RejectReason.NotionalTooLarge);
        trading.checkRoom(order);
        order.setReservation(venue);
        venue.disks.check(order);
        new Risk(venue).checkSpot(order, amount + Numbers.bps(amount, order.heldFeeBps));
        order.price = book.bandEdge(Side.Buy);
        order.open = book.maxQuantity / book.lot * book.lot;
        Walk walk = new Walk(venue, order, amount);
        if (walk.taken == 0) {
            trading.charge(order.session, walk.meetings, Case.WALK_CHARGED);
            throw new Rejection(RejectReason.WouldNotFill, 0);
        }
        venue.count(walk.meetings > 1 ? Case.BUY_BY_AMOUNT_FROM_SEVERAL : Case.BUY_BY_AMOUNT_FROM_ONE);
        order.price = walk.lastPrice;
        order.open = walk.taken;
        return walk.meetings;
    }
}
