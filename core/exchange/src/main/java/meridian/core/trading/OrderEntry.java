package meridian.core.trading;

import meridian.core.state.Account;
import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.core.state.Timelines;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.wire.Breach;
import meridian.core.wire.Input;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Checks new orders and replaces, in the order of docs/rules.md. A check or a handler returns null if all is well. */
public final class OrderEntry {
    /** On one position. It bounds the work of trimming them. */
    static final int MAX_REDUCE_ONLY = 100;

    static final int ORDERS_OF_A_LARGE_ACCOUNT = 100;

    private static final long USUAL_LIFETIME_NANOS = 1_500_000_000;

    final StopEntry stops;
    final DisplacedOrders displaced;
    final Brackets brackets;

    private final Venue venue;
    private final Version version;
    private final Timelines timelines;
    private final Instruments instruments;
    private final OpenOrders openOrders;
    private final Footprint footprint;

    private final Risk risk;
    private final Matching matching;
    private final FillOrKill fillOrKill;
    private final Cancels cancels;
    private final VoidOrders voids;
    private final Responses responses;
    private final Breach breach;

    OrderEntry(State state, Risk risk, Matching matching, Cancels cancels, Responses responses) {
        this.venue = state.venue;
        this.version = state.version;
        this.timelines = state.timelines;
        this.instruments = state.instruments;
        this.openOrders = state.openOrders;
        this.footprint = state.footprint;

        this.risk = risk;
        this.matching = matching;
        this.fillOrKill = new FillOrKill(state);
        this.cancels = cancels;
        this.voids = new VoidOrders(state);
        this.responses = responses;
        this.breach = responses.breach;
        this.displaced = new DisplacedOrders(state, risk, cancels, breach);
        this.brackets = new Brackets(state, breach);
        this.stops = new StopEntry(state, this, risk, responses);
    }

    /** As for a replace, the ticket holds only the sender's session and account so far. */
    public RejectReason onNewOrder(Ticket ticket, long clientOrderId, OrderRequest request) {
        if (isLate(ticket, request.deadline())) {
            return tooLate(request.deadline());
        }
        Instrument instrument = instruments.find(request.instrumentId());
        RejectReason refusal = checkFields(instrument, request);
        if (refusal == null) {
            refusal = open(ticket, clientOrderId, instrument, request);
        }
        if (refusal == null) {
            responses.accepted(ticket);
            matching.match(ticket);
        }
        return refusal;
    }

    /** Makes the remaining checks of an order whose fields are valid, and then the order, which has yet to be accepted and matched. */
    RejectReason open(Ticket ticket, long clientOrderId, Instrument instrument, OrderRequest request) {
        BookSide side = instrument.side(request.side());
        ticket.prepare(side);
        long quantity = request.quantity();
        boolean reduceOnly = request.reduceOnly() == Flag.Yes;
        long price =
                request.orderType() == OrderType.Market ? marketPrice(ticket, quantity, reduceOnly) : request.price();
        TimeInForce timeInForce = request.timeInForce();
        boolean mayRest = Matching.mayRest(timeInForce);
        if (!instrument.isOpen() && !mayRest) {
            return RejectReason.NotInAuction;
        }
        RejectReason refusal = checkOrder(ticket, price, request, reduceOnly, mayRest);
        if (refusal != null) {
            return refusal;
        }
        if (reduceOnly
                && !mayRest
                && version.active() >= 6
                && displaced.obstruct(ticket, request.price(), quantity, false)) {
            matching.charge(ticket, displaced.addExcess(ticket, quantity) / FollowUps.WORK_OF_A_MEETING);
            price = request.orderType() == OrderType.Market ? marketPrice(ticket, quantity, reduceOnly) : price;
        }
        long reservedMark = Risk.reservedMark(ticket, price, mayRest);
        long hold = Risk.hold(side, price, reservedMark, quantity);
        refusal = risk.check(ticket, price, quantity, hold, reduceOnly, mayRest);
        if (refusal != null && reduceOnly && !mayRest && isBlockedByPlainOrders(ticket, quantity)) {
            // They would open a position once this order has closed it, so it can count as closing only if they go.
            breach.forget();
            int looked = displaced.addPlain(ticket, false);
            if (isBlockedByPlainOrders(ticket, quantity)) {
                looked += displaced.addPlain(ticket, true);
            }
            matching.charge(ticket, looked / FollowUps.WORK_OF_A_MEETING);
            refusal = risk.check(ticket, price, quantity, hold, true, false);
        }
        if (refusal == null && mayRest && !reduceOnly) {
            refusal = cancels.trimming.checkSparesStopLosses(ticket, price, quantity, false);
        }
        if (refusal == null) {
            refusal = timeInForce == TimeInForce.FillOrKill
                    ? checkFillOrKill(ticket, price, request)
                    : checkPostOnly(side, price, timeInForce);
        }
        if (refusal != null) {
            displaced.keep();
            return refusal;
        }
        if (reduceOnly && matching.endsUntraded(side, price, mayRest)) {
            displaced.keep();
        } else if (reduceOnly) {
            displaced.cancel();
        }
        ticket.create(price);
        footprint.countOrder(ticket, mayRest);
        ticket.order.setOrigin(ticket.session.id(), clientOrderId, timeInForce, request.selfTradeRule());
        ticket.order.setConditions(reduceOnly, request.displayQuantity());
        risk.reserve(ticket, quantity, reservedMark, hold);
        return null;
    }

