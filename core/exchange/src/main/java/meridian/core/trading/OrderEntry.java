package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.Assets;
import meridian.core.state.Books;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Sides;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.core.wire.Input;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Checks new orders and replaces, in the order of docs/rules.md. A check or a handler returns null if all is well. */
public final class OrderEntry {
    /** On one position. It bounds the work of trimming them. */
    private static final int MAX_REDUCE_ONLY = 100;

    private static final int ORDERS_OF_A_LARGE_ACCOUNT = 100;

    private final Venue venue;
    private final Instruments instruments;
    private final OpenOrders openOrders;
    private final Footprint footprint;
    private final Books books;
    private final Risk risk;
    private final Matching matching;
    private final FillOrKill fillOrKill;
    private final Cancels cancels;
    private final Responses responses;

    OrderEntry(State state, Risk risk, Matching matching, Cancels cancels, Responses responses) {
        this.venue = state.venue;
        this.instruments = state.instruments;
        this.openOrders = state.openOrders;
        this.footprint = state.footprint;
        this.books = state.books;
        this.risk = risk;
        this.matching = matching;
        this.fillOrKill = new FillOrKill(state);
        this.cancels = cancels;
        this.responses = responses;
    }

    /** As for a replace, the ticket holds only the sender's session and account so far. */
    public RejectReason onNewOrder(Ticket ticket, long clientOrderId, OrderRequest request) {
        if (isLate(ticket, request.deadline())) {
            return RejectReason.DeadlinePassed;
        }
        Instrument instrument = instruments.find(request.instrumentId());
        RejectReason refusal = checkFields(instrument, request);
        if (refusal != null) {
            return refusal;
        }
        Side side = request.side();
        ticket.prepare(instrument, side);
        long price = request.orderType() == OrderType.Market
                ? marketPrice(ticket, side, request.quantity())
                : request.price();
        refusal = checkOrder(ticket, side, price, request);
        if (refusal != null) {
            return refusal;
        }
        ticket.create(side, price);
        footprint.countOrder(Matching.mayRest(request.timeInForce()), mayBringBalance(instrument, side));
        ticket.order.setOrigin(ticket.session.id(), clientOrderId, request.timeInForce(), request.selfTradeRule());
        ticket.order.setConditions(request.reduceOnly() == Flag.Yes, request.displayQuantity());
        risk.reserve(ticket, request.quantity());
        responses.accepted(ticket);
        matching.match(ticket);
        return null;
    }

    public RejectReason onReplace(Ticket ticket, long clientOrderId, ReplaceRequest request) {
        if (isLate(ticket, request.deadline())) {
            return RejectReason.DeadlinePassed;
        }
        if (!ticket.pickUpOwn(request.orderRef())) {
            return RejectReason.UnknownOrder;
        }
        Order order = ticket.order;
        long price = request.price();
        RejectReason refusal = checkReplacement(ticket.instrument(), order, price, request.quantity());
        if (refusal != null) {
            return refusal;
        }
        long open = request.quantity() - order.filled();
        if (open <= 0) {
            cancels.cancel(ticket, clientOrderId, CancelReason.Requested);
        } else if (price == order.price() && open < order.open()) {
            reduce(ticket, clientOrderId, open);
        } else {
            return amend(ticket, clientOrderId, price, open);
        }
        return null;
    }

    private void reduce(Ticket ticket, long clientOrderId, long open) {
        Order order = ticket.order;
        boolean keepsPlace = ticket.instrument().rules().reductionKeepsPlace();
        risk.setOpen(ticket, open);
        responses.replaced(ticket, clientOrderId, keepsPlace);
        if (!keepsPlace) {
            cancels.withdraw(ticket, order.shown());
            matching.match(ticket);
            return;
        }
        if (open < order.shown()) {
            cancels.withdraw(ticket, order.shown() - open);
        }
        order.save();
    }

    private RejectReason amend(Ticket ticket, long clientOrderId, long price, long open) {
        Order order = ticket.order;
        long openBefore = order.open();
        Side side = order.side();
        risk.setOpen(ticket, 0); // Risk judges the new order as if the old one were gone.
        RejectReason refusal = risk.check(ticket, side, price, open, order.isReduceOnly(), true);
        if (refusal == null) {
            refusal = checkPostOnly(ticket.instrument(), side, price, order.timeInForce());
        }
        if (refusal != null) {
            risk.setOpen(ticket, openBefore);
            return refusal;
        }
        cancels.withdraw(ticket, order.shown());
        order.setPrice(price);
        risk.reserve(ticket, open);
        responses.replaced(ticket, clientOrderId, false);
        matching.match(ticket);
        return null;
    }

    private boolean isLate(Ticket ticket, long deadlineNanos) {
        return deadlineNanos != 0 && (venue.nowNanos() > deadlineNanos || ticket.session.isOutdated());
    }

    /** A closing order stays near the mark, so that any healthy account can afford it. */
    private static long marketPrice(Ticket ticket, Side side, long quantity) {
        Instrument instrument = ticket.instrument();
        return instrument.isPerpetual() && Risk.isClosing(ticket.position, side, quantity)
                ? instrument.edge(side, Math.min(instrument.bandBps(), instrument.maintenanceMarginBps() / 2))
                : instrument.bandEdge(side);
    }

