package meridian.core.trading;

import static meridian.core.store.Table.NONE;

import meridian.core.state.Accounts;
import meridian.core.state.Books;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.OpenOrders;
import meridian.core.state.Orders;
import meridian.core.state.Sessions;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Input;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Checks new orders and replaces, in the order of docs/rules.md. A check or a handler returns null if all is well. */
public final class OrderEntry {
    private final Venue venue;
    private final Accounts accounts;
    private final Sessions sessions;
    private final Instruments instruments;
    private final Orders orders;
    private final OpenOrders openOrders;
    private final Books books;
    private final Risk risk;
    private final Matching matching;
    private final Cancels cancels;
    private final Responses responses;

    OrderEntry(State state, Risk risk, Matching matching, Cancels cancels, Responses responses) {
        this.venue = state.venue;
        this.accounts = state.accounts;
        this.sessions = state.sessions;
        this.instruments = state.instruments;
        this.orders = state.orders;
        this.openOrders = state.openOrders;
        this.books = state.books;
        this.risk = risk;
        this.matching = matching;
        this.cancels = cancels;
        this.responses = responses;
    }

    public RejectReason onNewOrder(int session, long clientOrderId, NewOrderDecoder request) {
        RejectReason refusal = admit(session, request.deadline());
        if (refusal != null) {
            return refusal;
        }
        Instrument instrument = instruments.find(request.instrumentId());
        refusal = checkFields(instrument, request);
        if (refusal != null) {
            return refusal;
        }
        int account = sessions.account(session);
        long price = request.orderType() == OrderType.Market ? instrument.bandEdge(request.side()) : request.price();
        refusal = checkOrder(account, instrument, price, request);
        if (refusal != null) {
            return refusal;
        }
        int order = orders.create(venue.sequence(), account, instrument, request.side(), price);
        orders.setOrigin(order, session, clientOrderId, request);
        risk.setOpen(instrument, order, request.quantity());
        responses.accepted(order);
        matching.match(instrument, order);
        return null;
    }

    public RejectReason onReplace(int session, long clientOrderId, ReplaceOrderDecoder request) {
        RejectReason refusal = admit(session, request.deadline());
        if (refusal != null) {
            return refusal;
        }
        int order = openOrders.find(session, request.orderRef());
        if (order == NONE) {
            return RejectReason.UnknownOrder;
        }
        Instrument instrument = instruments.listed(orders.instrument(order));
        long price = request.price();
        refusal = checkReplacement(instrument, order, price, request.quantity());
        if (refusal != null) {
            return refusal;
        }
        long open = request.quantity() - orders.filled(order);
        if (open <= 0) {
            cancels.cancel(instrument, order, clientOrderId, CancelReason.Requested);
        } else if (price == orders.price(order) && open < orders.open(order)) {
            reduce(instrument, order, clientOrderId, open);
        } else {
            return amend(instrument, order, clientOrderId, price, open);
        }
        return null;
    }

    private void reduce(Instrument instrument, int order, long clientOrderId, long open) {
        boolean keepsPlace = instrument.rules().reductionKeepsPlace();
        risk.setOpen(instrument, order, open);
        responses.replaced(order, clientOrderId, keepsPlace);
        if (!keepsPlace) {
            cancels.withdraw(instrument, order, orders.shown(order));
            matching.match(instrument, order);
        } else if (open < orders.shown(order)) {
            cancels.withdraw(instrument, order, orders.shown(order) - open);
        }
    }

    private RejectReason amend(Instrument instrument, int order, long clientOrderId, long price, long open) {
        long openBefore = orders.open(order);
        Side side = orders.side(order);
        risk.setOpen(instrument, order, 0); // Risk judges the new order as if the old one were gone.
        RejectReason refusal =
                risk.check(orders.account(order), instrument, side, price, open, orders.isReduceOnly(order));
        if (refusal == null) {
            refusal = checkPostOnly(instrument, side, price, orders.timeInForce(order));
        }
        if (refusal != null) {
            risk.setOpen(instrument, order, openBefore);
            return refusal;
        }
        cancels.withdraw(instrument, order, orders.shown(order));
        orders.setPrice(order, price);
        risk.setOpen(instrument, order, open);
        responses.replaced(order, clientOrderId, false);
        matching.match(instrument, order);
        return null;
    }

