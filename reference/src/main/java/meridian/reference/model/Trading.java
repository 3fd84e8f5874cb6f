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
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;

/** A trader's four requests: sections 4 and 5, with what version 2 adds in section 10. */
final class Trading {
    private static final int ICEBERG_RATIO = 100;
    private static final int MAX_ICEBERGS = 20_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Matching matching;

    Trading(Venue venue, Outputs outputs, Matching matching) {
        this.venue = venue;
        this.outputs = outputs;
        this.matching = matching;
    }

    void newOrder(Session session, NewOrderDecoder request) {
        session.admit(request.deadline(), venue.nowNanos);
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status == InstrumentStatus.Open, RejectReason.InstrumentNotOpen);
        require(hasValidFields(request, instrument), RejectReason.InvalidField);
        require(instrument.rules >= 2 || request.displayQuantity() == 0, RejectReason.FeatureNotActive);

        long price = request.orderType() == OrderType.Market ? instrument.bandEdge(request.side()) : request.price();
        Order order = new Order(venue.sequence, session.account, instrument, request.side(), price, request.quantity());
        order.session = session;
        order.ref = session.requests;
        order.timeInForce = request.timeInForce();
        order.selfTradeRule = request.selfTradeRule();
        order.reduceOnly = request.reduceOnly() == Flag.Yes;
        order.display = request.displayQuantity();

        instrument.checkTerms(order.side, price, order.open, order.reduceOnly);
        if (order.display != 0) {
            checkIceberg(order);
        }
        require(
                !order.mayRest() || order.account.openOrders < order.account.maxOpenOrders,
                RejectReason.TooManyOpenOrders);
        Risk.check(order, venue.nowNanos);
        checkPostOnly(order);
        require(order.timeInForce != TimeInForce.FillOrKill || wouldFill(order), RejectReason.WouldNotFill);

        outputs.accepted(order);
        matching.open(order);
        matching.match(order);
    }

    void cancel(Session session, CancelOrderDecoder request) {
        Order order = Venue.found(session.ordersByRef.get(request.orderRef()), RejectReason.UnknownOrder);
        require(order.instrument.status != InstrumentStatus.Halted, RejectReason.InstrumentNotOpen);
        matching.cancel(order, CancelReason.Requested, true);
    }

    void massCancel(Session session, MassCancelDecoder request) {
        int instrumentId = request.instrumentId();
        if (instrumentId != 0) {
            require(venue.instrument(instrumentId).status != InstrumentStatus.Halted, RejectReason.InstrumentNotOpen);
        }
        List<Order> orders = session.ordersByRef.values().stream()
                .filter(order -> instrumentId == 0 || order.instrument.id == instrumentId)
                .toList();
        matching.cancelAll(orders, CancelReason.MassCancel);
        outputs.massCancelled(session, orders.size());
    }

    void replace(Session session, ReplaceOrderDecoder request) {
        session.admit(request.deadline(), venue.nowNanos);
        Order order = Venue.found(session.ordersByRef.get(request.orderRef()), RejectReason.UnknownOrder);
        require(order.instrument.status == InstrumentStatus.Open, RejectReason.InstrumentNotOpen);
        long price = request.price();
        long total = request.quantity();
        order.instrument.checkTerms(order.side, price, total, order.reduceOnly);
        require(order.display == 0 || total <= ICEBERG_RATIO * order.display, RejectReason.InvalidDisplayQuantity);
        if (total <= order.filled) {
            matching.cancel(order, CancelReason.Requested, true);
            return;
        }
        long open = total - order.filled;
        boolean onlyLowers = price == order.price && open < order.open;
        if (!onlyLowers) {
            checkInPlaceOf(order, price, open);
        }

        boolean keepsPlace = onlyLowers && order.instrument.rules >= 2;
        matching.showAtMost(order, keepsPlace ? open : 0);
        order.amend(price, open);
        outputs.replaced(order, keepsPlace);
        if (!keepsPlace) {
            matching.match(order);
        }
    }

    private void checkInPlaceOf(Order old, long price, long open) {
        Order candidate = new Order(old.id, old.account, old.instrument, old.side, price, open);
        candidate.session = old.session;
        candidate.timeInForce = old.timeInForce;
        candidate.reduceOnly = old.reduceOnly;
        old.release();
        try {
            Risk.check(candidate, venue.nowNanos);
        } finally {
            old.reserve();
        }
        checkPostOnly(candidate);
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

    private void checkIceberg(Order order) {
        boolean valid = order.mayRest()
                && Numbers.between(order.display, 1, order.open - 1)
                && order.display % order.instrument.lot == 0
                && order.open <= ICEBERG_RATIO * order.display;
        require(valid, RejectReason.InvalidDisplayQuantity);
        require(venue.restingIcebergs.size() < MAX_ICEBERGS, RejectReason.TooManyIcebergs);
    }

    private static void checkPostOnly(Order order) {
        require(order.timeInForce != TimeInForce.PostOnly || Matching.crossed(order) == null, RejectReason.WouldTake);
    }

    private static boolean wouldFill(Order order) {
        long[] sum = {0};
        order.instrument.side(Numbers.opposite(order.side)).walk(Matching.MATCH_LIMIT, resting -> {
            boolean own = resting.account == order.account;
            if (!order.crosses(resting.price) || own && order.selfTradeRule != SelfTradeRule.CancelResting) {
                return false;
            }
            sum[0] += own || resting.reduceOnly ? 0 : resting.shown;
            return sum[0] < order.open;
        });
        return sum[0] >= order.open;
    }
}