    /** The price that a market order would meet first, or the reference price if it would meet none. */
    private long firstPrice(Instrument instrument, Side side, long limit) {
        return books.crosses(instrument, side, limit)
                ? instrument.bestPrice(Sides.opposite(side))
                : instrument.referencePrice();
    }

    private static RejectReason checkFields(Instrument instrument, OrderRequest request) {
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

    private RejectReason checkOrder(Ticket ticket, Side side, long price, OrderRequest request) {
        Instrument instrument = ticket.instrument();
        Account account = ticket.account;
        long quantity = request.quantity();
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        TimeInForce timeInForce = request.timeInForce();
        boolean mayRest = Matching.mayRest(timeInForce);

        long priceForMinimum = request.orderType() == OrderType.Market ? firstPrice(instrument, side, price) : price;
        RejectReason refusal = checkTerms(instrument, side, price, priceForMinimum, quantity, reduceOnly, mayRest);
        if (refusal == null) {
            refusal = instrument
                    .rules()
                    .checkNewDisplay(
                            request.displayQuantity(),
                            quantity,
                            instrument.lotSize(),
                            mayRest,
                            request.displayQuantity() == 0 || account.icebergs() < account.maxIcebergs(),
                            openOrders.icebergs());
        }
        if (refusal == null) {
            refusal = checkSlice(instrument, price, request.displayQuantity());
        }
        if (refusal == null && mayRest) {
            refusal = checkRoom(account, instrument, reduceOnly);
        }
        boolean newHolding = instrument.isPerpetual() ? !ticket.position.exists() : mayBringBalance(instrument, side);
        if (refusal == null && !footprint.fitsOrder(isLarge(account), mayRest, newHolding)) {
            refusal = RejectReason.VenueFull;
        }
        if (refusal == null) {
            refusal = risk.check(ticket, side, price, quantity, reduceOnly, mayRest);
        }
        if (refusal == null) {
            refusal = checkPostOnly(instrument, side, price, timeInForce);
        }
        if (refusal == null && timeInForce == TimeInForce.FillOrKill) {
            boolean cutShort = matching.cutsShort(account.id());
            int most = Matching.mostMeetings(cutShort);
            if (!fillOrKill.wouldFill(instrument, account.id(), side, price, quantity, request.selfTradeRule(), most)) {
                matching.charge(ticket, fillOrKill.meetings());
                refusal =
                        cutShort && fillOrKill.meetings() == most ? RejectReason.RateLimit : RejectReason.WouldNotFill;
            }
        }
        return refusal;
    }

    private RejectReason checkRoom(Account account, Instrument instrument, boolean reduceOnly) {
        if (account.openOrders() >= account.maxOpenOrders()
                || !risk.mayRestAnother(account)
                || reduceOnly && openOrders.selectReduceOnly(account, instrument.id(), null) >= MAX_REDUCE_ONLY) {
            return RejectReason.TooManyOpenOrders;
        }
        int places = isLarge(account) ? venue.capacity() * 3 / 4 : venue.capacity();
        return openOrders.count() < places ? null : RejectReason.VenueFull;
    }

    /** Whether the account has that balance already is not asked, since that would cost a cache miss. */
    private static boolean mayBringBalance(Instrument instrument, Side side) {
        return instrument.heldAsset(Sides.opposite(side)) != Assets.MARGIN_ASSET;
    }

    private static boolean isLarge(Account account) {
        return account.openOrders() >= ORDERS_OF_A_LARGE_ACCOUNT;
    }

    private RejectReason checkReplacement(Instrument instrument, Order order, long price, long total) {
        if (instrument.status() != InstrumentStatus.Open) {
            return RejectReason.InstrumentNotOpen;
        }
        RejectReason refusal = checkTerms(instrument, order.side(), price, price, total, order.isReduceOnly(), true);
        if (refusal == null) {
            refusal = instrument.rules().checkReplacedDisplay(order.display(), total);
        }
        return refusal != null ? refusal : checkSlice(instrument, price, order.display());
    }

    /** Whatever rests must be worth meeting, or dust could use up other orders' meetings for nothing. */
    private static RejectReason checkSlice(Instrument instrument, long price, long display) {
        return display != 0 && instrument.down(price, display) < instrument.minNotional()
                ? RejectReason.NotionalTooSmall
                : null;
    }

    private static RejectReason checkTerms(
            Instrument instrument,
            Side side,
            long price,
            long priceForMinimum,
            long quantity,
            boolean reduceOnly,
            boolean mayRest) {
        if (price <= 0 || price > instrument.maxPrice() || price % instrument.tickSize() != 0) {
            return RejectReason.InvalidPrice;
        }
        if (quantity <= 0 || quantity > instrument.maxQuantity() || quantity % instrument.lotSize() != 0) {
            return RejectReason.InvalidQuantity;
        }
        long notional = instrument.down(price, quantity);
        long worth = priceForMinimum == price ? notional : instrument.down(priceForMinimum, quantity);
        if (worth < instrument.minNotional() && (mayRest || !reduceOnly)) {
            return RejectReason.NotionalTooSmall;
        }
        if (notional > instrument.maxNotional() && !reduceOnly) {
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