    private boolean isBlockedByPlainOrders(Ticket ticket, long quantity) {
        return version.active() == 5
                && onlyReduces(ticket, quantity)
                && !Risk.isClosing(ticket.position, ticket.side(), quantity);
    }

    private static boolean onlyReduces(Ticket ticket, long quantity) {
        return quantity > 0 && quantity <= ticket.position.opposite(ticket.side());
    }

    public RejectReason onReplace(Ticket ticket, long clientOrderId, ReplaceRequest request) {
        return onReplace(ticket, clientOrderId, request, 0);
    }

    /** @param trigger a waiting order's new one, or 0 */
    public RejectReason onReplace(Ticket ticket, long clientOrderId, ReplaceRequest request, long trigger) {
        if (isLate(ticket, request.deadline())) {
            return tooLate(request.deadline());
        }
        return ticket.pickUpOwn(request.orderRef())
                ? replace(ticket, clientOrderId, request.price(), request.quantity(), trigger)
                : RejectReason.UnknownOrder;
    }

    /** For an order that has been picked up. */
    RejectReason replace(Ticket ticket, long clientOrderId, long price, long total, long trigger) {
        Order order = ticket.order;
        if (order.isQuote()) {
            return RejectReason.InvalidField;
        }
        CancelReason ended = voids.whyEnded(order);
        if (ended != null) {
            return refuseVoid(ticket.instrument(), ended);
        }
        if (order.isWaiting() || trigger != 0) {
            return stops.replace(ticket, clientOrderId, price, total, trigger);
        }

        RejectReason refusal = checkReplacement(ticket.side(), order, price, total);
        if (refusal != null) {
            return refusal;
        }
        long open = total - order.filled();
        if (open <= 0) {
            cancels.cancel(ticket, clientOrderId, CancelReason.Requested);
        } else if (price == order.price() && open < order.open()) {
            reduce(ticket, clientOrderId, open);
        } else {
            refusal = brackets.checkReplace(ticket.side(), order, price, total, 0);
            return refusal != null ? refusal : amend(ticket, clientOrderId, price, open);
        }
        return null;
    }

    /** It can yet trade if an auction has counted it, or if the clocks come to agree that it has not expired. */
    private RejectReason refuseVoid(Instrument book, CancelReason ended) {
        if (version.active() >= 5 && !book.takesOrders()) {
            return RejectReason.InstrumentNotOpen;
        }
        return ended == CancelReason.VenueRestarted ? RejectReason.VenueRestarted : RejectReason.UnknownOrder;
    }

    private void reduce(Ticket ticket, long clientOrderId, long open) {
        Order order = ticket.order;
        if (ticket.instrument().rules().reductionKeepsPlace() || wouldTakeIfRequeued(ticket)) {
            cancels.reduceInPlace(ticket, clientOrderId, open);
            return;
        }
        risk.setOpen(ticket, open);
        responses.replaced(ticket, clientOrderId, false);
        cancels.withdraw(ticket, order.shown());
        matching.match(ticket);
    }

    /** In an auction, the taker is whichever order has joined its level last. */
    private boolean wouldTakeIfRequeued(Ticket ticket) {
        return ticket.order.timeInForce() == TimeInForce.PostOnly
                && ticket.side().crosses(ticket.order.price())
                && version.active() >= 5;
    }

    private RejectReason amend(Ticket ticket, long clientOrderId, long price, long open) {
        Order order = ticket.order;
        long openBefore = order.open();
        long reservedMark = Risk.reservedMark(ticket, price, true);
        long hold = Risk.hold(ticket.side(), price, reservedMark, open);
        risk.setOpen(ticket, 0); // Risk judges the new order as if the old one were gone.
        RejectReason refusal = risk.check(ticket, price, open, hold, order.isReduceOnly(), true);
        if (refusal == null && !order.isReduceOnly()) {
            refusal = cancels.trimming.checkSparesStopLosses(ticket, price, open, false);
        }
        if (refusal == null) {
            refusal = checkPostOnly(ticket.side(), price, order.timeInForce());
        }
        if (refusal != null) {
            risk.setOpen(ticket, openBefore);
            return refusal;
        }
        cancels.withdraw(ticket, order.shown());
        order.setPrice(price);
        risk.reserve(ticket, open, reservedMark, hold);
        responses.replaced(ticket, clientOrderId, false);
        matching.match(ticket);
        return null;
    }

