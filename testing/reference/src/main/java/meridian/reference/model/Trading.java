package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.List;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.TimeInForce;

/** A trader's four requests: sections 4 and 5, with what version 2 adds in section 10. */
final class Trading {
    private static final int ICEBERG_RATIO = 100;
    private static final int MEETINGS_PER_UNIT = 8;

    private final Venue venue;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Cancelling cancelling;
    private final Matching matching;
    private final Risk risk;

    Trading(Venue venue, Outputs outputs, OpenOrders openOrders, Cancelling cancelling, Matching matching) {
        this.venue = venue;
        this.outputs = outputs;
        this.openOrders = openOrders;
        this.cancelling = cancelling;
        this.matching = matching;
        risk = new Risk(venue);
    }

    void newOrder(Session session, NewOrderDecoder request) {
        checkDeadline(session, request.deadline());
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status == InstrumentStatus.Open, RejectReason.InstrumentNotOpen);
        require(hasValidFields(request, instrument), RejectReason.InvalidField);
        require(instrument.rules >= 2 || request.displayQuantity() == 0, RejectReason.FeatureNotActive);

        long price = request.orderType() == OrderType.Market
                ? marketPrice(session.account.position(instrument), request)
                : request.price();
        Order order = new Order(venue.sequence, session.account, instrument, request.side(), price, request.quantity());
        order.session = session;
        order.ref = session.requests;
        order.timeInForce = request.timeInForce();
        order.selfTradeRule = request.selfTradeRule();
        order.reduceOnly = request.reduceOnly() == Flag.Yes;
        order.display = request.displayQuantity();

        instrument.checkTerms(
                order, price, request.orderType() == OrderType.Market ? priceAtMarket(order) : price, order.open);
        if (order.display != 0) {
            checkIceberg(order);
        }
        if (order.mayRest()) {
            openOrders.checkRoomFor(order);
        }
        venue.memory.checkOrder(order);
        order.setReservedMark(venue);
        risk.check(order);
        checkPostOnly(order);
        if (order.timeInForce == TimeInForce.FillOrKill) {
            checkFillOrKill(order);
        }

