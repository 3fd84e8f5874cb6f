package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.Position;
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
    private final DisplacedOrders displaced;
    private final VoidOrders voids;
    private final Responses responses;
    private final Ticket ticket;
    private final Order order;

    StopReleases(State state, OrderEntry entry, Risk risk, Matching matching, Cancels cancels, Responses responses) {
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
            work += version.active() >= 5 ? makeWay() : 0;
            fitToPosition();
        }
        RejectReason refusal = check();
        if (refusal == null) {
            displaced.cancelWithPartnerOf(ticket);
            open();
        } else {
            displaced.keep();
        }
        responses.triggered(ticket, refusal);
        if (refusal != null) {
            cancels.cancel(ticket, Responses.UNSOLICITED, CancelReason.TriggerRefused);
            return work;
        }
        return work + FollowUps.WORK_OF_A_MEETING * matching.matchReleased(ticket);
    }

    /** Returns its work. */
    private int makeWay() {
        displaced.addReduceOnly(ticket, ticket.position.opposite(ticket.side()) - order.open());
        if (!isObstructed()) {
            return 0;
        }
        int work = displaced.addPlain(ticket, false);
        return isObstructed() ? work + displaced.addPlain(ticket, true) : work;
    }

    private boolean isObstructed() {
        return wouldDisplaceNeedlessly() || isBlockedByPlainOrders();
    }

    /** Other reduce-only orders may be stop-losses too, so they must not be cancelled for the sake of plain ones. */
    private boolean wouldDisplaceNeedlessly() {
        BookSide side = ticket.side();
        long reducing = ticket.position.reducing(side);
        long room = ticket.position.opposite(side) - order.open();
        return reducing > 0 && reducing <= room && ticket.position.open(side) > room;
    }

    /** Beside them it does not count as closing. So it cannot rest whole, and to trade at once it must pass for an order that opens. */
    private boolean isBlockedByPlainOrders() {
        BookSide side = ticket.side();
        long quantity = Math.min(order.open(), ticket.position.opposite(side));
        if (quantity == 0 || Risk.isClosing(ticket.position, side, quantity)) {
            return false;
        }
        if (order.mayRest()) {
            return true;
        }
        long price = order.price() == 0 ? entry.marketPrice(ticket, quantity) : order.price();
        long hold = Risk.hold(side, price, Risk.reservedMark(ticket, price, false), quantity);
        return risk.check(ticket, price, quantity, hold, true, false) != null;
    }

    /** The position may have shrunk since the stop was placed, and it is there to close whatever is left. */
    private void fitToPosition() {
        Position position = ticket.position;
        BookSide side = ticket.side();
        long most = position.opposite(side) - (order.mayRest() ? position.open(side) - position.reducing(side) : 0);
        if (most > 0) {
            order.setOpen(Math.min(order.open(), most));
            if (order.mayRest() && version.active() >= 5) {
                displaced.addReduceOnly(ticket, most - order.open());
            } else if (order.mayRest() && position.reducing(side) + order.open() > most) {
                cancels.reduceOnly(ticket.account, side, CancelReason.ReduceOnly);
            }
        }
    }

    private RejectReason check() {
        BookSide side = ticket.side();
        long quantity = order.open();
        long priceForMinimum = order.price();
        if (order.price() == 0) {
            order.setPrice(entry.marketPrice(ticket, quantity));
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
