package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Sends triggered orders to the book, one at a time, through the checks that a request would pass. */
final class StopReleases implements FollowUp {
    private static final int WORK_OF_A_RELEASE = 10;

    private final Version version;
    private final Stops stops;
    private final Pairs pairs;
    private final StopQueues queues;
    private final Footprint footprint;
    private final OrderEntry entry;
    private final Risk risk;
    private final Matching matching;
    private final Cancels cancels;
    private final Attachments attachments;
    private final DisplacedOrders displaced;
    private final WayBeforeVersionSix earlierWay;
    private final VoidOrders voids;
    private final Responses responses;
    private final Ticket ticket;
    private final Order order;
    private final Instruments instruments;
    private final RoomForStops room;

    // Of the item in hand.
    private int work;
    private boolean isUnfinished;

    StopReleases(
            State state,
            OrderEntry entry,
            Risk risk,
            Matching matching,
            Cancels cancels,
            MassCancels massCancels,
            Attachments attachments,
            Responses responses) {
        this.attachments = attachments;
        this.version = state.version;
        this.stops = state.stops;
        this.pairs = state.pairs;
        this.queues = state.stopQueues;
        this.footprint = state.footprint;
        this.entry = entry;
        this.risk = risk;
        this.matching = matching;
        this.cancels = cancels;
        this.displaced = entry.displaced;
        this.voids = new VoidOrders(state);
        this.responses = responses;
        this.ticket = new Ticket(state);
        this.order = ticket.order;
        this.instruments = state.instruments;
        this.room = new RoomForStops(state, risk.closes, massCancels);
        this.earlierWay = new WayBeforeVersionSix(version, entry, risk, cancels, ticket);
    }

    @Override
    public int nextDue(int fromBook) {
        int triggered = queues.nextWithTriggered(fromBook);
        int fixed = stops.nextWithFixed(fromBook);
        while (fixed != 0 && !instruments.listed(fixed).isOpen() && !isDelisted(instruments.listed(fixed))) {
            fixed = stops.nextWithFixed(fixed + 1);
        }
        return fixed != 0 && (triggered == 0 || fixed < triggered) ? fixed : triggered;
    }

    private static boolean isDelisted(Instrument book) {
        return book.status() == InstrumentStatus.Delisted;
    }

    @Override
    public int doNext(Instrument book) {
        ticket.pickUp(stops.nextOrder(book.id()));
        CancelReason whyEnded = isDelisted(book) ? CancelReason.Delisted : voids.whyEnded(order);
        if (whyEnded != null) {
            cancels.cancel(ticket, Responses.UNSOLICITED, whyEnded);
            return isDelisted(book) ? FollowUps.WORK_OF_A_CANCEL : WORK_OF_A_RELEASE;
        }
        work = WORK_OF_A_RELEASE;
        if (version.active() >= 7) {
            attachments.cancelParentOf(order);
        }
        release();
        return work;
    }

    /** A stop that needs another turn is not saved, and so is still the first. */
    private void release() {
        long waitingQuantity = order.open();
        isUnfinished = stops.isUnfinished(order);
        boolean protects = version.active() >= 7 && order.isReduceOnly() && stops.kind(order) != TriggerKind.TakeProfit;
        work += clearTheWay(protects);
        if (displaced.sawTooFew() && isWithinBand()) {
            work += displaced.clearWhatWasSeen(ticket);
            return;
        }
        long aim = order.price() == 0 ? ticket.side().bandEdge() : order.price();
        boolean wasToRest = order.mayRest();
        RejectReason refusal = protects ? checkAtWhatItCanAfford() : check();
        if (protects && fallsShortOf(aim, wasToRest, refusal)) {
            boolean needsRoom = room.wouldHelp(ticket, aim, refusal == null, wasToRest);
            work += room.workOfWalks();
            if (needsRoom) {
                displaced.keep(); // Those that were set aside may be among the orders that go.
                int cancelled = room.make(ticket);
                work += cancelled * FollowUps.WORK_OF_A_CANCEL;
                if (cancelled > 0) {
                    return;
                }
                ticket.pickUp(order.row());
                clearTheWay(true);
                refusal = checkAtWhatItCanAfford();
            }
        }
        if (refusal == null) {
            send(waitingQuantity);
        } else {
            refuse(refusal);
        }
    }

    /** Returns its work. */
    private int clearTheWay(boolean protects) {
        if (protects) {
            // Neither its owner's bids nor a limit beyond the band are a reason to leave a position open.
            order.setOrigin(order.session(), order.orderRef(), order.timeInForce(), SelfTradeRule.CancelResting);
            order.setPrice(isWithinBand() ? order.price() : ticket.side().bandEdge());
        }
        if (version.active() >= 5) {
            displaced.addPartnerOf(order);
        } else {
            displaced.cancelPartnerOf(ticket);
        }
        if (!order.isReduceOnly()) {
            return 0;
        }
        return version.active() >= 6 ? makeWay() : earlierWay.make();
    }

