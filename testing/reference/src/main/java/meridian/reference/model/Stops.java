package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.List;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** Section 12: accepting, replacing and releasing an order that waits. */
final class Stops {
    private static final int MAX_WAITING = 200;

    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Cancelling cancelling;
    private final Trading trading;

    /** A stop's terms before an item of releasing. */
    private record Asked(long price, long quantity, TimeInForce timeInForce, SelfTradeRule selfTradeRule) {
        void restore(Order stop) {
            stop.stage = Order.Stage.WAITING;
            stop.price = price;
            stop.open = quantity;
            stop.timeInForce = timeInForce;
            stop.selfTradeRule = selfTradeRule;
        }
    }

    Stops(Venue venue, Outputs outputs, OpenOrders openOrders, Cancelling cancelling, Trading trading) {
        this.venue = venue;
        this.outputs = outputs;
        this.openOrders = openOrders;
        this.cancelling = cancelling;
        this.trading = trading;
    }

    /** Checks 1 to 6 of "Accepting a stop". */
    void checkNew(Order order) {
        checkValues(order, order.price, order.open, order.statedTrigger());
        requireAtMost(order.instrument.waiting.countOf(order.account) + 1, MAX_WAITING, RejectReason.TooManyStops);
        trading.checkRoom(order);
        venue.disks.check(order);
        order.judgeWhetherWhole();
    }

    void replace(Order order, long price, long quantity, long trigger, boolean outcome) {
        require(!order.atMarket || price == 0, RejectReason.InvalidField);
        require(order.distance == 0 || trigger == order.distance, RejectReason.InvalidField);
        venue.countIf(order.distance != 0, Case.TRAILING_STOP_REPLACED);
        checkValues(order, price, quantity, trigger);
        venue.attachments.checkReplace(order, price, quantity, trigger);
        order.instrument.waiting.remove(order);
        order.price = price;
        if (quantity != order.open) {
            order.open = quantity;
            order.judgeWhetherWhole();
        }
        order.trigger = order.distance != 0 ? order.trigger : trigger;
        order.instrument.waiting.add(order);
        venue.count(Case.STOP_REPLACED);
        outputs.stopReplaced(order, outcome);
        venue.tags.onReplaced(order);
    }

    /** Returns its work, beyond the 10 that any release counts as. */
    int release(Order order) {
        CancelReason voidReason = order.voidReason(venue);
        if (voidReason != null) {
            venue.count(Case.VOID_AT_RELEASE);
            cancelling.cancel(order, voidReason);
            return 0;
        }
        venue.countIf(!order.queue.reaches(order.queue.present(), order.trigger), Case.RELEASED_AFTER_PRICE_WENT_BACK);
        venue.countIf(order.partner != null, Case.PAIR_ENDED_BY_RELEASE);
        if (venue.version >= 7) {
            return releaseFromVersionSeven(order);
        }
        Way way = new Way(order);
        if (venue.version >= 5) {
            way.clearOfPartner();
        } else {
            cancelling.cancelPartnerOf(order);
        }
        if (venue.version >= 6 && order.reduceOnly && !fitsThisTurn(order, way)) {
            way.finish(false, cancelling);
            return way.lookedAt + clearFirstOrders(order);
        }
        openOrders.stopWaiting(order);
        if (venue.version == 5 && order.reduceOnly) {
            way.clearOfReduceOnlyBeyond(order.position.opposite(order.side), venue.versionChangedAt);
            if (isObstructed(order)) {
                venue.count(order.mayRest() ? Case.WAY_MADE_FOR_RESTING_STOP : Case.WAY_MADE_FOR_IMMEDIATE_STOP);
                way.clearOfPlainOrders(false, venue.versionChangedAt);
                if (isObstructed(order)) {
                    way.clearOfPlainOrders(true, venue.versionChangedAt);
                }
            }
        }
        if (venue.version < 6 && order.reduceOnly) {
            cutToPosition(order, way);
        }
        RejectReason refusal = refusal(order);
        way.finish(refusal == null, cancelling);
        if (refusal == null) {
            venue.attachments.onRelease(order);
            venue.countIf(order.distance != 0, Case.TRAILING_STOP_RELEASED);
        }
        venue.countIf(refusal != null && !way.isEmpty(), Case.REFUSED_STOP_DISPLACES_NOTHING);
        venue.countIf(refusal != null && order.partner != null, Case.REFUSED_STOP_LEAVES_PARTNER);
        outputs.triggered(order, refusal);
        if (refusal != null) {
            cancelling.cancel(order, CancelReason.TriggerRefused);
            return way.lookedAt;
        }
        openOrders.activate(order);
        venue.releasing = true;
        int meetings = trading.enter(order);
        venue.releasing = false;
        venue.countIf(order.filled > 0, Case.RELEASED_ORDER_EXECUTES);
        venue.countIf(order.open > 0, Case.RELEASED_ORDER_RESTS);
        return way.lookedAt + trading.lookedAtInTrimming() + 10 * meetings;
    }