    private RejectReason admit(int session, long deadlineNanos) {
        if (deadlineNanos != 0 && venue.nowNanos() > deadlineNanos) {
            return RejectReason.DeadlinePassed;
        }
        if (!sessions.takeAllowance(session, venue.nowNanos())) {
            return RejectReason.RateLimit;
        }
        return accounts.isBlocked(accounts.check(sessions.account(session))) ? RejectReason.AccountBlocked : null;
    }

    private static RejectReason checkFields(Instrument instrument, NewOrderDecoder request) {
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        if (instrument.status() != InstrumentStatus.Open) {
            return RejectReason.InstrumentNotOpen;
        }
        boolean valid = Input.isValid(request.side(), Side.SBE_UNKNOWN)
                && Input.isValid(request.timeInForce(), TimeInForce.SBE_UNKNOWN)
                && Input.isValid(request.selfTradeRule(), SelfTradeRule.SBE_UNKNOWN)
                && (request.reduceOnly() == Flag.No || request.reduceOnly() == Flag.Yes && instrument.isPerpetual())
                && (request.orderType() == OrderType.Limit
                        || request.orderType() == OrderType.Market
                                && request.price() == 0
                                && !Matching.mayRest(request.timeInForce()));
        if (!valid) {
            return RejectReason.InvalidField;
        }
        return instrument.rules().allowsDisplay(request.displayQuantity()) ? null : RejectReason.FeatureNotActive;
    }

    private RejectReason checkOrder(int account, Instrument instrument, long price, NewOrderDecoder request) {
        Side side = request.side();
        long quantity = request.quantity();
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        TimeInForce timeInForce = request.timeInForce();
        boolean mayRest = Matching.mayRest(timeInForce);

        RejectReason refusal = checkTerms(instrument, side, price, quantity, reduceOnly);
        if (refusal == null) {
            refusal = instrument
                    .rules()
                    .checkNewDisplay(
                            request.displayQuantity(), quantity, instrument.lotSize(), mayRest, openOrders.icebergs());
        }
        if (refusal == null && mayRest && accounts.openOrders(account) >= accounts.maxOpenOrders(account)) {
            refusal = RejectReason.TooManyOpenOrders;
        }
        if (refusal == null) {
            refusal = risk.check(account, instrument, side, price, quantity, reduceOnly);
        }
        if (refusal == null) {
            refusal = checkPostOnly(instrument, side, price, timeInForce);
        }
        if (refusal == null
                && timeInForce == TimeInForce.FillOrKill
                && !matching.wouldFill(instrument, account, side, price, quantity, request.selfTradeRule())) {
            refusal = RejectReason.WouldNotFill;
        }
        return refusal;
    }

    private RejectReason checkReplacement(Instrument instrument, int order, long price, long total) {
        if (instrument.status() != InstrumentStatus.Open) {
            return RejectReason.InstrumentNotOpen;
        }
        RejectReason refusal = checkTerms(instrument, orders.side(order), price, total, orders.isReduceOnly(order));
        return refusal != null ? refusal : instrument.rules().checkReplacedDisplay(orders.display(order), total);
    }

    private static RejectReason checkTerms(
            Instrument instrument, Side side, long price, long quantity, boolean reduceOnly) {
        if (price <= 0 || price > instrument.maxPrice() || price % instrument.tickSize() != 0) {
            return RejectReason.InvalidPrice;
        }
        if (quantity <= 0 || quantity > instrument.maxQuantity() || quantity % instrument.lotSize() != 0) {
            return RejectReason.InvalidQuantity;
        }
        long notional = instrument.notional(price, quantity);
        if (notional < instrument.minNotional() && !reduceOnly) {
            return RejectReason.NotionalTooSmall;
        }
        if (notional > instrument.maxNotional()) {
            return RejectReason.NotionalTooLarge;
        }
        return Sides.reaches(side, instrument.bandEdge(side), price) ? null : RejectReason.OutsidePriceBand;
    }

    private RejectReason checkPostOnly(Instrument instrument, Side side, long price, TimeInForce timeInForce) {
        return timeInForce == TimeInForce.PostOnly && books.crosses(instrument, side, price)
                ? RejectReason.WouldTake
                : null;
    }
}
