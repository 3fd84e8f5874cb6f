package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Ticket;
import meridian.core.state.Version;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.RejectReason;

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

    StopReleases(
            State state,
            OrderEntry entry,
            Risk risk,
            Matching matching,
            Cancels cancels,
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
        this.earlierWay = new WayBeforeVersionSix(version, entry, risk, cancels, ticket);
    }

    @Override
    public int nextDue(int fromBook) {
        return queues.nextWithTriggered(fromBook);
    }

    @Override
    public int doNext(Instrument book) {
        ticket.pickUp(stops.firstOrder(queues.firstQueue(book.id())));
        CancelReason whyVoid = voids.whyEnded(order);
        if (whyVoid != null) {
            cancels.cancel(ticket, Responses.UNSOLICITED, whyVoid);
            return WORK_OF_A_RELEASE;
        }
        if (version.active() >= 5) {
            displaced.addPartnerOf(order);
        } else {
            displaced.cancelPartnerOf(ticket);
        }
        int work = WORK_OF_A_RELEASE;
        if (order.isReduceOnly()) {
            work += version.active() >= 6 ? makeWay() : earlierWay.make();
        }
        if (displaced.sawTooFew() && isWithinBand()) {
            return work + displaced.clearWhatWasSeen(ticket); // The stop has not been saved, and is still the first.
        }
        RejectReason refusal = check();
        if (refusal == null) {
            displaced.cancelWithPartnerOf(ticket);
            attachments.onRelease(order);
            open();
        } else {
            displaced.keep();
        }
        responses.triggered(ticket, refusal);
        if (refusal != null) {
            cancels.cancel(ticket, Responses.UNSOLICITED, CancelReason.TriggerRefused);
            return work;
        }
        return work + matching.matchReleased(ticket);
    }

    /** Returns its work. */
    private int makeWay() {
        if (order.mayRest() && !hasRoomToReduce()) {
            displaced.addReduceOnly(ticket, ticket.position.reducing(ticket.side()) - 1);
        }
        long quantity = Math.min(order.open(), ticket.position.opposite(ticket.side()));
        if (quantity > 0) {
            order.setOpen(quantity); // The position may have shrunk, and the stop is there to close what is left.
        }
        return displaced.obstruct(ticket, order.price(), quantity, order.mayRest())
                ? displaced.addExcess(ticket, quantity)
                : 0;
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
                order.isReduceOnly(),
                order.mayRest() && !closesAll,
                true,
                true);
        if (refusal == null && order.isReduceOnly() && order.mayRest() && !displaced.hasReduceOnly()) {
            refusal = entry.checkRoomToReduce(ticket.account, ticket.instrument());
        }
        boolean takesPartnersPlace = order.has(pairs) && !ticket.instrument().isPerpetual();
        return refusal != null || takesPartnersPlace ? refusal : entry.checkMemory(ticket, false);
    }
}