    private int releaseFromVersionSeven(Order order) {
        venue.attachments.cancelParentOf(order);
        Asked asked = new Asked(order.price, order.open, order.timeInForce, order.selfTradeRule);
        boolean protective = order.reduceOnly && order.isStopLoss;
        long edge = order.instrument.bandEdge(order.side);
        long aim = order.atMarket ? edge : order.milder(order.price, edge);
        if (protective) {
            venue.countIf(!order.atMarket && aim != order.price, Case.STOP_LIMIT_MOVED_TO_THE_EDGE);
            order.selfTradeRule = SelfTradeRule.CancelResting;
            order.price = order.atMarket ? order.price : aim;
        }
        Way way = new Way(order);
        way.clearOfPartner();
        if (order.reduceOnly && !fitsThisTurn(order, way)) {
            way.finish(false, cancelling);
            asked.restore(order);
            return way.lookedAt + clearFirstOrders(order);
        }

        order.stage = Order.Stage.RELEASED;
        RejectReason refusal = refusal(order);
        if (protective && !order.atMarket && refusal == RejectReason.InsufficientMargin) {
            venue.count(Case.STOP_LIMIT_BECOMES_IMMEDIATE);
            order.timeInForce = TimeInForce.ImmediateOrCancel;
            order.price = order.milder(order.price, new Risk(venue).affordablePrice(order));
            refusal = refusal(order);
        }
        RoomForStop room = new RoomForStop(venue, order);
        boolean fallsShort = refusal == null
                ? order.price != aim || order.timeInForce != asked.timeInForce
                : refusal == RejectReason.InsufficientMargin;
        List<Order> inTheWay =
                protective && fallsShort ? room.ordersInTheWay(aim, asked.timeInForce, refusal == null) : List.of();
        way.finish(refusal == null && inTheWay.isEmpty(), cancelling);
        if (!inTheWay.isEmpty()) {
            venue.count(Case.ROOM_MADE_FOR_A_STOP);
            asked.restore(order);
            cancelling.cancelEach(inTheWay, CancelReason.ReduceOnly);
            return way.lookedAt + room.meetings + inTheWay.size();
        }

        openOrders.stopWaiting(order);
        if (!order.unfinished) {
            outputs.triggered(order, refusal);
        } else if (refusal == null && order.open < asked.quantity) {
            outputs.replaced(order, true, false);
        }
        if (refusal != null) {
            cancelling.cancel(order, CancelReason.TriggerRefused);
            return way.lookedAt + room.meetings;
        }
        return way.lookedAt + room.meetings + matchFromVersionSeven(order);
    }

    private int matchFromVersionSeven(Order order) {
        boolean wasAttached = order.attachment == Attachments.Stage.ARMED;
        venue.attachments.onRelease(order);
        openOrders.activate(order);
        order.unfinished = false;
        venue.releasing = true;
        int meetings = trading.enter(order);
        venue.releasing = false;
        if (order.unfinished) {
            venue.count(Case.STOP_UNFINISHED);
            openOrders.waitAgain(order);
            if (wasAttached) {
                venue.attachments.attachAgain(order);
            }
        }
        return trading.lookedAtInTrimming() + 10 * meetings;
    }