    RejectReason tooLate(long deadlineNanos) {
        boolean saysWhy = version.active() >= 5;
        long dueNanos = saysWhy ? Math.abs(deadlineNanos) : deadlineNanos;
        return saysWhy && venue.nowNanos() <= dueNanos
                ? RejectReason.VenueRestarted
                : breach.of(RejectReason.DeadlinePassed, dueNanos, venue.nowNanos());
    }

    boolean isLate(Ticket ticket, long deadlineNanos) {
        return deadlineNanos != 0
                && ((venue.nowNanos() > deadlineNanos && !holdsThoughDoubted(-deadlineNanos))
                        || ticket.session.isOutdated());
    }

    /** A front end negates the deadline of an order that may be older than the timeline. Only a measured outage lets that be judged. */
    private boolean holdsThoughDoubted(long deadlineNanos) {
        return venue.nowNanos() <= deadlineNanos
                && timelines.isMeasured()
                && deadlineNanos - USUAL_LIFETIME_NANOS >= timelines.startedNanos(timelines.current());
    }

    long marketPrice(Ticket ticket, long quantity, boolean reduceOnly) {
        if (!ticket.instrument().isPerpetual()) {
            return ticket.side().bandEdge();
        }
        return version.active() >= 6
                ? risk.widestPrice(ticket, quantity, reduceOnly)
                : earlierMarketPrice(ticket, quantity);
    }

    /** A closing order stayed near the mark, so that any healthy account could afford it. */
    private long earlierMarketPrice(Ticket ticket, long quantity) {
        Instrument instrument = ticket.instrument();
        BookSide side = ticket.side();
        return (version.active() >= 5 ? onlyReduces(ticket, quantity) : Risk.isClosing(ticket.position, side, quantity))
                ? side.edge(Math.min(instrument.bandBps(), instrument.maintenanceMarginBps() / 2))
                : side.bandEdge();
    }

    /** The price that a market order would meet first, or the reference price if it would meet none. */
    static long firstPrice(BookSide side, long limit) {
        return side.crosses(limit) ? side.opposite().bestPrice() : side.instrument.referencePrice();
    }

