package meridian.core.trading;

import meridian.core.state.Order;
import meridian.core.state.Pairs;
import meridian.core.state.State;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.TriggerKind;

/** Makes a pair of a new order and the open one that it names. */
final class Pairing {
    /** For stops that are sent in a row, whose sender need not know their IDs. */
    private static final long THE_REQUEST_BEFORE = -1;

    private final Pairs pairs;
    private final Ticket named;

    Pairing(State state) {
        this.pairs = state.pairs;
        this.named = new Ticket(state);
    }

    RejectReason check(Ticket sender, long clientOrderId, ExtendedOrderDecoder request) {
        boolean namesTheLast = request.pairedWith() == THE_REQUEST_BEFORE && request.attachToRaw() != 0;
        named.session.moveTo(sender.session.id());
        named.account.moveTo(sender.account.id());
        if (!named.pickUpOwn(namesTheLast ? clientOrderId - 1 : request.pairedWith())) {
            return RejectReason.UnknownOrder;
        }
        Order partner = named.order;
        boolean valid = partner.instrument() == request.instrumentId()
                && partner.side() == request.side()
                && !partner.has(pairs)
                && !partner.isQuote()
                && partner.filled() == 0
                && (request.triggerKind() != TriggerKind.None
                        || (partner.isWaiting() && Matching.mayRest(request.timeInForce())));
        return valid ? null : RejectReason.InvalidField;
    }

    /** For the order whose request was checked last. */
    void join(Order order) {
        pairs.join(order, named.order);
    }
}
