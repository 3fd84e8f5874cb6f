package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtLeast;

import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TimeInForce;

/** New orders and replaces: sections 4 and 5, with what version 2 adds in section 10. */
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
        Order order = draft(session, tradable(request.instrumentId()), request);
        check(order);
        outputs.accepted(order);
        openOrders.add(order);
        enter(order);
    }

    /** Check 1. */
    Instrument tradable(int instrumentId) {
        Instrument instrument = venue.instrument(instrumentId);
        require(
                instrument.status == InstrumentStatus.Open || instrument.status == InstrumentStatus.Auction,
                RejectReason.InstrumentNotOpen);
        return instrument;
    }

    /** Checks 2 and 3. */
    Order draft(Session session, Instrument instrument, NewOrderDecoder request) {
        require(hasValidFields(request, instrument), RejectReason.InvalidField);
        require(instrument.rules >= 2 || request.displayQuantity() == 0, RejectReason.FeatureNotActive);
        Order order = new Order(
                venue.sequence, session.account, instrument, request.side(), request.price(), request.quantity());
        order.session = session;
        order.ref = session.requests;
        order.atMarket = request.orderType() == OrderType.Market;
        order.timeInForce = request.timeInForce();
        order.selfTradeRule = request.selfTradeRule();
        order.reduceOnly = request.reduceOnly() == Flag.Yes;
        order.display = request.displayQuantity();
        return order;
    }

    /** Checks 4 to 10. */
    void check(Order order) {
        checkAuction(order);
        checkTerms(order);
        checkRoom(order);
        checkNewAgainstRiskAndBook(order);
    }

    void checkAuction(Order order) {
        require(order.mayRest() || order.instrument.auction == null, RejectReason.NotInAuction);
    }

    /** Checks 4 to 6. */
    void checkTerms(Order order) {
        if (order.atMarket) {
            order.price = marketPrice(order);
        }
        order.instrument.checkTerms(
                order, order.price, order.atMarket ? priceAtMarket(order) : order.price, order.open);
        if (order.display != 0) {
            checkIceberg(order);
        }
    }

    /** Check 7. */
    void checkRoom(Order order) {
        if (order.mayRest() || order.waits()) {
            openOrders.checkRoomFor(order);
        }
        venue.memory.checkOrder(order);
    }

    /** Checks 8 to 10 of a new order, with the second try that a close has. */
    void checkNewAgainstRiskAndBook(Order order) {
        if (venue.version >= 6 && order.reduceOnly && !order.mayRest() && isObstructed(order, order.open)) {
            Way way = new Way(order);
            way.clearOfExcess(order.open, venue.versionChangedAt);
            order.price = order.atMarket ? marketPrice(order) : order.price;
            checkThrough(way, order, Case.EXCESS_SET_ASIDE_FOR_CLOSE);
            return;
        }
        boolean mayTryAgain = venue.version == 5
                && order.reduceOnly
                && !order.mayRest()
                && order.open <= order.position.opposite(order.side)
                && !order.position.isClosedBy(order.side, order.open);
        order.setReservation(venue);
        if (!mayTryAgain || Rejection.reasonOf(() -> risk.check(order)) == null) {
            checkRiskAndBook(order);
            return;
        }
        Way way = new Way(order);
        way.clearOfPlainOrders(false, venue.versionChangedAt);
        if (!order.position.isClosedBy(order.side, order.open)) {
            way.clearOfPlainOrders(true, venue.versionChangedAt);
        }
        checkThrough(way, order, Case.WAY_MADE_FOR_CLOSE);
    }

    /** From version 6, for a reduce-only order of that quantity. */
    boolean isObstructed(Order order, long quantity) {
        long opposite = order.position.opposite(order.side);
        if (!Numbers.between(quantity, 1, opposite) || order.position.open(order.side) + quantity <= opposite) {
            return false;
        }
        if (order.mayRest() || order.position.reducing(order.side) > 0) {
            return true;
        }
        long price = order.atMarket ? order.instrument.bandEdge(order.side) : order.price;
        Order trial = new Order(order.id, order.account, order.instrument, order.side, price, quantity);
        trial.session = order.session;
        trial.reduceOnly = true;
        trial.setReservation(venue);
        return Rejection.reasonOf(() -> risk.check(trial)) != null;
    }

    private void checkThrough(Way way, Order order, Case ifPassed) {
        charge(order.session, way.lookedAt / 10, Case.MEETINGS_CHARGED);
        boolean passed = false;
        try {
            checkRiskAndBook(order);
            passed = true;
            venue.count(ifPassed);
        } finally {
            way.finish(passed, cancelling);
        }
    }

    /** Checks 8 to 10. */
    void checkRiskAndBook(Order order) {
        order.setReservation(venue);
        risk.check(order);
        checkBesideStopLosses(order);
        checkPostOnly(order);
        if (order.timeInForce == TimeInForce.FillOrKill) {
            checkFillOrKill(order);
        }
    }

    /** Trims for an open order, matches it, and charges for its meetings, whose number it returns. */
    int enter(Order order) {
        int meetings = matching.enter(order);
        int forLooking = venue.version >= 7 && !venue.releasing ? matching.lookedAt / 10 : 0;
        charge(order.session, meetings + forLooking, Case.MEETINGS_CHARGED);
        return meetings;
    }

    int lookedAtInTrimming() {
        return matching.lookedAt;
    }

    /** From check 2 of a replace on, for an order that rests.
     *
     * @param outcome whether the order's own session has asked */
    void replace(Order order, long price, long total, boolean outcome) {
        if (venue.version < 5 || !Numbers.between(total, 1, order.filled)) {
            order.instrument.checkTerms(order, price, price, total);
            require(order.display == 0 || total <= ICEBERG_RATIO * order.display, RejectReason.InvalidDisplayQuantity);
            checkShownNotional(order, price);
        }
        if (total <= order.filled) {
            cancelling.cancelAsRequested(order, outcome);
            return;
        }
        long open = total - order.filled;
        boolean onlyLowers = price == order.price && open < order.open;
        if (!onlyLowers) {
            venue.attachments.checkReplace(order, price, total, 0);
        }
        Order reserving = onlyLowers ? order : checkedInPlaceOf(order, price, open);

        boolean staysMaker = venue.version >= 5 && order.timeInForce == TimeInForce.PostOnly && order.crossed() != null;
        boolean keepsPlace = onlyLowers && (order.instrument.rules >= 2 || staysMaker);
        venue.countIf(keepsPlace && order.instrument.rules == 1, Case.CROSSED_POST_ONLY_KEEPS_PLACE);
        cancelling.showAtMost(order, keepsPlace ? open : 0);
        order.amend(price, open, reserving);
        outputs.replaced(order, keepsPlace, outcome);
        venue.tags.onReplaced(order);
        if (!keepsPlace) {
            enter(order);
        }
    }

    private Order checkedInPlaceOf(Order old, long price, long open) {
        Order candidate = new Order(old.id, old.account, old.instrument, old.side, price, open);
        candidate.session = old.session;
        candidate.timeInForce = old.timeInForce;
        candidate.reduceOnly = old.reduceOnly;
        candidate.setReservation(venue);
        old.release();
        try {
            risk.check(candidate);
            checkBesideStopLosses(candidate);
        } finally {
            old.reserve();
        }
        checkPostOnly(candidate);
        return candidate;
    }

    void checkDeadline(Session session, long deadlineNanos) {
        venue.countIf(deadlineNanos != 0 && session.outdated, Case.DEADLINE_FROM_ANOTHER_TIMELINE);
        if (venue.version >= 5 && deadlineNanos != 0) {
            long magnitude = Math.abs(deadlineNanos);
            require(venue.nowNanos <= magnitude, RejectReason.DeadlinePassed, magnitude, venue.nowNanos);
            boolean canBeJudged =
                    venue.isTimelineMeasured && magnitude - venue.timelineStartNanos >= 1_500 * Numbers.MILLION;
            require(!session.outdated && (deadlineNanos > 0 || canBeJudged), RejectReason.VenueRestarted);
            venue.countIf(deadlineNanos < 0, Case.DOUBTED_DEADLINE_HOLDS);
            return;
        }
        require(
                deadlineNanos == 0 || (!session.outdated && venue.nowNanos <= deadlineNanos),
                RejectReason.DeadlinePassed,
                deadlineNanos,
                venue.nowNanos);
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

    private long marketPrice(Order order) {
        if (venue.version >= 6) {
            return order.instrument.perpetual ? risk.affordablePrice(order) : order.instrument.bandEdge(order.side);
        }
        boolean closing = venue.version >= 5
                ? Numbers.between(order.open, 1, order.position.opposite(order.side))
                : order.position.isClosedBy(order.side, order.open);
        venue.countIf(closing, Case.CLOSING_MARKET_ORDER);
        return closing ? order.instrument.closingEdge(order.side) : order.instrument.bandEdge(order.side);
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
        if (order.display != 0) {
            long shown = order.instrument.down(price, order.display);
            venue.countIf(shown < order.instrument.minNotional, Case.ICEBERG_SHOWS_TOO_LITTLE);
            requireAtLeast(shown, order.instrument.minNotional, RejectReason.NotionalTooSmall);
        }
    }

    private void checkBesideStopLosses(Order order) {
        boolean onlyRests =
                order.stage == Order.Stage.ACTIVE && !order.reduceOnly && order.mayRest() && order.crossed() == null;
        if (venue.version < 7 || !onlyRests || order.position.reducing(order.side) == 0) {
            return;
        }
        long stopLosses = order.account.reduceOnlyOrders(order.instrument, order.side).stream()
                .filter(other -> other.isStopLossReleasedAfter(venue.versionChangedAt))
                .mapToLong(other -> other.open)
                .sum();
        long free = order.position.opposite(order.side)
                - stopLosses
                - (order.isQuote() ? order.position.plain(order.side) : 0);
        if (stopLosses > 0 && order.open > free) {
            venue.count(Case.RESTING_ORDER_WOULD_TAKE_FROM_STOP_LOSS);
            throw new Rejection(RejectReason.WouldNotReduce, 0, free, order.open);
        }
    }

    private static void checkPostOnly(Order order) {
        if (order.timeInForce == TimeInForce.PostOnly && order.crossed() != null) {
            throw new Rejection(RejectReason.WouldTake, 0, order.crossed().price, order.price);
        }
    }

    private void checkFillOrKill(Order order) {
        boolean cutShort = venue.isCutShort(order);
        Walk walk = new Walk(venue, order, Walk.ANY_AMOUNT);
        require(walk.fills() || !cutShort || walk.meetings < Matching.FEW_MEETINGS, RejectReason.RateLimit);
        if (walk.meetings == Matching.MAX_MEETINGS) {
            venue.count(walk.fills() ? Case.FILL_OR_KILL_FILLS_AT_LAST_MEETING : Case.FILL_OR_KILL_OUT_OF_MEETINGS);
        }
        if (!walk.fills()) {
            charge(order.session, walk.meetings, Case.WALK_CHARGED);
            throw new Rejection(RejectReason.WouldNotFill, 0);
        }
    }

    void charge(Session session, int meetings, Case charged) {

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