        outputs.accepted(order);
        openOrders.add(order);
        charge(session, matching.enter(order), Case.MEETINGS_CHARGED);
    }

    void cancel(Session session, CancelOrderDecoder request) {
        cancelling.cancelAsRequested(target(session, request));
    }

    void massCancel(Session session, MassCancelDecoder request) {
        boolean finished = cancelling.cancelMany(List.of(session), target(session, request), CancelReason.MassCancel);
        outputs.massCancelled(session, cancelling.cancelledInRecord(), !finished);
    }

    /** The order that the request would cancel, once it has passed its checks. */
    Order target(Session session, CancelOrderDecoder request) {
        Order order = Venue.found(session.ordersByRef.get(request.orderRef()), RejectReason.UnknownOrder);
        require(order.instrument.status != InstrumentStatus.Halted, RejectReason.InstrumentNotOpen);
        return order;
    }

    /** The instrument on which the request would cancel, once it has passed its checks. */
    int target(Session session, MassCancelDecoder request) {
        int id = request.instrumentId();
        if (id != Cancelling.ALL_INSTRUMENTS) {
            require(venue.instrument(id).status != InstrumentStatus.Halted, RejectReason.InstrumentNotOpen);
        }
        require(!cancelling.isUnfinished(session, id), RejectReason.CancelUnfinished);
        return id;
    }

    void replace(Session session, ReplaceOrderDecoder request) {
        checkDeadline(session, request.deadline());
        Order order = Venue.found(session.ordersByRef.get(request.orderRef()), RejectReason.UnknownOrder);
        require(order.instrument.status == InstrumentStatus.Open, RejectReason.InstrumentNotOpen);
        long price = request.price();
        long total = request.quantity();
        order.instrument.checkTerms(order, price, price, total);
        require(order.display == 0 || total <= ICEBERG_RATIO * order.display, RejectReason.InvalidDisplayQuantity);
        checkShownNotional(order, price);
        if (total <= order.filled) {
            cancelling.cancelAsRequested(order);
            return;
        }
        long open = total - order.filled;
        boolean onlyLowers = price == order.price && open < order.open;
        long reservedMark = onlyLowers ? order.reservedMark : checkedInPlaceOf(order, price, open).reservedMark;

        boolean keepsPlace = onlyLowers && order.instrument.rules >= 2;
        cancelling.showAtMost(order, keepsPlace ? open : 0);
        order.amend(price, open, reservedMark);
        outputs.replaced(order, keepsPlace);
        if (!keepsPlace) {
            charge(session, matching.enter(order), Case.MEETINGS_CHARGED);
        }
    }

    private Order checkedInPlaceOf(Order old, long price, long open) {
        Order candidate = new Order(old.id, old.account, old.instrument, old.side, price, open);
        candidate.session = old.session;
        candidate.timeInForce = old.timeInForce;
        candidate.reduceOnly = old.reduceOnly;
        candidate.setReservedMark(venue);
        old.release();
        try {
            risk.check(candidate);
        } finally {
            old.reserve();
        }
        checkPostOnly(candidate);
        return candidate;
    }

    private void checkDeadline(Session session, long deadlineNanos) {
        venue.check(
                deadlineNanos == 0 || !session.outdated,
                RejectReason.DeadlinePassed,
                Case.DEADLINE_FROM_ANOTHER_TIMELINE);
        require(deadlineNanos == 0 || venue.nowNanos <= deadlineNanos, RejectReason.DeadlinePassed);
    }

    private static boolean hasValidFields(NewOrderDecoder request, Instrument instrument) {
        boolean known = Numbers.isKnown(request.side())
                && Numbers.isKnown(request.orderType())
                && Numbers.isKnown(request.timeInForce())
                && Numbers.isKnown(request.selfTradeRule())
                && Numbers.isKnown(request.reduceOnly());
        boolean immediate = request.timeInForce() == TimeInForce.ImmediateOrCancel
                || request.timeInForce() == TimeInForce.FillOrKill;
        return known
                && (request.orderType() == OrderType.Limit || request.price() == 0 && immediate)
                && (request.reduceOnly() == Flag.No || instrument.perpetual);
    }

    private long marketPrice(Position position, NewOrderDecoder request) {
        Instrument instrument = position.instrument;
        boolean closing = position.isClosedBy(request.side(), request.quantity());
        venue.countIf(closing, Case.CLOSING_MARKET_ORDER);
        long widthBps =
                closing ? Math.min(instrument.bandBps, instrument.maintenanceMarginBps / 2) : instrument.bandBps;
        return instrument.bandEdge(request.side(), widthBps);
    }

    private long priceAtMarket(Order order) {
        Instrument book = order.instrument;
        long price = order.crossed() == null ? book.reference : order.crossed().price;
        if (Numbers.between(order.open, 1, book.maxQuantity)) {
            boolean atMarket = book.down(price, order.open) < book.minNotional;
            boolean atEdge = book.down(order.price, order.open) < book.minNotional;
            venue.countIf(atMarket && !atEdge, Case.MARKET_ORDER_TOO_SMALL_ONLY_AT_THE_MARKET);
            venue.countIf(atEdge && !atMarket, Case.MARKET_ORDER_TOO_SMALL_ONLY_AT_THE_EDGE);
        }
        return price;
    }

    private void checkIceberg(Order order) {
        boolean valid = order.mayRest()
                && Numbers.between(order.display, 1, order.open - 1)
                && order.display % order.instrument.lot == 0
                && order.open <= ICEBERG_RATIO * order.display;
        require(valid, RejectReason.InvalidDisplayQuantity);
        openOrders.checkRoomForIceberg(order.account);
        checkShownNotional(order, order.price);
    }

    private void checkShownNotional(Order order, long price) {
        boolean enough =
                order.display == 0 || order.instrument.down(price, order.display) >= order.instrument.minNotional;
        venue.check(enough, RejectReason.NotionalTooSmall, Case.ICEBERG_SHOWS_TOO_LITTLE);
    }

    private static void checkPostOnly(Order order) {
        require(order.timeInForce != TimeInForce.PostOnly || order.crossed() == null, RejectReason.WouldTake);
    }

    private void checkFillOrKill(Order order) {
        boolean cutShort = venue.isCutShort(order);
        Walk walk = new Walk(order, cutShort ? Matching.FEW_MEETINGS : Matching.MAX_MEETINGS);
        require(walk.fills() || !cutShort || walk.meetings < Matching.FEW_MEETINGS, RejectReason.RateLimit);
        if (walk.meetings == Matching.MAX_MEETINGS) {
            venue.count(walk.fills() ? Case.FILL_OR_KILL_FILLS_AT_LAST_MEETING : Case.FILL_OR_KILL_OUT_OF_MEETINGS);
        }
        if (!walk.fills()) {
            charge(order.session, walk.meetings, Case.WALK_CHARGED);
            throw new Rejection(RejectReason.WouldNotFill, 0);
        }
    }

    private void charge(Session session, int meetings, Case charged) {
        int units = meetings / MEETINGS_PER_UNIT;
        venue.countIf(units > 0 && session.isRateLimited(), charged);
        venue.countIf(units > session.burst && session.isRateLimited(), Case.CHARGE_CAPPED_AT_BURST);
        session.spendOnMeetings(units, venue.nowNanos);
        if (units > 0) {
            long now = venue.nowNanos;
            long times = 1 + Math.max(0, venue.dueNanos - now - Numbers.SECOND / 2) / 3_000_000;
            venue.countIf(times > 1, Case.MEETINGS_DEARER);
            session.account.dueNanos = Math.max(session.account.dueNanos, now) + units * 80_000L * times;
            venue.dueNanos = Math.max(venue.dueNanos, now) + units * 24_000L;
        }
    }
}