    static RejectReason checkFields(Instrument instrument, OrderRequest request) {
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        if (!instrument.takesOrders()) {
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

    /** All that comes before risk. */
    private RejectReason checkOrder(
            Ticket ticket, long price, OrderRequest request, boolean reduceOnly, boolean mayRest) {
        Instrument instrument = ticket.instrument();
        BookSide side = ticket.side();
        Account account = ticket.account;
        long quantity = request.quantity();
        long display = request.displayQuantity();
        long priceForMinimum = request.orderType() == OrderType.Market ? firstPrice(side, price) : price;

        RejectReason refusal = checkTerms(side, price, priceForMinimum, quantity, reduceOnly, mayRest);
        if (refusal == null) {
            boolean hasRoom = display == 0 || account.icebergs() < account.maxIcebergs();
            refusal = instrument
                    .rules()
                    .checkNewDisplay(display, quantity, instrument.lotSize(), mayRest, hasRoom, openOrders.icebergs());
            if (!hasRoom && refusal == RejectReason.TooManyIcebergs) {
                return breach.of(refusal, account.maxIcebergs(), account.icebergs() + 1L);
            }
        }
        if (refusal == null) {
            refusal = checkSlice(instrument, price, display);
        }
        if (refusal == null && mayRest) {
            refusal = checkRoom(account, instrument, reduceOnly);
        }
        return refusal == null && footprint.mayGrow() ? checkMemory(ticket, mayRest) : refusal;
    }

    RejectReason checkMemory(Ticket ticket, boolean mayRest) {
        boolean newHolding = ticket.instrument().isPerpetual()
                ? !ticket.position.exists()
                : ticket.side().mayBringBalance();
        return footprint.fitsOrder(isLarge(ticket.account), mayRest, newHolding) ? null : RejectReason.VenueFull;
    }

    private RejectReason checkFillOrKill(Ticket ticket, long price, OrderRequest request) {
        int account = ticket.account.id();
        boolean cutShort = matching.cutsShort(account);
        int most = Matching.mostMeetings(cutShort);
        if (fillOrKill.wouldFill(ticket.side(), account, price, request.quantity(), request.selfTradeRule(), most)) {
            return null;
        }
        matching.charge(ticket, fillOrKill.meetings());
        return cutShort && fillOrKill.meetings() == most ? RejectReason.RateLimit : RejectReason.WouldNotFill;
    }

    RejectReason checkRoom(Account account, Instrument instrument, boolean reduceOnly) {
        if (account.openOrders() >= account.maxOpenOrders()) {
            return breach.of(RejectReason.TooManyOpenOrders, account.maxOpenOrders(), account.openOrders() + 1L);
        }
        if (!risk.mayRestAnother(account)) {
            return breach.of(RejectReason.TooManyOpenOrders, MassCancels.ORDERS_PER_RECORD, account.openOrders() + 1L);
        }
        if (reduceOnly && checkRoomToReduce(account, instrument) != null) {
            return RejectReason.TooManyOpenOrders;
        }
        int places = isLarge(account) ? venue.capacity() * 3 / 4 : venue.capacity();
        return openOrders.count() < places ? null : RejectReason.VenueFull;
    }

    RejectReason checkRoomToReduce(Account account, Instrument instrument) {
        return hasRoomToReduce(account, instrument)
                ? null
                : breach.of(RejectReason.TooManyOpenOrders, MAX_REDUCE_ONLY, MAX_REDUCE_ONLY + 1);
    }

    boolean hasRoomToReduce(Account account, Instrument instrument) {
        return openOrders.selectReduceOnly(account, instrument.id(), null) < MAX_REDUCE_ONLY;
    }

    static boolean isLarge(Account account) {
        return account.openOrders() >= ORDERS_OF_A_LARGE_ACCOUNT;
    }

    private RejectReason checkReplacement(BookSide side, Order order, long price, long total) {
        Instrument instrument = side.instrument;
        if (!instrument.takesOrders()) {
            return RejectReason.InstrumentNotOpen;
        }
        if (total <= order.filled() && total > 0 && version.active() >= 5) {
            return null; // It only cancels what is left.
        }
        RejectReason refusal = checkTerms(side, price, price, total, order.isReduceOnly(), true);
        if (refusal == null) {
            refusal = instrument.rules().checkReplacedDisplay(order.display(), total);
        }
        return refusal != null ? refusal : checkSlice(instrument, price, order.display());
    }

    /** Whatever rests must be worth meeting, or dust could use up other orders' meetings for nothing. */
    private RejectReason checkSlice(Instrument instrument, long price, long display) {
        return display != 0 && instrument.down(price, display) < instrument.minNotional()
                ? breach.of(RejectReason.NotionalTooSmall, instrument.minNotional(), instrument.down(price, display))
                : null;
    }

    RejectReason checkTerms(
            BookSide side, long price, long priceForMinimum, long quantity, boolean reduceOnly, boolean mayRest) {
        Instrument instrument = side.instrument;
        long lot = reduceOnly ? instrument.finestLot() : instrument.lotSize();
        return checkTerms(
                side,
                price,
                priceForMinimum,
                quantity,
                reduceOnly,
                mayRest,
                price % instrument.tickSize() == 0,
                quantity % lot == 0);
    }

    /** A waiting order was on the tick and the lot when it was accepted, and no amendment since then counts against it. */
    RejectReason checkTerms(
            BookSide side,
            long price,
            long priceForMinimum,
            long quantity,
            boolean reduceOnly,
            boolean mayRest,
            boolean onTick,
            boolean onLot) {
        Instrument instrument = side.instrument;
        if (price <= 0 || price > instrument.maxPrice() || !onTick) {
            return breach.offTheScale(RejectReason.InvalidPrice, instrument.tickSize(), instrument.maxPrice(), price);
        }
        if (quantity <= 0 || quantity > instrument.maxQuantity() || !onLot) {
            long lot = reduceOnly ? instrument.finestLot() : instrument.lotSize();
            return breach.offTheScale(RejectReason.InvalidQuantity, lot, instrument.maxQuantity(), quantity);
        }
        long notional = instrument.down(price, quantity);
        long worth = priceForMinimum == price ? notional : instrument.down(priceForMinimum, quantity);
        if (worth < instrument.minNotional() && (mayRest || !reduceOnly)) {
            return breach.of(RejectReason.NotionalTooSmall, instrument.minNotional(), worth);
        }
        if (notional > instrument.maxNotional() && !reduceOnly) {
            return breach.of(RejectReason.NotionalTooLarge, instrument.maxNotional(), notional);
        }
        return side.reaches(side.bandEdge(), price)
                ? null
                : breach.of(RejectReason.OutsidePriceBand, side.bandEdge(), price);
    }

    RejectReason checkPostOnly(BookSide side, long price, TimeInForce timeInForce) {
        return side.crosses(price) && timeInForce == TimeInForce.PostOnly
                ? breach.of(RejectReason.WouldTake, side.opposite().bestPrice(), price)
                : null;
    }
}
