package meridian.reference.check;

import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/** Follows a session's orders through its responses, to spot the replaces that give away which rules are in force. */
final class OwnOrders {
    private final RuleSightings rules;
    private final Long2ObjectHashMap<Terms> termsByRef = new Long2ObjectHashMap<>();

    private record Terms(int instrumentId, long price, long quantity) {}

    OwnOrders(RuleSightings rules) {
        this.rules = rules;
    }

    /** For when responses were missed, so that the terms may be out of date. */
    void forgetAll() {
        termsByRef.clear();
    }

    void onResponse(DirectBuffer response) {
        switch (Messages.template(response)) {
            case OrderAcceptedDecoder.TEMPLATE_ID, ExtendedOrderAcceptedDecoder.TEMPLATE_ID -> {
                OrderAcceptedDecoder order = Messages.read(new OrderAcceptedDecoder(), response);
                termsByRef.put(order.clientOrderId(), new Terms(order.instrumentId(), order.price(), order.quantity()));
            }
            case OrderFilledDecoder.TEMPLATE_ID -> {
                OrderFilledDecoder fill = Messages.read(new OrderFilledDecoder(), response);
                if (fill.openQuantity() == 0) {
                    termsByRef.remove(fill.orderRef());
                }
            }
            // A StopReplaced has its reference in the same place, and its terms say nothing about the rules.
            case OrderCancelledDecoder.TEMPLATE_ID, StopReplacedDecoder.TEMPLATE_ID ->
                termsByRef.remove(
                        Messages.read(new OrderCancelledDecoder(), response).orderRef());
            case OrderReplacedDecoder.TEMPLATE_ID -> onReplaced(Messages.read(new OrderReplacedDecoder(), response));
            default -> {
                // Nothing else changes an order.
            }
        }
    }

    private void onReplaced(OrderReplacedDecoder replaced) {
        Terms old = termsByRef.get(replaced.orderRef());
        if (old == null) {
            return;
        }
        if (replaced.clientOrderId() != 0 && replaced.price() == old.price && replaced.quantity() < old.quantity) {
            rules.onSign(old.instrumentId, replaced.sequence(), replaced.keptPlace() == Flag.Yes ? 2 : 1);
        }
        termsByRef.put(replaced.orderRef(), new Terms(old.instrumentId, replaced.price(), replaced.quantity()));
    }
}