    /** Step 2 from version 6. Returns false if the stop needs another turn. */
    private boolean fitsThisTurn(Order order, Way way) {
        if (order.mayRest() && order.position.reduceOnlyOrders >= OpenOrders.MAX_REDUCE_ONLY) {
            way.clearOfFirstReduceOnly(venue.versionChangedAt);
        }
        long opposite = order.position.opposite(order.side);
        long quantity = order.whole && venue.version >= 7 ? opposite : Math.min(order.open, opposite);
        venue.countIf(order.whole && venue.version >= 7, Case.WHOLE_STOP_RELEASED);
        if (trading.isObstructed(order, quantity)) {
            venue.count(Case.EXCESS_SET_ASIDE_FOR_STOP);
            long edge = order.instrument.bandEdge(order.side);
            boolean withinBand = order.atMarket || (order.buys() ? order.price <= edge : order.price >= edge);
            if (way.clearOfExcess(quantity, venue.versionChangedAt) && withinBand) {
                return false;
            }
        }
        order.open = quantity > 0 ? quantity : order.open;
        return true;
    }

    /** Returns how many it has looked at. */
    private int clearFirstOrders(Order stop) {
        List<Order> first = stop.account.firstOrdersOn(stop.instrument, stop.side);
        List<Order> plain = first.stream().filter(Order::isPlainAndActive).toList();
        List<Order> spared = plain.stream()
                .filter(order -> order.isStopLossReleasedAfter(venue.versionChangedAt))
                .limit(200)
                .toList();
        cancelling.cancelEach(
                plain.stream().filter(order -> !spared.contains(order)).toList(), CancelReason.ReduceOnly);
        return first.size();
    }

    private void checkValues(Order order, long price, long quantity, long trigger) {
        Instrument book = order.instrument;
        book.checkMultiple(trigger, book.tick, book.maxPrice, RejectReason.InvalidTriggerPrice);
        require(
                order.distance == 0 || Numbers.between(order.trigger, book.tick, book.maxPrice),
                RejectReason.InvalidTriggerPrice);
        long judged = order.distance != 0 ? order.trigger / book.tick * book.tick : order.atMarket ? trigger : price;
        book.checkTermsButTheBand(order, judged, judged, quantity);
        if (order.distance != 0 || !order.isArmed()) {
            return;
        }
        long extreme = order.queue.forNewStops();
        boolean reached = order.queue.reaches(extreme, trigger);
        venue.countIf(
                reached && !order.queue.reaches(order.queue.present(), trigger), Case.STOP_REACHED_ONLY_BY_EXTREME);
        require(!reached, RejectReason.WouldTrigger, extreme, trigger);
    }

    private boolean isObstructed(Order order) {
        long quantity = Math.min(order.open, order.position.opposite(order.side));
        long opposite = order.position.opposite(order.side);
        long reducing = order.position.reducing(order.side);
        if (reducing > 0 && reducing + quantity <= opposite && order.position.open(order.side) + quantity > opposite) {
            return true;
        }
        if (quantity == 0 || order.position.isClosedBy(order.side, quantity)) {
            return false;
        }
        long price = order.atMarket ? order.instrument.closingEdge(order.side) : order.price;
        Order trial = new Order(order.id, order.account, order.instrument, order.side, price, quantity);
        trial.session = order.session;
        trial.timeInForce = order.timeInForce;
        trial.reduceOnly = true;
        return Rejection.reasonOf(() -> trading.checkRiskAndBook(trial)) != null;
    }

    private void cutToPosition(Order order, Way way) {
        Position position = order.position;
        long reducing = position.reducing(order.side);
        long most = position.opposite(order.side) - (order.mayRest() ? position.open(order.side) - reducing : 0);
        if (most <= 0) {
            return;
        }
        venue.countIf(order.open > most, Case.RELEASED_ORDER_CUT);
        order.open = Math.min(order.open, most);
        if (order.mayRest() && reducing + order.open > most) {
            venue.count(Case.RELEASED_ORDER_DISPLACES_OTHERS);
            if (venue.version >= 5) {
                way.clearOfReduceOnlyBeyond(most, venue.versionChangedAt);
            } else {
                cancelling.cancelEach(
                        order.account.reduceOnlyOrders(order.instrument, order.side), CancelReason.ReduceOnly);
            }
        }
    }

    /** Null if it passes. */
    private RejectReason refusal(Order order) {
        return Rejection.reasonOf(() -> {
            require(!order.session.disabled, RejectReason.SessionDisabled);
            require(!order.account.blocked, RejectReason.AccountBlocked);
            trading.checkTerms(order);
            openOrders.checkRoomToReduce(order);
            if (order.partner == null || (order.instrument.perpetual && order.partner.waits())) {
                venue.memory.checkOrder(order);
            }
            trading.checkRiskAndBook(order);
        });
    }
}
