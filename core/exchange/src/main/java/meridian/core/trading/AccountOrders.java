package meridian.core.trading;

import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.TagOutcome;
import meridian.core.state.Tags;
import meridian.core.state.Ticket;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;

/** Lets any session of an account cancel or replace an order of any other. Each handler returns null once it has sent the outcome. */
public final class AccountOrders {
    private final Tags tags;
    private final OrderEntry entry;
    private final Cancels cancels;
    private final Responses responses;
    private final Ticket named;
    private final Tag tag = new Tag();
    private final TagOutcome tagged = new TagOutcome();

    AccountOrders(State state, OrderEntry entry, Cancels cancels, Responses responses) {
        this.tags = state.tags;
        this.entry = entry;
        this.cancels = cancels;
        this.responses = responses;
        this.named = new Ticket(state);
    }

    public RejectReason onCancel(Ticket sender, long clientOrderId, CancelAccountOrderDecoder request) {
        request.getTag(tag.bytes, 0);
        RejectReason refusal = pickUp(sender, request.sessionId(), request.orderRef(), request.instrumentId());
        return refusal != null
                ? refusal
                : answer(sender, clientOrderId, cancels.onRequest(named, idForOwner(sender, clientOrderId)));
    }

    public RejectReason onReplace(Ticket sender, long clientOrderId, ReplaceAccountOrderDecoder request) {
        if (entry.isLate(sender, request.deadline())) {
            return entry.tooLate(request.deadline());
        }
        request.getTag(tag.bytes, 0);
        RejectReason refusal = pickUp(sender, request.sessionId(), request.orderRef(), request.instrumentId());
        if (refusal != null) {
            return refusal;
        }
        long price = request.price() == 0 ? named.order.price() : request.price();
        long total = request.quantity() == 0 ? named.order.filled() + named.order.open() : request.quantity();
        return answer(
                sender,
                clientOrderId,
                entry.replace(named, idForOwner(sender, clientOrderId), price, total, request.triggerPrice()));
    }

    private RejectReason pickUp(Ticket sender, int sessionId, long orderRef, int instrumentId) {
        if (!tag.pack() || (!tag.isEmpty() && (sessionId != 0 || orderRef != 0))) {
            return RejectReason.InvalidField;
        }
        named.account.moveTo(sender.account.id());
        boolean found = tag.isEmpty() ? pickUpOf(sessionId, orderRef) : pickUpTagged();
        return found && (instrumentId == 0 || instrumentId == named.order.instrument())
                ? null
                : RejectReason.UnknownOrder;
    }

    private boolean pickUpTagged() {
        return tags.lookUp(named.account.id(), tag, tagged)
                && tagged.isOpen()
                && pickUpOf(tagged.session(), tagged.orderRef());
    }

    /** It looks in the account's own index, so another account's session has no order there. */
    private boolean pickUpOf(int sessionId, long orderRef) {
        return named.session.find(sessionId) && named.pickUpOwn(orderRef);
    }

    private long idForOwner(Ticket sender, long clientOrderId) {
        return isOwner(sender) ? clientOrderId : Responses.UNSOLICITED;
    }

    private RejectReason answer(Ticket sender, long clientOrderId, RejectReason refusal) {
        if (refusal == null && !isOwner(sender)) {
            responses.doneForOrder(sender.session, clientOrderId, named.session.id(), named.order.orderRef());
        }
        return refusal;
    }

    private boolean isOwner(Ticket sender) {
        return named.session.id() == sender.session.id();
    }
}
