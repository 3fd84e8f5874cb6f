package meridian.core.trading;

import meridian.core.state.BookSide;
import meridian.core.state.Footprint;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Ticket;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.RejectReason;

/** Sends triggered orders to the book, one at a time, through the checks that a request would pass. */
final class StopReleases implements FollowUp {
    private static final int WORK_OF_A_RELEASE = 10;

    private final Stops stops;
    private final StopQueues queues;
    private final Footprint footprint;
    private final OrderEntry entry;
    private final Risk risk;
    private final Matching matching;
    private final Cancels cancels;
    private final VoidOrders voids;
    private final Responses responses;
    private final Ticket ticket;
    private final Order order;

    StopReleases(State state, OrderEntry entry, Risk risk, Matching matching, Cancels cancels, Responses responses) {
        this.stops = state.stops;
        this.queues = state.stopQueues;
        this.footprint = state.footprint;
        this.entry = entry;
        this.risk = risk;
        this.matching = matching;
        this.cancels = cancels;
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
        if (cancels.partnerOf(order)) {
            ticket.prepare(ticket.side()); // The holding may have gone with it.
        }
        if (order.isReduceOnly()) {
            fitToPosition();
        }
        RejectReason refusal = open();
        responses.triggered(ticket, refusal);
        if (refusal != null) {
            cancels.cancel(ticket, Responses.UNSOLICITED, CancelReason.TriggerRefused);
            return WORK_OF_A_RELEASE;
        }
        return WORK_OF_A_RELEASE + FollowUps.WORK_OF_A_MEETING * matching.matchReleased(ticket);
    }

    /** The position may have shrunk since the stop was placed, and it is there to close whatever is left. */
    private void fitToPosition() {
        Position position = ticket.position;
        BookSide side = ticket.side();
        long most = position.opposite(side) - (order.mayRest() ? position.open(side) - position.reducing(side) : 0);
        if (most > 0) {
            order.setOpen(Math.min(order.open(), most));
            if (order.mayRest() && position.reducing(side) + order.open() > most) {
                cancels.reduceOnly(ticket.account, side, CancelReason.ReduceOnly);
            }
        }
    }

    private RejectReason open() {
        BookSide side = ticket.side();
        long quantity = order.open();
        long priceForMinimum = order.price();
        if (order.price() == 0) {
            order.setPrice(OrderEntry.marketPrice(ticket, quantity));
            priceForMinimum = OrderEntry.firstPrice(side, order.price());
        }
        RejectReason refusal = checkAllButRisk(priceForMinimum);
        if (refusal != null) {
            return refusal;
        }
        long reservedMark = Risk.reservedMark(ticket, order.price(), order.mayRest());
        long hold = Risk.hold(side, order.price(), reservedMark, quantity);
        refusal = risk.check(ticket, order.price(), quantity, hold, order.isReduceOnly(), order.mayRest());
        if (refusal == null) {
            ticket.endWait();
            footprint.countOrder(false, OrderEntry.mayBringBalance(side));
            risk.reserve(ticket, quantity, reservedMark, hold);
        }
        return refusal;
    }

    private RejectReason checkAllButRisk(long priceForMinimum) {
        if (ticket.session.isDisabled() || ticket.account.isBlocked()) {
            return ticket.session.isDisabled() ? RejectReason.SessionDisabled : RejectReason.AccountBlocked;
        }
        RejectReason refusal = entry.checkTerms(
                ticket.side(),
                order.price(),
                priceForMinimum,
                order.open(),
                order.isReduceOnly(),
                order.mayRest(),
                true,
                true);
        if (refusal == null && order.isReduceOnly() && order.mayRest()) {
            refusal = entry.checkRoomToReduce(ticket.account, ticket.instrument());
        }
        return refusal != null ? refusal : entry.checkMemory(ticket, false);
    }
}