    /** Returns its work. */
    private int makeWay() {
        if (order.mayRest() && !hasRoomToReduce()) {
            displaced.addReduceOnly(ticket, ticket.position.reducing(ticket.side()) - 1);
        }
        long opposite = ticket.position.opposite(ticket.side());
        long quantity = stops.isWhole(order) ? opposite : Math.min(order.open(), opposite);
        if (quantity > 0) {
            order.setOpen(quantity); // The position may have changed, and the stop is there to close what it is now.
        }
        return displaced.obstruct(ticket, order.price(), quantity, order.mayRest())
                ? displaced.addExcess(ticket, quantity)
                : 0;
    }

    /** A stop-loss that cannot pay for its limit takes what it can at once. */
    private RejectReason checkAtWhatItCanAfford() {
        long limit = order.price();
        RejectReason refusal = check();
        if (refusal != RejectReason.InsufficientMargin || limit == 0) {
            return refusal;
        }
        order.setOrigin(order.session(), order.orderRef(), TimeInForce.ImmediateOrCancel, order.selfTradeRule());
        order.setPrice(ticket.side().lessAggressive(limit, entry.marketPrice(ticket, order.open(), true)));
        return check();
    }

    /** An isolated position's orders have a margin of their own, and so never hold it back. */
    private boolean fallsShortOf(long aim, boolean wasToRest, RejectReason refusal) {
        boolean isCut = order.price() != aim || order.mayRest() != wasToRest;
        return (refusal == null ? isCut : refusal == RejectReason.InsufficientMargin)
                && !ticket.isIsolated()
                && Risk.isClosing(ticket.position, ticket.side(), order.open());
    }

    private void refuse(RejectReason refusal) {
        displaced.keep();
        if (!isUnfinished) {
            responses.triggered(ticket, refusal);
        }
        cancels.cancel(ticket, Responses.UNSOLICITED, CancelReason.TriggerRefused);
    }

    private void send(long waitingQuantity) {
        TriggerKind kind = stops.kind(order);
        TriggerSource source = stops.source(order);
        long trigger = stops.presentTrigger(order);
        displaced.cancelWithPartnerOf(ticket);
        if (version.active() < 7) {
            attachments.cancelParentOf(order);
            attachments.detach(order);
        }
        open();
        if (!isUnfinished) {
            responses.triggered(ticket, null);
        } else if (order.open() < waitingQuantity) {
            responses.replaced(ticket, Responses.UNSOLICITED, true);
        }
        work += matching.matchReleased(ticket);
        if (matching.leftUnfinished()) {
            long left = order.open();
            risk.setOpen(ticket, 0);
            ticket.waitAgain(left, kind, source, trigger);
        } else if (order.isResting()) {
            attachments.detach(order);
        }
    }

    private boolean isWithinBand() {
        return order.price() == 0 || ticket.side().reaches(ticket.side().bandEdge(), order.price());
    }

    private boolean hasRoomToReduce() {
        return displaced.hasReduceOnly() || entry.hasRoomToReduce(ticket.account, ticket.instrument());
    }

    private RejectReason check() {
        BookSide side = ticket.side();
        long quantity = order.open();
        long priceForMinimum = order.price();
        if (order.price() == 0) {
            order.setPrice(entry.marketPrice(ticket, quantity, order.isReduceOnly()));
            priceForMinimum = OrderEntry.firstPrice(side, order.price());
        }
        RejectReason refusal = checkAllButRisk(priceForMinimum);
        if (refusal != null) {
            return refusal;
        }
        long reservedMark = Risk.reservedMark(ticket, order.price(), order.mayRest());
        long hold = Risk.hold(side, order.price(), reservedMark, quantity);
        return risk.check(ticket, order.price(), quantity, hold, order.isReduceOnly(), order.mayRest());
    }

    private void open() {
        long reservedMark = Risk.reservedMark(ticket, order.price(), order.mayRest());
        ticket.endWait();
        footprint.countOrder(ticket, false);
        risk.reserve(
                ticket,
                order.open(),
                reservedMark,
                Risk.hold(ticket.side(), order.price(), reservedMark, order.open()));
    }

    private RejectReason checkAllButRisk(long priceForMinimum) {
        if (ticket.session.isDisabled() || ticket.account.isBlocked()) {
            return ticket.session.isDisabled() ? RejectReason.SessionDisabled : RejectReason.AccountBlocked;
        }
        // Like an order that may not rest, one that closes all that is left has no minimum.
        boolean closesAll = version.active() >= 5
                && order.isReduceOnly()
                && order.open() == ticket.position.opposite(ticket.side());
        RejectReason refusal = entry.checkTerms(
                ticket.side(),
                order.price(),
                priceForMinimum,
                order.open(),
                order.isReduceOnly() || isUnfinished,
                order.mayRest() && !closesAll && !isUnfinished,
                true,
                true);
        if (refusal == null && order.isReduceOnly() && order.mayRest() && !displaced.hasReduceOnly()) {
            refusal = entry.checkRoomToReduce(ticket.account, ticket.instrument());
        }
        boolean takesPartnersPlace = order.has(pairs) && !ticket.instrument().isPerpetual();
        return refusal != null || takesPartnersPlace ? refusal : entry.checkMemory(ticket, false);
    }
}
